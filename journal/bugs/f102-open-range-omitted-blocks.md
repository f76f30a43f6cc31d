# F102: an open range passed without its last blocks

**Found by:** An independent, model-run test of the deletion procedure, before any release had the bug.

**Symptom.** `audit --range 0- --for-deletion` passed while 234 final blocks of the source were on no node.

**Cause.** The fix of [F2](f02-deletion-audit-of-partial-tile.md) rounded an open range down to a full tile, so that it could pass on a growing chain. The exit code then permitted a deletion of blocks that nobody had checked.

**Fix.** An open range ends at the source's newest final block again. Its partial tile fails the audit, with a message that says to keep those blocks.

**Cost.** On a growing chain, an operator must name the last block to delete.

**Test:** `TestDeletionAuditRefusesBlocksOfPartialTile`.
