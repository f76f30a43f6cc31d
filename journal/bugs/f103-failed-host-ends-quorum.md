# F103: one failed host ended the quorum

**Found by:** Two independent, model-run tests, of the core and of upgrades, before any release had the bug.

**Symptom.** With 8 hosts of 4 nodes and 3 of one, the crash of one host left the bridge "cut off": it counted 10 of 31 live nodes, against 35 known. So did 12 single nodes that joined 8 hosts of 16, with no fault: 60 against 132.

**Cause.** The weight of an address from [F36](f36-nodes-that-share-addresses.md) had steps. It was the size of the eighth largest host, which fell from 4 to 1. A sweep over host counts found a second step, where large hosts stop being the median.

**Fix.** If only `j` of the `k` hosts that 8 copies need reach a size, with `j` at least 2, an address weighs the square root of `j/k` of it. Twice the harmonic mean replaces twice the median. With default limits, no loss of one host with up to a quarter of the nodes ends a quorum in that sweep.

No rule can keep the count from falling, because 8 large hosts must count in full on their own, and not beside a thousand others. A running bridge therefore converts its known size whenever the same nodes weigh less after a join or a departure.

Rejected:

- Only remembering the earlier limits: an audit and a restarted bridge have no history.
- Counting the reached nodes more leniently than the known ones: both sides of a partition could have a quorum.

**Cost.** In a mesh of under about 30 hosts, two or more addresses of one party weigh more than before: 2 beside 14 hosts count as 8 nodes, and 7 beside 9 as 56. Such a party cannot be told from honest large hosts. One address gains nothing.

## Nodes, audits and a restarted bridge

The count still falls when one of only two large hosts fails, because the other then looks like the single address of [F37](f37-one-address-inflates-mesh-size.md), and when many small hosts join a few large ones. Only a running bridge converted its size.

**Fix.** A count is compared only with one of the same weights.

- A node keeps the weights with each peak, also on disk. It counts the nodes that it reaches under those, and converts the peak to new weights only with a quorum. That also closes a hole: once the smaller side of a partition had dropped the other from its tables, its large hosts gained weight, and both sides could delete.
- A status reports the size in the weights of a crawl, which lacks the peers that are down.
- A restarted bridge weighs its first crawl with its stored weights.
- A poll gives an address at most 16 times its limit, as a table does. A crawl of 8 hosts of 32 nodes had counted up to 256, against the nodes' 129.

Rejected, by calculation:

- The largest count of any subset, which no join lowers. 40 addresses with 16 keys each must count as 640 on their own, so they would outweigh 100 honest hosts, which is F37.
- The strict limits, which are monotone and add up across a partition. 8 hosts of 16 nodes then count as 8, and the departure of 8 volunteers stops publishing.

**Cost.** `mesh-size.metadata` has the weights. While a node lacks the quorum for deletion, more nodes on the remaining hosts do not restore it.

**Tests:** `TestFailedHostEndsNoQuorum`, `TestPanelBoundsTheWeightOfAnAddress`, `TestLowerWeightsAreNoPartition`, `TestFailureOfOneOfTwoLargeHostsEndsNoQuorum`, `TestJoiningHostsEndNoQuorum`, `TestMinorityGainsNoWeightWhenItDropsTheMajority`.
