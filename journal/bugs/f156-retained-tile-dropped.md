# F156: the only copy of a retained tile could be dropped

**Found by:** A model's reading of the fix of F3, reproduced with real nodes on the simulated network.

**Symptom.** An owner without room keeps a tile beside its state. That copy reached no other node after a drain, after a restart once closer nodes had joined, or after the radius had shrunk past it. If that happens to all its owners, its 256 blocks cannot be fetched by number until a bridge publishes it again.

**Cause.** Drain and repair saw only records, and only memory knew that the node had owned the tile.

**Fix.** A starting node treats each old retained tile as one that it has to store. It hands off one outside its radius, and releases it once 8 nodes have proven their copies. A drain releases none, and fails unless 8 nodes prove each tile that the new cap has no room for.

**Cost.** After a restart, a node may store tiles of 8 KiB that it does not own. A hand-off that fails is repeated every 10 minutes, with up to 128 challenges.

**Tests.** `TestDrainHandsOffRetainedTile`, `TestRestartedFormerOwnerSavesRetainedTile`, `TestUnstoredTileOutsideTheRadiusIsHandedOff`.
