package client_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The lease's tree proves the blocks, but only the signers state which transactions they have.
func TestHistoryUnderTheRootOfALeaseWaitsForALeaseQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 5
		m.publishIndexed(0, 5, 0)
		renewed := m.signers.Renew(m.hashes, commitmenttest.DefaultExpiry)
		mesh.PublishLease(renewed.Network.Lease)
		mesh.Config.Lease = renewed.Network.Lease
		honest := mesh.Nodes[:3]
		separateNodes(mesh, honest, mesh.Nodes[3:])
		revocation := renewed.Rotate(2).Network.Lease
		for _, receiver := range honest {
			testmesh.RequireEqual(t, "lease version", receiver.OfferLease(revocation), revocation.Version)
			mesh.SetLink(receiver.Address.Addr(), netsim.Config{RTT: 2 * farRoundTrip})
		}
		for range newClientCount {
			reader := newClient(t, mesh, client.Options{})
			_, err := reader.FetchHistory(t.Context(), common.Address{9}, 0, content.ByNumber(4))
			testmesh.RequireError(t, err, client.ErrUnavailable) // The new signers have published no root yet.
		}
	})
}
