# F103: one failed host ended the quorum (partly open)

**Found by:** Two independent, model-run tests, of the core and of upgrades, before any release had the bug.

**Symptom.** With 8 hosts of 4 nodes and 3 of one, the crash of one host left the bridge "cut off": it counted 10 of 31 live nodes, against 35 known. So did 12 single nodes that joined 8 hosts of 16, with no fault: 60 against 132.

**Cause.** The weight of an address from [F36](f36-nodes-that-share-addresses.md) had steps. It was the size of the eighth largest host, which fell from 4 to 1. A sweep over host counts found a second step, where large hosts stop being the median.

**Fix.** If only `j` of the `k` hosts that 8 copies need reach a size, with `j` at least 2, an address weighs the square root of `j/k` of it. Twice the harmonic mean replaces twice the median. With default limits, no loss of one host with up to a quarter of the nodes ends a quorum in that sweep.

No rule can keep the count from falling, because 8 large hosts must count in full on their own, and not beside a thousand others. A running bridge therefore converts its known size whenever the same nodes weigh less after a join or a departure.

Rejected:

- Only remembering the earlier limits: an audit and a restarted bridge have no history.
- Counting the reached nodes more leniently than the known ones: both sides of a partition could have a quorum.

**Cost.** In a mesh of under about 30 hosts, two or more addresses of one party weigh more than before: 2 beside 14 hosts count as 8 nodes, and 7 beside 9 as 56. Such a party cannot be told from honest large hosts. One address gains nothing.

**Open.** When one of only two large hosts fails, the other looks like the single address of [F37](f37-one-address-inflates-mesh-size.md), and counts only up to its limit. The count also falls when many small hosts join a few large ones. Nodes, audits and a bridge that was not running take such a fall for a partition: they delete, pass or publish nothing until their known size expires, or an operator passes `--expected-nodes`.

**Tests:** `TestFailedHostEndsNoQuorum`, `TestPanelBoundsTheWeightOfAnAddress`, `TestLowerWeightsAreNoPartition`; `TestFailureOfOneOfTwoLargeHostsEndsNoQuorum` is expected to fail.
