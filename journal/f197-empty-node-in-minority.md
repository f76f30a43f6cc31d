# F197: empty nodes take the smaller side of a partition for the mesh (open)

**Found by** an independent, model-run test of the fixes.

**Symptom.** A node that joined 16 of 40 nodes drained successfully. With 11 of the 16 disks wiped, a deletion audit did not report the partition.

**Cause.** A node measures its quorum only against its own history, and audits count its vote.

**Fix.** None yet. Untried: let a node without a stored size adopt the size and flags that most of its peers report.

**Test.** `TestNodeWithoutStoredSizeOnSmallerSideHasNoQuorum` is expected to fail.
