package tiles_test

import (
	"log/slog"
	"math"
	"math/bits"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/tiles"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestFormerOwnerStoresTileThatItHadNoRoomFor(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, id := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 0, 0), content.TileID(0)
		archive, table := mesh.OpenArchive(store.MinCap, mesh.Signers.BuildState(t, history.Hashes[:commitment.TileSize], nil)), mesh.NewTable()
		filler := store.Record{ID: content.ID{1}, Data: make([]byte, archive.GetFill().Capacity-8<<10)}
		testmesh.RequireNoError(t, archive.Put([]store.Record{filler})[0])
		go tiles.NewFollower(tiles.Node{Network: mesh.Config, Archive: archive, Table: table, Logger: slog.New(slog.DiscardHandler)}, false).Run(t.Context())
		time.Sleep(time.Minute)
		state := mesh.Signers.BuildState(t, history.Hashes, nil)
		testmesh.RequireNoError(t, archive.Keeper.Apply(statesync.NewStateMessage(state, state.BuildDelta(0), commitment.Hash{})))
		closer := testmesh.GenerateContacts(mesh.Config.ComputeTargetCopies(state.Version().Size))
		for range 90 {
			for index, contact := range closer {
				contact.Position = id.Position() ^ uint64(index)
				table.RecordAnswer(contact, wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}, time.Now())
			}
			time.Sleep(10 * time.Second)
		}
		testmesh.RequireEqual(t, "tile is in the full store", archive.Has(id), false)
		testmesh.RequireNoError(t, archive.Discard(filler.ID))
		testmesh.WaitUntil(t, time.Minute, "the tile is stored", func() bool { return archive.Has(id) })
	})
}

func TestUnstoredTileOutsideTheRadiusIsHandedOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 0, 0)
		parts := newTileHolder(mesh, history, nil).Node
		parts.Archive = mesh.OpenArchive(store.MinCap, history.State)
		testmesh.RequireNoError(t, parts.Archive.SetRadius(1))
		parts.Archive.Keeper.RetainTile(0, history.Hashes[:commitment.TileSize])
		nodes := mesh.StartNodes(network.SavedCopies, nil)
		go tiles.NewFollower(parts, false).Run(t.Context())
		testmesh.WaitUntil(t, time.Minute, "the tile is saved", func() bool { return testmesh.CountCopies(nodes, history.GetTile(0))[0] == network.SavedCopies })
	})
}

// A joining node knows its neighborhood and few other peers, so it is the closest known node for some far tiles.
func TestNodeStoresNoTileOutsideItsNeighborhood(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, commitment.TileSize, 0, 0)
		archive, id := mesh.OpenArchive(store.MinCap, history.State), content.TileID(0)
		table := routing.NewTable(archive.NodeID().Position(), mesh.Config.SubnetLimits)
		// The neighbors differ from the node in a bit that it shares with the tile, so they are farther from that.
		sharedBits := ^archive.GetDistance(id.Position()) & math.MaxUint32
		status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}
		for index, contact := range testmesh.GenerateContacts(routing.MinNeighborhoodSize) {
			contact.Position = table.GetPosition() ^ 1<<(bits.Len64(sharedBits)-1) ^ uint64(index)
			table.RecordAnswer(contact, status, time.Now())
		}
		parts := tiles.Node{Network: mesh.Config, Archive: archive, Table: table, Logger: slog.New(slog.DiscardHandler)}
		go tiles.NewFollower(parts, false).Run(t.Context())
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "the tile is stored", archive.Has(id), false)
	})
}
