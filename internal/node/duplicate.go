package node

import (
	"context"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A copy of a data directory shows at its start, so later checks are rare until one has found it.
	duplicateCheckInterval, duplicateRecheckInterval = time.Hour, time.Minute
	// duplicateWitnessCount neighbors are asked, because each knows only one address of a key.
	duplicateWitnessCount = 3
)

// monitorDuplicates reports another process with the node's key, until the node stops.
// Peers keep one address for each key, so one of the two gets no records.
func (n *node) monitorDuplicates() {
	for {
		address, interval := n.findDuplicate(n.ctx), duplicateCheckInterval
		if address.IsValid() {
			interval = duplicateRecheckInterval
		}
		if previous := n.duplicateAddress.Swap(&address); address.IsValid() && (previous == nil || *previous != address) {
			n.logger.Warn("another node runs with this node's key, so peers ignore this one: stop it, and delete node.key and node.key.backup to get a new key", "address", address)
		}
		if !timing.Sleep(n.ctx, interval) {
			return
		}
	}
}

// getDuplicateAddress returns the result of the latest findDuplicate.
func (n *node) getDuplicateAddress() netip.AddrPort {
	if address := n.duplicateAddress.Load(); address != nil {
		return *address
	}
	return netip.AddrPort{}
}

// findDuplicate returns the address at which neighbors know another process with the node's key, if they do.
func (n *node) findDuplicate(ctx context.Context) netip.AddrPort {
	endpoint := n.endpoint.WithCause(transport.CauseProbe)
	for _, neighbor := range routing.SampleSlice(n.table.ListNeighbors(), duplicateWitnessCount) {
		var reply wire.Nodes
		if endpoint.Exchange(ctx, neighbor, &wire.FindNodes{Target: n.self.Position, Count: 1}, &reply) != nil || len(reply.Contacts) == 0 {
			continue
		}
		listed := reply.Contacts[0]
		if listed.PublicKey != n.self.PublicKey || listed.Address == n.GetContact().Address || listed.Address == n.endpoint.LocalAddress() ||
			!wire.CanRefer(neighbor.Address.Addr(), listed.Address) {
			continue
		}
		// The address may be a translation of the node's own. Each process starts with a random epoch.
		var pong wire.Pong
		firstEpoch := n.GetStatus().Epoch
		if endpoint.Exchange(ctx, listed, new(wire.Ping), &pong) == nil && pong.Status.Epoch-firstEpoch > n.GetStatus().Epoch-firstEpoch {
			return listed.Address
		}
	}
	return netip.AddrPort{}
}
