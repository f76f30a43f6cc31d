# F109: a node opened a half-copied backup

**Found by:** An independent, model-run test of backups, before any release had the bug.

**Symptom and cause.** A backup was copied to the path of a running node. The node took it for a [late mount](f01-late-volume.md), restarted at once, and served 32 of 602 records until its next restart. None was lost.

**Fix.** The node restarts once `records/` has gained no file for 3 s. A copy that pauses for longer looks finished, so the manual says to stop the node first.

**Test:** `TestNodeWaitsForCopyInProgress`.

**Cost.** A late mount is served 3 s later.
