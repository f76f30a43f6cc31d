package testmesh

import (
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// OfferLease gives the node lease, and returns the version that it has afterwards.
func (n *Node) OfferLease(lease *commitment.Lease) uint32 {
	t := n.mesh.t
	t.Helper()
	stream, err := n.mesh.Requester.Streams.Open(t.Context(), n.Contact, &wire.OfferLease{Encoded: lease.Encode()})
	RequireNoError(t, err)
	defer stream.Close()
	var reply wire.LeaseReply
	RequireNoError(t, wire.ReadMessage(stream, wire.MaxControlFrameSize, &reply))
	return reply.Version
}

// PublishLease gives lease to all nodes, which must be running, and fails the test unless they adopt it.
func (m *Mesh) PublishLease(lease *commitment.Lease) {
	m.t.Helper()
	for _, receiver := range m.Nodes {
		RequireEqual(m.t, "lease version", receiver.OfferLease(lease), lease.Version)
	}
}
