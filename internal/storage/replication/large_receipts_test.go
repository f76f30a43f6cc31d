package replication_test

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestLargeReceiptsGoOnlyToNodesThatAcceptThem(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 0)
		f.history = testmesh.BuildLedger(t, mesh.Signers, 2, 2, func(number int) ledger.Block {
			if number == 0 {
				return testmesh.NewLargeReceiptsBlock(t, number, 18, 300_000_000)
			}
			return testmesh.NewBlock(t, number, 100)
		})
		items := testmesh.NewItems(f.history.Records...)
		testmesh.RequireEqual(t, "offer result", f.offerItems(true, items), []replication.Outcome{confirmed, confirmed})

		var isSent []bool
		earlier := mesh.StartPeer(testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) {
			_ = wire.WriteMessage(stream, &wire.OfferReply{Verdicts: []wire.Verdict{wire.VerdictSend, wire.VerdictSend}})
			for range items {
				encoded, _ := wire.ReadFrame(stream, wire.MaxRecordSize)
				isSent = append(isSent, len(encoded) > 0)
			}
		}})
		_, _ = mesh.Requester.Offer(t.Context(), earlier.Contact, f.history.State, items, true) // The peer confirms nothing.
		testmesh.RequireEqual(t, "records sent to a node of the fourth release", isSent, []bool{false, true})
	})
}
