# F241, F242: a store without room for tiles deleted their hashes

**Found by:** A model's reading of the fix of F161, reproduced with real nodes on the simulated network.

**Symptom.** A store was filled without reservations, as earlier releases did, while finality stalled. After the tiles had become old and all nodes had restarted, its blocks were not served.

**Cause.** Only 7 tiles fit. The others stayed in memory, and the next state replaced the stored one, which had their hashes.

**First fix (F241), since replaced.** A full store keeps its stored state while that has the only durable hashes of a tile that its blocks need. That state proves every stored block, because a record is written only after its state. The node still follows checkpoints in memory. A full disk behaves in the same way, because the write fails.

**Rejected, by calculation.** Giving tiles the unused part of the state's reservation gains about 25 tiles, until the state grows. An earlier version that did so kept nodes from storing their state (f02-retained-tiles.md).

**Cost.** Until it has room, such a node confirms no checkpoint as durable, so `bridge --range` needs 8 other nodes to finish. After a restart it has the old checkpoint until a peer or bridge supplies the new one.

**What it left (F242).** If an earlier release has already replaced that state, the tiles that a bridge supplies have no room within the cap, and deleting a block for them could lose one of its 8 copies. The same holds after a rotation, which is always stored. After a restart the node withdraws the blocks that it cannot prove, and requests their tiles again. A cap that is 400 kB larger ends this.

**Fix.** The tiles of stored blocks are [always written before the state](../growth-after-admission.md), and may use the unused part of its reservation.

**Tests.** `TestStoreFilledWithoutReservationStoresTilesAndState`, `TestStoreWithoutRoomKeepsRecoveredTiles`, `TestStateIsNotReplacedWhileRequiredTilesHaveNoRoom`.
