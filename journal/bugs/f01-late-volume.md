# F1: a late or absent volume was overwritten

**Found by** independent, model-run tests of the store.

**Symptom.** A node that started 2 s before its volume was mounted, or whose volume was away for 5 s, overwrote 120 of 120 confirmed records. A shorter absence left 19 MB in a directory with a cap of 16 MB.

**Cause.** The store reached every file by path, and chose pack numbers from memory. After a late mount its table of packs was empty, so the new `pack-1` was renamed over the old one. During an absence, ENOENT counted as "this record is gone", which released both its charge and its pack's number.

**Fix.**

- The store holds descriptors of the data directory and of `records/`, and uses them for every operation (`vfs.Pinned`). No mount can redirect a write or hide a file.
- While a path names another directory than the pinned one, writes of records fail and start a write fault. Descriptors alone would have kept confirming records into the directory below the mount, which no later start finds.
- Once the path names another data directory, the node closes everything and starts again in the same process. Exiting was rejected: without a supervisor, the volume's records would stay offline. This also ends the lasting write fault after `records/` is removed.
- A new pack skips every number whose file exists, so a file that is restored under a running node survives too.

**Cost.** Two descriptors, two `stat` calls a second, and up to five more per written file. Records that a node accepts before the late mount stay below the mount point, under another node ID; the mesh repairs them like those of a node that has left.

**Tests.** `TestLateVolumeIsNotOverwritten`, `TestAbsentVolumeKeepsRecordsAndCharge`, `TestNewPackReplacesNoRestoredFile`, `TestNodeRestartsOnLateVolume` and `TestNodeRefillsRemovedRecordsDirectory` fail at 9774ee6. With real mounts, one run of each case lost 0 of 120 records, and used 13.0 of 16 MB.
`TestTransientReadErrorAsksChallengerToRetry` caused its read error by moving `records/`, which no longer disturbs a read. It now replaces the pack with a directory, and asserts the same.
