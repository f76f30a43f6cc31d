# F186: radii did not grow without the quorum for deletion

**Found by** an independent, model-run test of the fixes, before any release had the bug.

**Symptom.** After the loss of 18 of 40 full nodes, the others restarted with much larger caps. Most kept their small radii, so blocks stayed below the target.

**Cause.** [F12](f12-deletion-after-long-partition.md) suspended the whole radius control for a week, although growth deletes nothing.

**Fix.** A radius grows whenever the node is not cut off.

**Cost.** None.

**Test.** `TestRadiusGrowsWithoutQuorumForDeletion`.
