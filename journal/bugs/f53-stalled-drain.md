# F53: a drain stalled on a full file system or a replaced block

**Found by** an independent, model-run test of the store and of repair.

**Symptom.** `drain` waited 7.5 minutes, and then advised adding nodes, or waiting for finality.

**Cause.** An eviction needed the smaller radius on disk, and a packed record a rewritten pack. Nobody confirms a block that a reorganization has replaced.

**Fix.** If the radius cannot be stored, it shrinks in memory, which is as safe as a trim's withdrawal. Without space, a packed record only leaves the index, and the pack goes with its last record.
That exposed another bug: a rewrite of an intact pack kept its dead records as unverified ones. A drain to 0 ends when only replaced blocks remain, and keeps them. A failed removal ends it within 15 s, with that error.

**Cost.** With only packs on a full file system, a node may hand off more than its cap requires.

**Tests.** `TestDrainProceedsWithoutStoringRadius`, `TestPackedRecordIsRemovableFromFullFileSystem`, `TestDrainEndsWhenOnlyReplacedBlocksRemain`. Both cases pass on real processes.
