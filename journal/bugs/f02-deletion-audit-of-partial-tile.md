# F2: a deletion audit passed for blocks without a lasting proof

**Found by:** An independent, model-run test of the operator's tools.

**Symptom.** 200 blocks passed the audit, and were unretrievable after the checkpoint advanced by over 32 tiles.

**Cause.** The lasting proof of a block needs its whole tile, which only a bridge with a source can publish.

**Fix.** A deletion audit fails for the blocks of a tile that is not full and final, and counts them in `partial_tile_count`. An open range therefore fails unless the source's final blocks fill a tile ([F102](f102-open-range-omitted-blocks.md)). A rehearsal reports the count but passes: it permits no deletion, and a devnet takes 51 minutes to fill a tile.

**Cost and limits.** Up to 255 final blocks must be kept longer.

**Test:** `TestDeletionAuditRefusesBlocksOfPartialTile`.
