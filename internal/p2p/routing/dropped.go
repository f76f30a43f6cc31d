package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxDroppedCount covers a neighborhood and the far contacts.
const maxDroppedCount = 2*MinNeighborhoodSize + farContactBudget

// dropPeer removes a peer that has been down for long, and remembers its contact.
func (t *Table) dropPeer(peer *Peer) {
	t.removePeer(peer)
	if !slices.Contains(t.dropped, peer.Contact) {
		t.dropped = append(t.dropped[max(len(t.dropped)+1-maxDroppedCount, 0):], peer.Contact)
	}
}

// listDropped returns the dropped peers that have not returned, and that the table has room for.
func (t *Table) listDropped(now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(t.dropped), func(contact wire.Contact) bool { return t.findPeer(contact) != nil || !t.hasRoom(contact, now) })
}

// ProbeDropped probes one dropped peer and, if that answers, all of them.
// The sides of a long partition have no other contact with each other until a discovery.
func (p *Prober) ProbeDropped() {
	if dropped := SampleSlice(p.table.listDropped(time.Now()), maxDroppedCount); len(dropped) > 0 && p.Probe(dropped[0]) {
		p.scheduleCandidates(dropped)
	}
}
