# F161: a full store kept the tiles of its blocks only in memory

**Found by:** An independent, model-run test of the running programs.

**Symptom.** 8 nodes of 5 MB filled while finality stalled. After the ledger had grown by 9,400 blocks and all nodes had restarted, 17 of 24 sampled saved blocks were unavailable by number, and 7 by hash.

**Cause.** Records took all space, so only 7 of the 22 tiles that proved them were stored.

**Fix.** The store reserves room for each tile in which it has a block without a proof, from the block's write until the tile is stored or released. Ending that with the last proof still lost the blocks' numbers. A node that has obtained one missing tile seeks the next after 1 s instead of up to 20 s.

**Cost.** Up to 384 KiB of record capacity while finality stalls, at caps under 200 MB. A store that an earlier release has filled gets that room only as records leave it.

**Test.** `TestStoreThatFillsDuringFinalityStallKeepsItsTiles`.
