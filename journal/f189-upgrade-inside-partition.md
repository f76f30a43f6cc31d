# F189: nodes that were upgraded inside a partition deleted after 15 minutes

**Found by** an independent, model-run test of the fixes.

**Symptom.** 17 of 48 nodes were upgraded from 9774ee6 just after they were cut off. After 15 minutes, drains and deletion audits succeeded on both sides.

**Cause.** That release stores no peak count, so the peak of [F12](f12-deletion-after-long-partition.md) began at the size of the node's own side.

**Fix.** Without a stored peak, the stored node count is the peak. That release counted every node of a subnet, so the peak has those weights until the node has a quorum of it.

**Cost.** None beyond F12's.

**Limits.** A missing or corrupt file still gives no peak: the stored peers overstate the mesh, which would stop deletions for a week.

**Tests.** `TestUpgradeInsidePartitionKeepsPeakCount`, `TestUpgradeBesideLargeSubnetKeepsQuorum`.
