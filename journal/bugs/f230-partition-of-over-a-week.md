# F230: both sides delete once no node knows the earlier size

**Found by** a model-run review of the fix of [F12](f12-deletion-after-long-partition.md).

**Symptom.** After 7 days, both sides of a partition have a quorum for deletion. So does a side of which over seven eighths started empty. Each deletion still needs 8 confirmed copies on its side.

**Cause.** The peak count expires, or too few nodes have one.

**Why it is open.** A side receives the same messages as a mesh that has lost those nodes permanently, or that is new. With a peak that never expires, one burst of IDs would stop deletions until every volunteer restarts with `--expected-nodes`, and full nodes would decline the repair of other records meanwhile.

**Test.** `TestPartitionBeyondDeletionWindowAllowsNoDeletion` is expected to fail.

**Since then.** The quorum for deletion is gone: both sides may delete, and each keeps 8 copies. See [mass-failures.md](../mass-failures.md).
