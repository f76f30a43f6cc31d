# F222: small blocks that gained proofs do not fit a replaced disk

**Found by** a model-run check of the [repair reserve](f185-empty-disk-in-full-mesh.md).

**Symptom.** 8 nodes filled with 3,460 tiny blocks while finality stalled. 55 s after their disks were replaced, nodes held only 2,433 to 2,755 records. 13 sampled blocks stayed retrievable; the copies of the others were not counted.

**Cause**, by reading. A block of a partial tile is stored without its in-tile proof of 256 bytes, and repair sends it with that proof. For blocks under about 6 kB, that exceeds the reserve of 4%.

**Fix.** The store [charges each block for its proof](../growth-after-admission.md) when it accepts it.

**Test.** `TestReplacedDiskHoldsSmallBlocksThatGainedProofs`. Without the fix, 5 of 234 blocks stay missing.
