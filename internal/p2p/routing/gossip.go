package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A checkpoint is announced to 5 peers. The random ones carry it across the
// network, and the partners double as the liveness probes that are due next.
const (
	randomGossipCount  = 3
	PartnerGossipCount = 2
)

// SelectGossipPeers returns the peers to tell about a new checkpoint.
func (t *Table) SelectGossipPeers(now time.Time) []wire.Contact {
	var partners []Peer
	for peer := range t.All() {
		if peer.IsPartner && peer.IsUsable(now) {
			partners = append(partners, *peer)
		}
	}
	slices.SortFunc(partners, func(a, b Peer) int { return a.LastSeen.Compare(b.LastSeen) })
	partners = partners[:min(len(partners), PartnerGossipCount)]
	contacts := t.SamplePeers(0, 0, randomGossipCount+PartnerGossipCount-len(partners), now)
	for _, partner := range partners {
		contacts = append(contacts, partner.Contact)
	}
	return contacts
}

// ListNeighbors returns the live peers that must learn of a change in this node's radius or flags, closest first.
func (t *Table) ListNeighbors() (contacts []wire.Contact) {
	for peer := range t.WalkClosest(t.self) {
		if peer.DownSince.IsZero() && t.affectsPlacement(peer) {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}
