# F239: churn in one subnet at a time cut off a healthy mesh

**Found by** an independent, model-run test of the fix of [F196](f196-partition-through-subnets.md), which caused it.

**Symptom.** Four subnets had 4 nodes each. In each in turn, 4 more joined and stopped. After a rolling restart, all 16 were cut off, and publishing, audits and drains stopped.

**Cause.** Each subnet kept its own peak size. Together they described 32 nodes, although the mesh never had over 20.

**Fix.** The sizes are replaced together, when their sum reaches its peak. Until then none rises.

**Cost.** While the sum is below its peak, a subnet that grows is divided only by its earlier or its live size. A partition through such subnets can leave both sides a quorum, as before F196's fix. One address with many keys can keep the sum below its peak.

**Tests.** `TestChurnInOneSubnetAtATimeEndsNoQuorum`. `TestSubnetThatGrewBelowThePeakWeighsItsLiveShare` shows the cost as an expected failure.

**Since then.** The remaining cost no longer affects deletions, which need only their 8 proofs. See [mass-failures.md](../mass-failures.md).
