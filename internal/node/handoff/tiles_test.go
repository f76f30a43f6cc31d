package handoff_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// retainOnlyCopy stops holder, and leaves its directory as that of a node that had no room for the returned old tile.
func retainOnlyCopy(t *testing.T, mesh *testmesh.Mesh, holder *testmesh.Node) *record.Record {
	history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 0, 0)
	holder.StoreRecords(history.State)
	opened := holder.OpenStore()
	defer opened.Close()
	keeper := statesync.NewKeeper(mesh.Config.Policy(), opened, nil)
	testmesh.RequireNoError(t, keeper.Load())
	keeper.RetainTile(0, history.Hashes[:commitment.TileSize])
	testmesh.RequireNoError(t, keeper.PersistTiles())
	return history.GetTile(0)
}

func TestDrainHandsOffRetainedTile(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		drained := mesh.StartNodes(network.SavedCopies, nil)[:1]
		tile := retainOnlyCopy(t, mesh, drained[0])
		if drainNodes(t, drained, 0) == nil {
			t.Fatal("the drain succeeded with 7 other nodes")
		}
		mesh.StartNodes(1, nil)
		testmesh.RequireNoError(t, drainNodes(t, drained, 0))
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(mesh.Nodes[1:], tile), []int{network.SavedCopies})
	})
}

func TestRestartedFormerOwnerSavesRetainedTile(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes, position := mesh.StartNodes(network.SavedCopies+1, nil), content.TileID(0).Position()
		farthest := slices.MaxFunc(nodes, func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^position, b.Position^position) })
		tile := retainOnlyCopy(t, mesh, farthest)
		farthest.Start()
		farthest.WaitUntilReady()
		testmesh.WaitUntil(t, 3*time.Minute, "the tile is saved", func() bool { return testmesh.CountCopies(nodes, tile)[0] >= network.SavedCopies })
	})
}
