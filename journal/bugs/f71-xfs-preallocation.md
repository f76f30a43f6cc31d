# F71: the cap was exceeded on XFS

**Found by** an independent, model-run test of the store.

**Symptom.** With `allocsize=1m`, `du` reached 58 MB with a cap of 12 MB, in 45 of 10,024 samples.

**Cause.** XFS allocates beyond the end of a file for each write that extends it, and up to 64 files are open in one commit.

**Fix.** Every file gets its final length before its first write. A pack is therefore collected in memory first.

**Cost.** One `ftruncate` per file, and up to 8 MiB of memory during a commit of 64 packs. Parity on RAID-Z is still not estimated; no ZFS was available to test on.

**Test.** `TestNoWriteExtendsFile` fails at 9774ee6. On XFS with `allocsize=1m`, none of 6,224 samples of one run exceeded the cap; the largest was 11.0 MB.
