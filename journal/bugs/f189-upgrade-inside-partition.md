# F189: nodes that were upgraded inside a partition deleted after 15 minutes

**Found by** an independent, model-run test of the fixes.

**Symptom.** 17 of 48 nodes were upgraded from 9774ee6 just after they were cut off. After 15 minutes, drains and deletion audits succeeded on both sides.

**Cause.** That release stores no peak count, so the peak of [F12](f12-deletion-after-long-partition.md) began at the size of the node's own side.

**Fix.** Without a stored peak, the stored node count is the peak. That release counted every node of a subnet, so both counts have those weights until the node has a quorum of them. At first only the peak had, which cut a node beside one dominant subnet off for 15 minutes after its upgrade.

**Cost.** None beyond F12's.

**A missing or corrupt file** gives no peak: the stored peers overstate the mesh, which would stop deletions for a week. Such a node [inherits its peers' quorum](f197-empty-node-in-minority.md).

**Tests.** `TestUpgradeInsidePartitionKeepsPeakCount`, `TestUpgradeBesideLargeSubnetKeepsQuorum`.
