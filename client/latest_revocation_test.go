package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// separateNodes drops the datagrams between the two groups. Clients reach both.
func separateNodes(mesh *testmesh.Mesh, first, second []*testmesh.Node) {
	hasEnd := func(nodes []*testmesh.Node, datagram testmesh.Datagram) bool {
		return slices.ContainsFunc(nodes, func(node *testmesh.Node) bool {
			return node.Address == datagram.From || node.Address == datagram.To
		})
	}
	mesh.SetFilter(func(datagram testmesh.Datagram) bool {
		return !hasEnd(first, datagram) || !hasEnd(second, datagram)
	})
}

// fetchBesideLateHonestNodes lets 3 forgers answer first. They hold no block, so the client meets the honest
// nodes, and their lease, while it searches for the block that the forged checkpoint has selected.
func fetchBesideLateHonestNodes(
	t *testing.T, mesh *testmesh.Mesh, finalCount, unconfirmedCount int, reference content.Reference,
) {
	nodes := mesh.StartNodes(6, nil)
	honest := nodes[:3]
	forgers := nodes[3:]
	separateNodes(mesh, honest, forgers)
	successors := mesh.Signers.Rotate(2)
	history := testmesh.NewLedger(t, successors, 4, 4, 100)
	for _, holder := range honest {
		holder.StoreRecordsBesideRepair(history.State, history.Records...)
	}
	forged := commitmenttest.GenerateHashes(9, finalCount+unconfirmedCount)
	for _, forger := range forgers {
		forger.StoreRecords(mesh.Signers.BuildState(t, forged[:finalCount], nil, forged[finalCount:]...))
	}
	for _, holder := range honest {
		mesh.SetLink(holder.Address.Addr(), netsim.Config{RTT: 3 * testmesh.RoundTrip})
	}
	mesh.Config.Bootnodes = mesh.Config.Bootnodes[1:] // The first wave of 5 then includes all forgers.
	reader := newClient(t, mesh, client.Options{Confirmations: new(uint64(0))})

	piece, err := reader.Fetch(t.Context(), content.KindHeader, reference)
	testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 2)
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "number", piece.Number, 3)
	testmesh.RequireEqual(t, "hash", piece.Hash, history.Hashes[3])
}

func TestLatestIsSelectedAgainAfterItsSignersAreRevoked(t *testing.T) {
	for _, finalCount := range []int{2, 200} {
		testmesh.RunSubtest(t, fmt.Sprint(finalCount), func(t *testing.T, mesh *testmesh.Mesh) {
			fetchBesideLateHonestNodes(t, mesh, finalCount, 0, content.Latest())
		})
	}
}

func TestHashOfANumberIsSelectedAgainAfterItsSignersAreRevoked(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		fetchBesideLateHonestNodes(t, mesh, 2, 2, content.ByNumber(3))
	})
}
