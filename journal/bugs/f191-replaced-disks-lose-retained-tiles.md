# F191: replacing a full mesh's disks in turn lost its retained tiles

**Found by:** An independent, model-run test of the running programs.

**Symptom.** 8 nodes filled while finality stalled. After their disks had been replaced in three groups and all nodes had restarted, 11 of 14 sampled saved blocks were unavailable by number.

**Cause.** Their tiles existed only as retained tiles, which repair does not copy. Repaired blocks arrive with proofs, so a new disk neither reserved room for their tiles nor fetched them.

**Fix.** A node that stores a block with a proof, and owns but lacks its tile, reserves room for that tile, fetches it and retains it. During a restoration it fetches at once, because a reservation takes more record capacity than the persisted tile. It releases the tile if repair then delivers its record.

**Cost.** Up to 34 tiles of 8 KiB in record capacity, and an ownership check for each written block whose tile is missing. A tile that no node has is sought 30 times, and each attempt can delay the follower's pass by 5 s.

**Limits.** A restart before the fetch, and tiles beyond 34, are the subject of f240-tile-reservations.md.

**Also seen.** With and without this fix, the simulated full mesh ended with 7 copies of one of its 119 blocks: one new disk held one block fewer than the old one. The test therefore requires a copy of each block, not 8.

**Test.** `TestRetainedTilesSurviveReplacementOfAllDisks`.
