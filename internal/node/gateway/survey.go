package gateway

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// listedPeerCount leaves a browser spare candidates for its few sessions.
	listedPeerCount = 12
	// sampledPeerCount peers include that many with a slot when a quarter have a slow uplink.
	sampledPeerCount = 16
	// candidateCount peers include several of a region with 5% of the nodes.
	candidateCount = 96
	// The round trips to the nodes of one region lie within about distanceBandWidth.
	distanceBandWidth = 20 * time.Millisecond
	// If under 1/minKeeperShare of the peers keep a slot, the mesh is small or mostly slow, and all must carry sessions.
	minKeeperShare = 3
	// peerListLifetime is short because Chrome penalizes each handshake with a dead node.
	peerListLifetime = 5 * time.Second
	// maxPeerListUses spreads the sessions of a crowd of new pages over many nodes.
	maxPeerListUses = 2 * listedPeerCount
	// answerTimeout admits one round trip across the world.
	answerTimeout = 500 * time.Millisecond
	// surveyedNodeCount covers the owners of a record and the former owners beyond them.
	surveyedNodeCount = 48
	// lookupAnswerCount of the closest nodes must answer a lookup. Each knows its whole neighborhood.
	lookupAnswerCount = 3
	// surveyStepTimeout bounds the lookup and the inventory requests, and admits a retransmission.
	surveyStepTimeout = 2 * time.Second
)

// Peer is a node that accepts WebTransport sessions.
type Peer struct {
	NodeID            content.ID     `json:"node_id"`
	PublicKey         ledger.Hash    `json:"public_key"`
	Address           netip.AddrPort `json:"address"`
	CertificateHashes []ledger.Hash  `json:"certificate_hashes"`
	// RoundTripMilliseconds is measured by the node that lists the peer.
	RoundTripMilliseconds int64 `json:"round_trip_ms"`

	keepsSlot bool
}

// Copy is a node's unproven statement about holding a record.
type Copy struct {
	NodeID  content.ID     `json:"node_id"`
	Address netip.AddrPort `json:"address"`
	// State is "held", "absent" or "unreachable".
	State string `json:"state"`
}

// Survey implements the methods of Backend that query other nodes. Set the
// exported fields first; after that it is safe for concurrent use.
type Survey struct {
	Endpoint *transport.Endpoint
	Table    *routing.Table

	mutex      sync.Mutex
	peers      []Peer
	surveyTime time.Time
	useCount   int
	// renewed is closed when the running survey of peers ends. It is nil if none runs.
	renewed chan struct{}
}

// ListPeers returns random peers that have answered a ping within peerListLifetime.
// Under steady demand it renews the list in the background, and does not block.
func (s *Survey) ListPeers(ctx context.Context) []Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	age := time.Since(s.surveyTime)
	if s.useCount++; s.renewed == nil && (age > peerListLifetime/2 || s.useCount > maxPeerListUses) {
		s.renewed = make(chan struct{})
		go s.renewPeers(context.WithoutCancel(ctx)) // Other requests share the result.
	}
	if renewed := s.renewed; age > peerListLifetime {
		s.mutex.Unlock()
		<-renewed
		s.mutex.Lock()
	}
	return s.peers
}

func (s *Survey) renewPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var candidates []routing.Peer
	for _, contact := range s.Table.SamplePeers(0, 0, candidateCount, time.Now()) {
		if peer, isKnown := s.Table.GetPeer(contact); isKnown {
			candidates = append(candidates, peer)
		}
	}
	sample := spreadByDistance(candidates, (*routing.Peer).GetMinRoundTrip)
	peers := queryContacts(sample, func(contact wire.Contact) Peer { return s.pingPeer(ctx, contact) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers = selectGateways(slices.DeleteFunc(peers, func(peer Peer) bool { return peer.CertificateHashes == nil }))
	close(s.renewed)
	s.surveyTime, s.useCount, s.renewed = time.Now(), 0, nil
}

// spreadByDistance returns sampledPeerCount of candidates, which are in random order. Every second one is from the
// distance that the result has least of, so that a page in a small region finds a near node. The others ignore
// distances, because a peer can choose its own by answering late.
func spreadByDistance(
	candidates []routing.Peer, getRoundTrip func(*routing.Peer) time.Duration,
) (sample []wire.Contact) {
	bandSizes := make(map[time.Duration]int)
	getBand := func(index int) time.Duration { return getRoundTrip(&candidates[index]) / distanceBandWidth }
	for len(sample) < sampledPeerCount && len(candidates) > 0 {
		selected := 0
		for index := range candidates {
			if len(sample)%2 == 1 && bandSizes[getBand(index)] < bandSizes[getBand(selected)] {
				selected = index
			}
		}
		bandSizes[getBand(selected)]++
		sample = append(sample, candidates[selected].Contact)
		candidates = slices.Delete(candidates, selected, selected+1)
	}
	return sample
}

// pingPeer returns a Peer without certificates if contact does not answer.
func (s *Survey) pingPeer(ctx context.Context, contact wire.Contact) Peer {
	startTime := time.Now()
	peer := Peer{NodeID: contact.ID(), PublicKey: contact.PublicKey, Address: contact.Address}
	var pong wire.Pong
	if s.Endpoint.Exchange(ctx, contact, new(wire.Ping), &pong) != nil || len(pong.CertificateHashes) == 0 {
		return peer
	}
	peer.RoundTripMilliseconds = time.Since(startTime).Milliseconds()
	peer.keepsSlot = pong.Status.SlotStart != 0
	for _, hash := range pong.CertificateHashes[:min(2, len(pong.CertificateHashes))] {
		peer.CertificateHashes = append(peer.CertificateHashes, hash)
	}
	return peer
}

// selectGateways prefers the peers that keep a slot, because they have a fast uplink and monthly upload to spare.
// A page receives a whole piece through one uplink, which at 5 Mbit/s takes 2 s for 1.1 MB.
func selectGateways(peers []Peer) []Peer {
	keepers := slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return !peer.keepsSlot })
	if len(keepers)*minKeeperShare >= len(peers) {
		peers = keepers
	}
	return peers[:min(len(peers), listedPeerCount)]
}

// ListCopies asks the nodes closest to id whether they hold it, closest first.
func (s *Survey) ListCopies(ctx context.Context, id content.ID) []Copy {
	lookupContext, cancelLookup := context.WithTimeout(ctx, surveyStepTimeout)
	defer cancelLookup()
	contacts := routing.LookUpNodes(lookupContext, s.Endpoint, s.Table.FindClosest(id.Position(), surveyedNodeCount, time.Now()),
		&wire.FindNodes{Target: id.Position(), Count: surveyedNodeCount}, lookupAnswerCount)
	ctx, cancel := context.WithTimeout(ctx, surveyStepTimeout)
	defer cancel()
	return queryContacts(contacts[:min(len(contacts), surveyedNodeCount)], func(contact wire.Contact) Copy {
		var reply wire.InventoryReply
		state := "absent"
		if s.Endpoint.Exchange(ctx, contact, &wire.Inventory{Positions: []uint64{id.Position()}}, &reply) != nil {
			state = "unreachable"
		} else if slices.Contains(reply.IsHeld, true) {
			state = "held"
		}
		return Copy{contact.ID(), contact.Address, state}
	})
}

// queryContacts calls query for all contacts concurrently, and returns the results in order.
func queryContacts[T any](contacts []wire.Contact, query func(wire.Contact) T) []T {
	results := make([]T, len(contacts))
	var queries sync.WaitGroup
	for index, contact := range contacts {
		queries.Go(func() { results[index] = query(contact) })
	}
	queries.Wait()
	return results
}
