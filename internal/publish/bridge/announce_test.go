package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// ledgerCollector is the StateCollector of a signed ledger.
type ledgerCollector struct{ *testmesh.Ledger }

func (c ledgerCollector) CollectCheckpoint(context.Context) (*signer.Signed, error) {
	return &signer.Signed{Checkpoint: c.State.Checkpoint()}, nil
}

func (c ledgerCollector) BuildState(*signer.Signed) (*commitment.State, error) { return c.State, nil }

func (c ledgerCollector) GetFollowedTile(index uint64) ([]commitment.Hash, bool) {
	return commitment.SplitHashes(c.GetTile(index).Payload), true
}

func TestAnnouncedJumpKeepsBlocksProvable(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(8, nil), testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 10, 10)
		block := record.FromBlock(5, history.Blocks[5], nil)
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:10], nil), block)
		time.Sleep(time.Minute)
		testmesh.RequireNoError(t, AnnounceRotations(t.Context(), mesh.Config, mesh.NewSocketWrapper(mesh.AllocateHost()), ledgerCollector{history}, 1))
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes, block), []int{len(nodes)})
	})
}

func TestAnnouncementOffersSkippedTilesAsRecords(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 1})
		history := testmesh.NewLedger(t, f.signers, testmesh.LongLedgerSize, 0, 0)
		nodes, _ := f.ListNodes(t.Context())
		offerSkippedTiles(t.Context(), f, nodes, history.State, ledgerCollector{history}.GetFollowedTile)
		f.checkRecord(content.TileID(0), 16)
	})
}
