# F236: new nodes let the smaller side of a partition publish (partly open)

**Found by** a model-run review of the fix of [F197](f197-empty-node-in-minority.md).

**Symptom.** 8 nodes join 10 of 22. That side deletes nothing, but no longer reports a lost quorum, so a bridge can save there and an audit that is not for deletion can pass. Both still need 8 confirmed copies.

**Cause.** Only the quorum for deletion excludes nodes that started empty.

**Why it is open.** The side looks like a mesh whose lost disks were replaced. Excluding the new nodes there would limit repair for 15 minutes when it is needed most, and stop publishing until an operator intervenes.

**Test.** One check of `TestJoiningNodesGiveTheSmallerSideNoQuorumForDeletion` is expected to fail.

**Since then.** A running bridge no longer counts such nodes. A starting bridge and an audit still do: `TestBridgeThatStartsBesideNewNodesOnSmallerSideSavesNothing`. See [mass-failures.md](../mass-failures.md).

**Audits.** If a quarter of the polled nodes have been cut off, an audit, a refresh and the monitor count only nodes that have run as long as one of those. After a healing the other side's nodes have, and newcomers have not.
The cost is a false `cut_off` while churn has left between 25% and 60% of a mesh that was wholly cut off; a lower `--expected-nodes` ends it. One node that lies about its uptime, or a side of over three quarters new nodes, restores the old behavior.
Tests: `TestNewNodesGiveSmallerSideNoQuorumForDeletion`, `TestNewNodesGiveSmallerSideNoQuorumUntilItHeals`.

**Starting bridges** now [follow that rule too](../starting-in-a-partition.md), and their test passes. That entry also shows why the rest cannot be closed.
