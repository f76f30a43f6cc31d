# F148: export wrote checksums of archives that it had not verified

Found by an independent, model-run test of the operator's tools.

- **Symptom.** An export of epoch 1 exited 0 beside an epoch 0 of another chain. Beside a truncated one, it replaced the right checksum with that of the damaged file.
- **Cause.** Archives outside the range were hashed, but not read.
- **Fix.** Both adjacent archives must link to the range. Any other is verified before its checksum is first listed or changes. A second test found that the cache of 9774ee6 still vouched for a truncated archive, so it is no longer read.
- **Limit.** An archive beyond a gap is compared with the chain only once that gap is exported, because the mesh may not hold its blocks.
- **Test.** `TestArchivesOutsideRangeAreChecked`, `TestCacheOfEarlierReleaseVouchesForNoArchive`. `TestMissingEpochsAreReported` uses an empty file as an archive, and now also expects that error.
- **Cost.** Each run reads the two adjacent archives. The first run beside downloaded or copied archives verifies all of them.
