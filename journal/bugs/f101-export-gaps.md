# F101: export left stale checksums or a gap

Found by an independent, model-run test of the operator's tools.

- **Symptom.** After a failed or interrupted run, `checksums.txt` described archives that had been replaced, and a corrupt epoch could be gone without a replacement.
  A successful run could leave a partial archive before that of the next epoch.
- **Cause.** The checksums changed only at the end, a corrupt file was renamed before its blocks were fetched, and the range ignored its neighbors.
- **Fix.** `checksums.txt` is deleted before the first change. A corrupt file is renamed when its replacement is durable. A partial epoch before the next one is completed.
  Whole epochs between two requested ranges are only reported: fetching them unasked could take terabytes, and geth refuses such a directory by its names.
- **Cost.** After a failed run that changed an archive, the directory has no `checksums.txt` until a run succeeds.
- **Tests.** `TestFailedExportLeavesNoStaleChecksums`, `TestCorruptArchiveStaysUntilItIsReplaced`, `TestPartialArchiveNeverPrecedesNextEpoch`, `TestMissingEpochsAreReported`.
