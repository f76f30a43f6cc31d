package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A checkpoint is announced to 5 peers. Those of random cells of the ID space carry it
// across the network, and collect the failure reports of far buckets. All replace the probes that are due next.
const (
	randomGossipCount  = 3
	PartnerGossipCount = 2
)

// SelectGossipPeers returns the peers to tell about a new checkpoint.
func (t *Table) SelectGossipPeers(now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var partners, others []wire.Contact
	for range PartnerGossipCount {
		if next := t.findNextDue(t.peers, now, func(peer *Peer) bool {
			return peer.IsPartner && !slices.Contains(partners, peer.Contact)
		}); next != nil {
			partners = append(partners, next.Contact)
		}
	}
	sample := t.appendSample(slices.Clone(partners), 0, 0, randomGossipCount+PartnerGossipCount, SharedRandom, now)
	for _, drawn := range sample[len(partners):] {
		// The draw selects only the cell, so a crowd still gets no more than its share of the ID space.
		if next := t.findLeastKnown(t.getPrefixPeers(drawn.Position, sampleCellBits), now, func(peer *Peer) bool {
			isTaken := slices.Contains(others, peer.Contact) || slices.Contains(sample, peer.Contact)
			return peer.Contact == drawn || !peer.IsPartner && !peer.isSurplus && !isTaken
		}); next != nil {
			drawn = next.Contact
		}
		others = append(others, drawn)
	}
	return append(others, partners...)
}

// findNextDue returns the usable one of peers that matches and whose probe is due first, or nil.
func (t *Table) findNextDue(peers []*Peer, now time.Time, matches func(*Peer) bool) (next *Peer) {
	var nextTime time.Time
	for _, peer := range peers {
		if !matches(peer) || !peer.IsUsable(now) {
			continue
		}
		if probeTime := t.getProbeTime(peer); next == nil || probeTime.Before(nextTime) {
			next = peer
			nextTime = probeTime
		}
	}
	return next
}

// ListNeighbors returns the live peers that must learn of a change in this node's radius or flags, closest first.
func (t *Table) ListNeighbors() []wire.Contact {
	return t.listNeighbors(func(*Peer) bool { return true })
}

// ListUninformedNeighbors is ListNeighbors without the peers that have exchanged a ping since informedTime.
func (t *Table) ListUninformedNeighbors(informedTime time.Time) []wire.Contact {
	return t.listNeighbors(func(peer *Peer) bool { return peer.getContactTime().Before(informedTime) })
}

func (t *Table) listNeighbors(matches func(*Peer) bool) (contacts []wire.Contact) {
	for peer := range t.WalkClosest(t.self) {
		if peer.DownSince.IsZero() && t.affectsPlacement(peer) && matches(peer) {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}
