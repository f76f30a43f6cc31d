package serving_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestNoNodeReportsAbsenceWithoutProof(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(32, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		nodes[0].StoreRecords(history.State, history.Records...)
		time.Sleep(3 * time.Minute)
		target := content.BlockID(ledger.Hash{1}).Position()
		slices.SortFunc(nodes, func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^target, b.Position^target) })
		for rank, asked := range nodes {
			reply := sendGet(asked, content.KindHeader, content.ByHash(ledger.Hash{1}))
			testmesh.RequireEqual(t, fmt.Sprintf("availability at rank %d", rank), reply.Availability, wire.AvailabilityUnknown)
			testmesh.RequireEqual(t, "referral kind", reply.ReferralKind, wire.ReferralOwners)
		}
	})
}
