# F51: one damaged inode or leftover file stopped a node

**Found by** an independent, model-run test of the store.

**Symptom.** A node with 99 of 100 intact records exited at each start with `lstat: bad message`. Another exited because it could not remove a temporary file from a read-only disk.

**Cause.** The scan tolerated EIO from a read, but no error from `lstat`, and did not know the errors that ext4 and XFS give for damaged metadata. Every failed cleanup was fatal.

**Fix.** EIO, EBADMSG and EUCLEAN are media errors everywhere. An entry that cannot be described is counted, and charged as 128 KiB. A new pack avoids its name, and a record that needs that name fails alone, without a write fault. A failed cleanup or repair starts a write fault, unless the key is new or there is no record to serve. Files that remain are charged.

**Cost.** The real size of a damaged inode is unknown, to `du` too. The node cannot hold that one record again until `fsck` has run.

**Tests.** `TestDamagedInodeLosesOnlyItsFile` and `TestReadOnlyDiskWithTemporaryFilesOpens` fail at 9774ee6. On real file systems, one run each: the node served 99 of 100 and 134 of 134 records.
