# F31: a minority passed for the mesh

**Found by:** Independent, model-run tests of the operator's tools and of suspected losses.

**Symptom.** 12 nodes at one address gave a 30% side a quorum. A deletion audit sometimes passed on 18 of 37 nodes.

**Cause.** Polls counted keys. An audit took the size of the mesh from counts that fall as soon as tables notice a loss, seconds before nodes set their flag.

**Fix.** Addresses have [bounded weight](f36-nodes-that-share-addresses.md). A status carries the node's peak count of 15 minutes, and a poll uses the median.

**Cost and limits.** The window of seconds remains while most nodes run an earlier release.

**Test:** `TestMinorityHasNoQuorumBeforeItsNodesSetTheirFlags`, `TestPanelBoundsTheWeightOfAnAddress`.

## After 15 minutes

The nodes then report their side's size, so an audit or a bridge without a stored size took that side for the mesh. Reporting the peak of 7 days instead [stopped publishing](f12-deletion-after-long-partition.md) on a mesh that had shrunk gradually.

**Fix.** The nodes can tell the two apart, so a status has two more flags. *Minority* means no quorum for deletion; a deletion audit fails if over a third of the answers have it. *Quorum lost* adds that the node was cut off and those peers have not returned. It is stored, and stops other audits, `network refresh` and a bridge without a stored size, which then stores none. A bridge with a stored size ignores both.

**Cost.** A sudden, permanent loss of over 40% looks the same as a partition. For up to a week, or until the nodes restart with `--expected-nodes`, those three then need `--expected-nodes` themselves, and no deletion audit passes. The latter also holds after a gradual loss.

**Limits.** Nodes of an earlier release set neither flag. Nodes that first started inside the partition [inherit them](f197-empty-node-in-minority.md). A partition of over a week [is the new mesh](f230-partition-of-over-a-week.md).

**Tests:** `TestLongPartitionAllowsNoDeletion`, `TestGradualShrinkIsNoQuorumLoss`, `TestAuditsFollowLastingQuorumFlags`, `TestBridgeThatStartsInMinorityNeedsOperator`, `TestStoredSizeOverrulesReportedQuorumLoss`.
