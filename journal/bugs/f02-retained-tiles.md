# F2, F3, F4 (node): Holders could not prove saved blocks

Found by independent, model-run tests of publishing, storage and the operator's tools.

- **Symptom.** With every node up, saved blocks were unavailable after a checkpoint advanced by over 32 tiles (F2), after a mesh stayed full
  for 28 hours (F3), or on a holder with a full disk (F4). Their holders still confirmed them.
- **Cause.** A block of a partial tile was provable only while the state had its hash, or after its record was rewritten with the in-tile
  proof. That rewrite needs the whole tile and disk space. Owners of a tile tried once to store it.
- **Fix.** The keeper retains a tile in memory while a stored block lacks its proof, and stores it before the state that drops it. Reads add
  the proof. A state that jumps carries the skipped tiles, and gossip passes them on. An owner without space retains and serves its tiles.
  A holder that has neither proof nor tile withdraws the block with a new epoch, accepts a proven copy, fetches each missing tile once per
  pass, and names the oldest in its status.
- **Recovery.** A bridge whose source lacks a requested tile gets it from a signer. With real processes, 12 nodes that 9774ee6 had left with
  200 unprovable blocks served them again after an upgrade and one bridge run on a source without those blocks.
- **Regression.** The first version stored up to 68 tiles. An independent, model-run test showed that they outgrew the reservation in a mesh
  that stayed full, so that no node could store its state. The blob is now limited to the free capacity or one margin of the state's
  reservation (TestRetainedTilesLeaveRoomForTheStateInFullStore). A full node of under 150 MB may therefore need a bridge after a restart.
- **Rejected.** Publishing the skipped tile only as a record: a bridge that dies after its first delivery leaves no copy of it. Testing
  provability in `IsConfirmable` without a new epoch: neighbors would ban the holder.
- **Cost.** 8 KiB of memory and disk per retained tile, and up to 280 kB more in a state that jumps. A node with a full disk that restarts
  has only its stored state, and fetches later tiles from the mesh.
- **Tests.** TestSkippedTilesTravelWithTheState, TestFullHolderWithdrawsUnprovableBlockUntilItsTileArrives,
  TestProvenCopyReplacesUnprovableBlock, TestFullHolderServesAndRepairsBlocksWithoutRoomForProofs,
  TestFormerOwnerStoresTileThatItHadNoRoomFor, TestCollectorFetchesOnlyVerifiedTile.
