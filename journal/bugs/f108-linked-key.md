# F108: a node with a linked key did not start

**Found by:** An independent, model-run test of upgrades, before any release had the bug.

**Symptom and cause.** Since the fix of [F1](f01-late-volume.md), the store opens files through an `os.Root`, which refuses a symbolic link out of its directory. Earlier releases followed a `node.key` that links to a secrets mount.

**Fix.** Reads follow such a link. Writes still replace it.

**Test:** `TestKeyMayBeSymbolicLink`.

**Cost.** None.
