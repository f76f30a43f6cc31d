package statesync_test

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestRetainedTilesLeaveRoomForTheStateInFullStore(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const retainedCount, neededIndex = 68, 50
		history := testmesh.NewLedger(t, mesh.Signers, (retainedCount+commitment.RecentTileCount)*commitment.TileSize, 0, 0)
		archive := mesh.OpenArchive(store.MinCap, new(commitment.State))
		filler := store.Record{
			ID:   content.BlockID(history.Hashes[neededIndex*commitment.TileSize]),
			Data: make([]byte, archive.GetFill().Capacity-8<<10),
		}
		testmesh.RequireNoError(t, archive.Put([]store.Record{filler})[0])
		for index := range uint64(retainedCount) {
			archive.Keeper.RetainTile(index, commitment.SplitHashes(history.GetTile(index).Payload))
			state := mesh.Signers.BuildState(t, history.Hashes[:(index+1+commitment.RecentTileCount)*commitment.TileSize], nil)
			testmesh.RequireNoError(t, archive.Keeper.Apply(statesync.NewStateMessage(state, state.BuildDelta(0), commitment.Hash{})))
			testmesh.RequireNoError(t, archive.Keeper.Persist())
		}
		reloaded := statesync.NewKeeper(mesh.Config.Policy(), archive.Store, nil)
		testmesh.RequireNoError(t, reloaded.Load())
		testmesh.RequireEqual(t, "stored version", reloaded.GetState().Version(), archive.GetState().Version())
		for _, index := range []uint64{0, neededIndex} {
			hashes, _ := reloaded.GetRetainedTile(index)
			testmesh.RequireEqual(t, "stored tile", commitment.AppendHashes(nil, hashes), history.GetTile(index).Payload)
		}
	})
}

func TestStateIsNotReplacedWhileRequiredTilesHaveNoRoom(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const tileCount = commitment.RecentTileCount
		history := testmesh.NewLedger(t, mesh.Signers, 2*tileCount*commitment.TileSize, 0, 0)
		initial := mesh.Signers.BuildState(t, history.Hashes[:tileCount*commitment.TileSize], nil)
		archive := mesh.OpenArchive(store.MinCap, initial)
		testmesh.RequireNoError(t, archive.Keeper.Persist())
		for index := range uint64(tileCount) {
			hashes := commitment.SplitHashes(history.GetTile(index).Payload)
			testmesh.RequireNoError(t, archive.Put([]store.Record{{ID: content.BlockID(hashes[0])}})[0])
			archive.Keeper.RetainTile(index, hashes)
		}
		// The remaining space holds a new state, but not the tiles and the headroom of a deletion.
		const remainingBytes = 380 << 10
		filler := make([]byte, store.MinCap-archive.GetUsage().UsedBytes-remainingBytes)
		testmesh.RequireNoError(t, archive.WriteMetadata("filler", filler))
		message := statesync.NewStateMessage(history.State, history.State.BuildDelta(0), commitment.Hash{})
		testmesh.RequireNoError(t, archive.Keeper.Apply(message))
		testmesh.RequireError(t, archive.Keeper.Persist(), store.ErrFull)

		reloaded := statesync.NewKeeper(mesh.Config.Policy(), archive.Store, nil)
		testmesh.RequireNoError(t, reloaded.Load())
		testmesh.RequireEqual(t, "stored version", reloaded.GetState().Version(), initial.Version())
	})
}
