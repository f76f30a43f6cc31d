# F197: empty nodes took the smaller side of a partition for the mesh

**Found by** an independent, model-run test of the fixes.

**Symptom.** A node that joined 16 of 40 nodes drained successfully. With 11 of the 16 disks wiped, a deletion audit did not report the partition.

**Cause.** A node measured its quorum only against its own history, and audits counted its vote. Enough new nodes also gave the older ones their quorum back.

**Fix.** A status says whether the node has a size of its own. A node without one repeats the flags of most peers that have, stores them, and deletes nothing until those peers have a quorum. A peer also objects if it knows a size of which the node reaches no quorum, which covers the seconds before it notices. Until then, a node that started empty does not count toward its peers' quorum for deletion. One that only lost the file does, or an upgrade of half of a mesh could stop deletions.

Addresses and crowds have bounded votes. Objections from a minority of all peers need two addresses and an eighth of the peers, so one address cannot stop a new mesh.

Rejected: adopting the peers' peak as the node's own. Each new node would start its 7 days again, and pass it on.

**Measured.** With 8 added nodes, and with 11 wiped disks, deletion audits and drains fail on the smaller side, and a drain succeeds on the larger, in one run each.

**Cost.** One optional field in a status. New nodes no longer restore deletions after a loss of over 40%: that takes a week or `--expected-nodes`, as it does without them.

**Limits.** New nodes count toward the quorum of repair, of a bridge and of an audit that is not for deletion, because they may replace lost disks ([F236](f236-new-nodes-on-smaller-side.md)). If under an eighth of a side has a size, the side becomes the mesh ([F230](f230-partition-of-over-a-week.md)).

**Tests.** `TestNodeWithoutStoredSizeOnSmallerSideHasNoQuorum`, `TestEmptyNodesDoNotOutvoteTheSmallerSide`, `TestJoiningNodesGiveTheSmallerSideNoQuorumForDeletion`, `TestNewNodeInheritsTheFlagsOfMostPeersWithASize`, `TestCrowdGivesNewNodeNoFlags`, `TestInheritedFlagsExpireWithoutObjectors`.
