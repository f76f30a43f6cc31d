# F196: a partition through large subnets leaves both sides a quorum (open)

**Found by** an independent, model-run test of the fixes.

**Symptom.** 60 nodes, 22 of them in each of two /24s, were split in half through both subnets. Drains deleted on both sides. No loss was observed.

**Cause (by reading).** [F36](f36-nodes-that-share-addresses.md) caps the weight of a subnet, and half of a large subnet still has the whole weight.

**Fix.** None yet. Untried: scale a capped weight by the share of the subnet's known nodes that answer, in the census and in polls.

**Test.** `TestPartitionThroughSubnetsLeavesAtMostOneQuorum` is expected to fail.
