package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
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
		testmesh.WaitUntil(t, time.Minute, "the owners store the skipped tile", func() bool {
			return testmesh.CountCopies(nodes, history.GetTile(0))[0] == len(nodes)
		})
	})
}
