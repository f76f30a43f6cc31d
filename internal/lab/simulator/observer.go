package simulator

import (
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// observerCount nodes are enough for a mean, because tables differ little.
const observerCount = 8

// traffic counts the exchanges that observers start.
type traffic struct {
	probeCount, gossipCount, stateCount, bucketCount int
}

// computeBytes returns the bytes of both directions. Every node answers as many
// exchanges as it starts, so this is also what it uploads.
func (t traffic) computeBytes() (probeBytes, gossipBytes, discoveryBytes int64) {
	const overhead = 2*(packetHeaderSize+transport.MaxDatagramSize) - transport.MaxRequestSize - transport.FragmentSize
	// A bucket lookup takes about 2 exchanges of 8 contacts, and a checkpoint has 3 signatures.
	const bucketExchangeCount, bucketContactCount, signatureCount = 2, 8, 3
	sumBytes := func(count int, request, reply any) int64 {
		return int64(count) * int64(overhead+len(wire.Encode(request))+len(wire.Encode(reply)))
	}
	contact := wire.Contact{Address: netip.MustParseAddrPort("192.0.2.1:9000")}
	status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, Epoch: 1 << 31, Version: wire.Version{Size: 1 << 24, Time: 1 << 40}}
	checkpoint := commitment.Checkpoint{Unconfirmed: make([][8]byte, commitment.PendingConfirmations), Signatures: make([]commitment.Signature, signatureCount)}
	state := &wire.State{Delta: commitment.AppendHashes(checkpoint.Encode(), make([]ledger.Hash, 1))}
	ping, pong := &wire.Ping{Sender: &contact, Status: status}, &wire.Pong{Status: status, Advertised: wire.Address{AddrPort: contact.Address}}
	nodes := &wire.Nodes{Status: status, Contacts: slices.Repeat([]wire.Contact{contact}, bucketContactCount)}
	return sumBytes(t.probeCount, ping, pong),
		sumBytes(t.gossipCount, ping, pong) + sumBytes(t.stateCount, &wire.GetState{Version: status.Version}, state),
		sumBytes(t.bucketCount*bucketExchangeCount, &wire.FindNodes{Target: placement.MaxRadius}, nodes)
}

// observer is a node whose routing.Table is maintained step by step, for its size and traffic.
type observer struct {
	*mesh
	*traffic
	self  *node
	table *routing.Table
}

// selectObservers returns random nodes of the slice that are live from now until the outage.
func (m *mesh) selectObservers(counters *traffic) (observers []*observer) {
	candidates := slices.DeleteFunc(slices.Clone(m.members), func(n *node) bool { return !n.isLive(m.now) || !n.isLive(m.Duration-stepInterval) })
	for _, n := range sampleValues(m.random, candidates, observerCount) {
		observers = append(observers, &observer{mesh: m, traffic: counters, self: n, table: m.buildTable(n)})
	}
	return observers
}

func (o *observer) advanceTable() {
	now := convertTime(o.now)
	if o.now%time.Minute == 0 {
		partners := o.self.listPartners()
		o.table.SetPartners(func(contact wire.Contact) bool { return partners[contact.Position] })
		o.bucketCount += o.discoverPeers(o.self, o.table, func(n *node) bool { return n.isLive(o.now) }, func(n *node) {
			if o.table.NeedsProbe(n.Contact, nil, now) {
				o.probeCount += 2 // A ping from an unknown node is answered with a probe.
				o.probePeer(n.Contact)
			}
		})
	}
	o.stateCount++
	peers := o.table.SelectGossipPeers(now)
	// The leading peers come from an unseeded generator, so they are drawn again.
	partners := o.table.ListContacts(func(peer *routing.Peer) bool { return peer.IsPartner && peer.IsUsable(now) })
	randomCount := len(peers) - min(len(partners), partnerGossipCount)
	copy(peers, o.samplePeers(randomCount, func(peer *routing.Peer) bool { return peer.IsUsable(now) }))
	for _, contact := range peers {
		o.gossipCount += o.probePeer(contact)
	}
	o.probePeers(o.table.ListDueProbes(now))
}

func (o *observer) samplePeers(count int, matches func(*routing.Peer) bool) []wire.Contact {
	return sampleValues(o.random, o.table.ListContacts(matches), count)
}

// probePeers skips the peers that a nested sweep has probed in this step.
func (o *observer) probePeers(contacts []wire.Contact) {
	now := convertTime(o.now)
	for _, contact := range contacts {
		if peer, _ := o.table.GetPeer(contact); peer.LastSeen.Before(now) && peer.LastFailure.Before(now) {
			pingCount := o.probePeer(contact)
			o.probeCount += pingCount
		}
	}
}

// probePeer records the outcome of one probe, and returns the pings sent to contact.
func (o *observer) probePeer(contact wire.Contact) (pingCount int) {
	now := convertTime(o.now)
	if n := o.nodes.findNode(contact); n.isLive(o.now) {
		o.table.RecordAnswer(contact, n.getStatus(), now)
		return 1
	}
	if failed, _ := o.table.GetPeer(contact); o.table.RecordFailure(contact, now) {
		isStale := func(peer *routing.Peer) bool { return peer.DownSince.IsZero() && now.Sub(peer.LastSeen) > sweepMinAge }
		if failed.IsPartner {
			o.probePeers(o.table.ListContacts(func(peer *routing.Peer) bool { return peer.IsPartner && isStale(peer) }))
		}
		o.probePeers(o.samplePeers(sweepFanout, isStale))
	}
	return probeAttemptCount
}
