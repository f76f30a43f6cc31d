# Charging a block for its proof and tile

## Problem

A block of a partial or pending tile is stored without its in-tile proof. Later it needs 256 more bytes, and its tile needs 8 KiB on the tile's owners.
Neither was charged when the block was accepted. Two losses followed:

- [F222](bugs/f222-proofs-outgrow-replaced-disk.md): repair sends blocks with their proofs, so a replaced disk could not hold what the old one had.
- [F242](bugs/f241-state-replaced-only-copy-of-tile.md): a store that an earlier release had filled kept recovered tiles only in memory.

Four earlier fixes had each added a state to a tile: reserved by a count, prioritized, in memory only, and durable only in an older state that the node refused to replace.

## Decision

1. The store charges each record without a proof for the exact growth of its entry. The charge comes from the tag and the length, so a restart recomputes it and no format changes.
2. Every store keeps a fixed room for retained tiles, and tiles within it do not change the record capacity. The capacity thus no longer depends on the order in which blocks, proofs and tiles arrive.
3. A retained tile of a stored block is always written before the state that omits it. If that write fails, the state is not replaced.

A full tile outside the state is now a record or retained. The counted reservation, the priority list, the rule that kept an older state, and the use of the repair reserve by the tiles of stored blocks are gone.
Two lists remain, because repair does not copy retained tiles: the owned tiles that a node has yet to fetch, and those that it has yet to store as records.

## Options

| Option | Result |
| --- | --- |
| 240 KiB for tiles at every cap | Built first. It took 26% of the capacity at 2 MB, and two fault tests of repair and three of the store no longer fitted their records. A mesh of caps under 6 MB that e161c7d had filled would have lost its whole repair reserve by upgrading |
| 1/32 of the cap above 2 MB, up to 240 KiB | Chosen. It costs at most 2.7% without a state, which is less than the repair reserve. Small stores put further tiles in the part of the state's reservation that a state of under 300 kB leaves |
| 256 bytes for every record | Rejected by calculation. It is right on average, but equal blocks of 40 KiB can each need 4 KiB more, which is 10% |
| Padding each record on disk | Rejected: a new record format, and no help for existing stores |
| Tiles only as records, with a reserve of their own | Rejected by reading, not built. It would remove both lists. But a full disk still needs tiles in memory, a holder that is no owner would have to write up to 8,704 proofs before it stores a state that jumps, and the fill levels of placement would need a second capacity |

An earlier note rejected the use of the state's reservation, because 68 spare tiles had once kept nodes from storing their state. That still holds for spare tiles, which stay within the fixed room.
For a tile of a stored block, a write fault is better than a loss.

The allowance for growing replacements had been 16 blocks for proofs, and now covers only the rounding of packs. It is 13 blocks, because several hand-off tests fill a 2 MB store to within
one record of a fill level: with the charge, 16 and 12 blocks each moved such a level past a record, and 13 keeps their workloads unchanged.

## Measured

Record capacity without a state, with 4 KiB blocks:

| Cap | 2 MB | 5 MB | 10 MB | 100 MB | 500 MB |
| --- | --- | --- | --- | --- | --- |
| Change | +1.3% | -2.1% | -2.6% | -0.24% | -0.05% |

A proof costs 256 bytes on average, for the blocks of the newest 34 tiles at most, and nothing for blocks of full, final tiles.

8 node processes of 5 MB were filled with empty blocks while finality stalled. The ledger then advanced by 9,000 blocks. Each row is one run, on busy cores.

| Filled by | Then | Blocks per node | Blocks on all 8 | Of those, missing afterwards | Largest directory |
| --- | --- | --- | --- | --- | --- |
| e161c7d | One disk is replaced | 5,524 | 4,817 | 712 after 75 s | 4.45 MB |
| This change | One disk is replaced | 4,199 | 3,766 | 0 | 4.60 MB |
| e161c7d | Upgrade | 5,524 | 4,950 | 0 | 4.53 MB |
| 9774ee6 | Upgrade | 6,122 | 6,121 | 0 | 4.53 MB |

In the last three, every sampled block (19, 25 and 31) was served by number and by hash after all nodes had restarted without a bridge.
Empty blocks are the worst case of the charge: a store takes 24% fewer of them.

## Limits

- A mesh that an earlier release filled with tiny blocks during a stall has no room for their proofs. It serves them from retained tiles, but a replaced disk of the same size cannot hold them all.
- The charge of packed records is exact in bytes, not in blocks. If the rounding exceeds the allowance, a proof stays unwritten and its tile stays retained.
- If the file system fills below the cap, a tile that arrives later is only in memory.

## Tests

`TestReplacedDiskHoldsSmallBlocksThatGainedProofs` and `TestStoreWithoutRoomKeepsRecoveredTiles` were expected failures, and pass with their workloads unchanged.

| Old | New |
| --- | --- |
| `TestStoreWithoutRoomForTilesKeepsTheStateThatHasThem`: the state is not confirmed, and the blocks survive with a doubled cap | `TestStoreFilledWithoutReservationStoresTilesAndState`: the same store and restarts. The state is confirmed, and the blocks survive with the same cap. `TestStateIsNotReplacedWhileRequiredTilesHaveNoRoom` covers a store without any room |
| `TestRetainedTilesLeaveRoomForTheStateInFullStore` prioritized tile 20 | It stores a block of tile 50, which is also beyond the oldest 46 |

`TestRetainedTilesSurviveReplacementOfAllDisks` fills its stores, which now take more than 128 blocks, so its fixture splits offers and inventories.
