# F165: replacing all machines stopped deletion for a week

**Suspected by** an independent, model-run review, and confirmed by the tests below.

**Symptom.** New nodes join, and the old ones drain. Once 40% of all nodes have left, the next `drain` fails, the new nodes delete nothing for a week, and the bridge is cut off.

**Cause.** The peaks of [F12](f12-deletion-after-long-partition.md) took every missing node for one that may be on the other side of a partition.

**Fix.** A node that has handed off everything announces a radius of 0, and answers for 10 s more. When a peer with that status goes silent, nodes and a running bridge subtract it from their peaks. They do so only with a quorum of the remainder, and within the weight of its address: otherwise the smaller side of a partition could gain a quorum by adding and draining nodes.

`fleet up` and `devnet up` had no way to the override for a real loss. They now pass `--expected-nodes` to the nodes and the bridge that they start, and do not store it.

**Cost.** A complete `drain` takes 10 s longer. On the side that has a quorum, a peer that keeps feigning drains can lower the peak of 7 days to the current size.

**Limits.** A drain goes unnoticed if the node holds no record, runs an earlier release, or drains while the observer is stopped. A bridge sees only the drains within its sample of 256 nodes.

**Tests.** `TestDrainedNodesLeaveMeshSize`, `TestOnlyDrainedNodesLeaveMeshSize`, `TestDrainedPeerLowersPeakOnceAndOnlyWithQuorum`, `TestFleetPassesExpectedNodesForOneStart`.
