# F31: a minority passed for the mesh

**Found by:** Independent, model-run tests of the operator's tools and of suspected losses.

**Symptom.** 12 nodes at one address gave a 30% side a quorum. A deletion audit sometimes passed on 18 of 37 nodes.

**Cause.** Polls counted keys. An audit took the size of the mesh from counts that fall as soon as tables notice a loss, seconds before nodes set their flag.

**Fix.** Addresses have [bounded weight](f36-nodes-that-share-addresses.md). A status carries the node's peak count of 15 minutes, and a poll uses the median.

**Cost and limits.** The window of seconds remains while most nodes run an earlier release.

**Test:** `TestMinorityHasNoQuorumBeforeItsNodesSetTheirFlags`, `TestPanelBoundsTheWeightOfAnAddress`.

**Still open.** After 15 minutes of partition, an audit or a bridge without a stored size takes its side for the mesh. It cannot tell that side from a mesh that has shrunk, and
[a longer memory stopped publishing](f12-deletion-after-long-partition.md). `TestLongPartitionAllowsNoDeletion` expects that failure.
