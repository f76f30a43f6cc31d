# F247: a corrupt cursor made a bridge skip blocks

**Found by:** An independent, model-run test of the running programs.

**Symptom.** One flipped bit changed `next_block` from 220 to 320. The bridge never published blocks 230 to 319, and reported them as saved.

**Cause.** The bridge's JSON files had no checksum.

**Fix.** The cursor, the mesh size and the list of skipped tiles each have a CRC-32. After a mismatch in the cursor, the bridge publishes the range again. One in another file stops it, with the same advice as for an invalid file.

**Cost.** One more field, which earlier releases ignore. Their files have none, so those are trusted until the bridge rewrites them.

**Test.** `TestFlippedBitNeverMovesTheCursor`.
