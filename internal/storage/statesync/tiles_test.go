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
		const retainedCount, neededIndex = 68, 20
		history := testmesh.NewLedger(t, mesh.Signers, (retainedCount+commitment.RecentTileCount)*commitment.TileSize, 0, 0)
		archive := mesh.OpenArchive(store.MinCap, new(commitment.State))
		testmesh.RequireNoError(t, archive.Put([]store.Record{{ID: content.ID{1}, Data: make([]byte, archive.GetFill().Capacity-8<<10)}})[0])
		archive.Keeper.PrioritizeTiles([]uint64{neededIndex})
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
