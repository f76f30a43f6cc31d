# F12 (nodes): both sides of a long partition deleted

**Found by** an independent, model-run test of suspected losses.

**Cause.** After 15 minutes each side took its own size for that of the mesh.

**Fix.** Deletion needs a quorum of a second peak, over 7 days, which is stored with its date.
Repair keeps the 15 minutes, because a node that is cut off repairs only cores and last copies. A permanent peak was rejected: one burst of IDs would stop deletion for good.

**Cost.** After a real loss of over 40%, or a burst of IDs of that size, full nodes decline offers and `drain` fails. That lasts a week, or until nodes start once with `--expected-nodes`.
`mesh-size.metadata` has two more fields. An earlier release rejects it and counts its stored peers.

**What failed.** Statuses first reported the long peak, so that an audit or a new bridge on the smaller side would have no quorum either ([F31](f31-minority-passes-for-mesh.md)). An independent, model-run test
showed that a restarted bridge then adopted it and stopped publishing on a mesh that had shrunk gradually. Statuses report the count of 15 minutes again, and flags for the rest.

**Tests.** `TestLongPartitionAllowsNoDeletion`, `TestStoredPeakExpiresAfterDeletionWindow`.

On real processes, a side of 12 of 40 nodes deleted and saved nothing in 20 minutes, and every saved block kept 8 copies on disk. An audit 90 s after the healing found one with only 7 proofs, while the full
mesh was trimming; the cause was not isolated. The sides had dropped each other from their tables, and in a simulated mesh took 4 minutes to merge.
