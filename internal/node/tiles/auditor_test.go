package tiles_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/tiles"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// newTileHolder returns the auditor of a node that holds tile 0, and whose fetches return source.
func newTileHolder(mesh *testmesh.Mesh, history *testmesh.Ledger, source *fetch.Result) *tiles.Auditor {
	return &tiles.Auditor{
		Node: tiles.Node{
			Endpoint: mesh.Requester.Endpoint, Sender: &mesh.Requester.Sender,
			LookUpPeers: func(context.Context, uint64, int) []wire.Contact { return mesh.ListContacts() },
			Network:     mesh.Config, Table: mesh.NewTable(mesh.ListContacts()...), Logger: slog.New(slog.DiscardHandler),
			Archive: mesh.OpenArchive(store.MinCap, history.State, history.GetTile(0)),
			Fetch: func(context.Context, fetch.Request) (*fetch.Result, error) {
				if source == nil {
					return nil, fetch.ErrUnavailable
				}
				return source, nil
			},
		},
	}
}

func TestAuditRestoresBlockThatOwnersLack(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes, history := mesh.StartNodes(network.SavedCopies+1, nil), testmesh.NewLedger(t, mesh.Signers, commitment.TileSize, 1, 100)
		source := &fetch.Result{Piece: &content.Piece{Block: history.Blocks[0]}, Evidence: new(content.Evidence)}
		auditor := newTileHolder(mesh, history, source)
		for range 2 {
			auditor.AuditBlock(t.Context(), history.Hashes[0])
			testmesh.RequireEqual(t, "copy count", testmesh.CountCopies(nodes, history.Records[0])[0], network.SavedCopies)
		}
		testmesh.RequireEqual(t, "missing count", auditor.MissingCount.Load(), 0)
	})
}

func TestTileHolderReportsLostBlocks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartNodes(2, nil)
		auditor := newTileHolder(mesh, testmesh.NewLedger(t, mesh.Signers, commitment.TileSize, 0, 0), nil)
		go auditor.Run(t.Context())
		testmesh.WaitUntil(t, 31*time.Minute, "2 blocks are reported missing", func() bool { return auditor.MissingCount.Load() == 2 })
		testmesh.RequireEqual(t, "audited count", auditor.AuditedCount.Load(), 2)
	})
}
