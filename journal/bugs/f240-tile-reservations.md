# F240: a holder forgot or never fetched the tiles of its blocks

**Found by:** A model's reading of the fixes of F161 and F191, reproduced with real nodes on the simulated network.

**Symptom.** In a mesh without room for tile records, stored blocks were not served by number in three cases:

1. The holder restarted between a block with a proof and the fetch of its tile.
2. It lacked more than 34 tiles at once.
3. Its state jumped without the skipped tiles, as after a restart on a full disk. Then the blocks were not served by hash either.

**Cause.** The list of tiles to fetch (1) was only in memory. Further tiles were ignored (2). A jump discarded pending hashes that made up whole tiles (3).

**Fix.** The list is stored before the blocks that add to it, and holds up to 4,000 tiles. Beyond 34 fetched tiles, the oldest become records even during a restoration. A retained tile keeps its room for as long as the node has one of its blocks, and a starting node finds the recent ones again. A jump retains each tile that the previous state's hashes give and the new state confirms.

**Rejected.** Seeking every owned and missing tile at each start needs no list, but in a mesh that has only a range of the ledger all those fetches fail.

**Cost.** One more synchronous metadata write for each batch that brings the first block of an owned, missing tile. The reservation can reach 384 KiB instead of 300 kB.

**Limits (read, not tested).** A tile that no reachable node has for 30 attempts is given up. An owner that holds none of a tile's blocks does not fetch it.

**Tests.** `TestPendingTileIsFetchedAfterRestart`, `TestHolderKeepsMoreTilesThanItCanRetainDurably`, `TestJumpKeepsTheHashesOfThePreviousState`.
