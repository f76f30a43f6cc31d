package client_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The lease's tree proves the blocks, but only the signers state which transactions they have.
func TestHistoryUnderTheRootOfALeaseWaitsForALeaseQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 5
		m.publishIndexed(0, 5, 0)
		m.revokeSignersOnFarNodes(m.hashes)
		for range newClientCount {
			reader := newClient(t, mesh, client.Options{})
			_, err := reader.FetchHistory(t.Context(), common.Address{9}, 0, content.ByNumber(4))
			testmesh.RequireError(t, err, client.ErrUnavailable) // The new signers have published no root yet.
		}
	})
}

func TestStoredHistoryUnderTheRootOfALeaseWaitsForALeaseQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.storeRuns(largeRun)
		m.revokeSignersOnFarNodes(m.hashes[:m.finalCount])
		for range newClientCount {
			requireUnavailable(t, m.checkHistory(m.newReader(), common.Address{9}, 0, sparsePeriod))
		}
	})
}

// revokeSignersOnFarNodes puts final under the lease, and leaves only the last node, which is near, with its signers.
func (m *indexedMesh) revokeSignersOnFarNodes(final []ledger.Hash) {
	renewed := m.signers.Renew(final, commitmenttest.DefaultExpiry)
	m.PublishLease(renewed.Network.Lease)
	m.Config.Lease = renewed.Network.Lease
	honest := m.Nodes[:len(m.Nodes)-1]
	separateNodes(m.Mesh, honest, m.Nodes[len(honest):])
	revocation := renewed.Rotate(2).Network.Lease
	for _, receiver := range honest {
		testmesh.RequireEqual(m.t, "lease version", receiver.OfferLease(revocation), revocation.Version)
		m.SetLink(receiver.Address.Addr(), netsim.Config{RTT: 2 * farRoundTrip})
	}
}
