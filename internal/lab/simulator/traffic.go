package simulator

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// traffic counts the exchanges and node lookups that observers start.
type traffic struct {
	probeCount, gossipCount, stateCount int
	// The bucketCount bucket lookups asked for bucketContactCount contacts in all.
	neighborhoodCount, bucketCount, bucketContactCount int
}

// computeBytes returns the bytes of both directions. Every node answers as many
// exchanges as it starts, so this is also what it uploads.
func (t traffic) computeBytes() (probeBytes, gossipBytes, discoveryBytes int64) {
	const overhead = 2*(packetHeaderSize+transport.MaxDatagramSize) - transport.MaxRequestSize - transport.FragmentSize
	// A bucket lookup takes about 2 exchanges, and a checkpoint has 3 signatures.
	const bucketExchangeCount, signatureCount = 2, 3
	sumBytes := func(count int, request, reply any) int64 {
		return int64(count) * int64(overhead+len(wire.Encode(request))+len(wire.Encode(reply)))
	}
	contact := wire.Contact{Address: netip.MustParseAddrPort("192.0.2.1:9000")}
	status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, Epoch: 1 << 31, Version: wire.Version{Size: 1 << 24, Time: 1 << 40}}
	checkpoint := commitment.Checkpoint{Unconfirmed: make([]commitment.Hash, commitment.PendingConfirmations), Signatures: make([]commitment.Signature, signatureCount)}
	state := &wire.State{Delta: commitment.AppendHashes(checkpoint.Encode(), make([]ledger.Hash, 1))}
	ping, pong := &wire.Ping{Sender: &contact, Status: status}, &wire.Pong{Status: status, Advertised: wire.Address{AddrPort: contact.Address}}
	// One answer of a neighborhood lookup may be the node's own.
	neighborhoodExchangeCount := t.neighborhoodCount * (routing.NeighborhoodAnswerCount + 1)
	contactCount := neighborhoodExchangeCount*wire.MaxNodeCount + bucketExchangeCount*t.bucketContactCount
	return sumBytes(t.probeCount, ping, pong),
		sumBytes(t.gossipCount, ping, pong) + sumBytes(t.stateCount, &wire.GetState{Version: status.Version}, state),
		sumBytes(neighborhoodExchangeCount+bucketExchangeCount*t.bucketCount, &wire.FindNodes{Target: placement.MaxRadius}, &wire.Nodes{Status: status}) +
			int64(contactCount*len(wire.Encode(&contact)))
}

// computeJoinBytes returns the traffic that a node with the observer's table
// causes by joining a mesh of blockCount blocks, without its records.
func (o *observer) computeJoinBytes(blockCount uint64) int64 {
	// Each peer is probed. A neighbor probes back, and both repeat that once the node is ready.
	const extraNeighborProbeCount = 3
	join := traffic{probeCount: o.table.CountUsable(convertTime(o.now)) + extraNeighborProbeCount*len(o.table.ListNeighbors()), neighborhoodCount: 1}
	for interval := routing.MinDiscoveryInterval; interval < routing.MaxDiscoveryInterval; interval *= routing.SettledGrowthFactor {
		join.neighborhoodCount++
	}
	probeBytes, _, discoveryBytes := join.computeBytes()
	stateHashCount := blockCount/commitment.TileSize + min(blockCount, commitment.RecentTileCount*commitment.TileSize)
	return probeBytes + discoveryBytes + int64(stateHashCount)*int64(len(ledger.Hash{}))
}

// computeKbitRate returns the kbit/s of each of nodeCount nodes that send byteCount bytes in all during elapsed.
func computeKbitRate(byteCount int64, elapsed time.Duration, nodeCount int) history.Value {
	return history.Value(float64(byteCount) * 8 / 1000 / elapsed.Seconds() / float64(nodeCount))
}
