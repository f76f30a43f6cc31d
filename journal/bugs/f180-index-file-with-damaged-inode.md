# F180: one damaged inode failed every transaction lookup

Found by an independent, model-run test of the endpoint. After one byte of a run's ext4 inode was flipped, 30 of 30 lookups failed with "bad message", and nothing was rebuilt.

**Cause.** Only ENOENT and EIO from `open` counted as damage. Such a file also cannot be deleted or replaced, and its replacement has the same name.

**Fix.** The index uses the store's list of media errors. A run whose name is in use gets a numeric suffix. At the start, a run whose first page is damaged is left out, so that it cannot displace its replacements.

**Cost.** One page read for each run at the start. After a downgrade, the blocks of a run with a suffix are indexed again.

**Test.** `TestRunWithDamagedInodeIsRebuilt`.
