package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// FindHolders returns up to count usable peers to ask for the content at
// target, closest first. Inside the neighborhood it omits peers that hold
// nothing at that distance; outside it, any peer near target can refer further.
func (t *Table) FindHolders(target uint64, count int, now time.Time) []wire.Contact {
	return t.findMatching(target, count, func(peer *Peer) bool {
		return peer.IsUsable(now) && (peer.Position^target <= peer.Status.Reach || !t.isNeighbor(target))
	})
}

// FindClosest returns up to count usable peers, closest to target first.
func (t *Table) FindClosest(target uint64, count int, now time.Time) []wire.Contact {
	return t.findMatching(target, count, func(peer *Peer) bool { return peer.IsUsable(now) })
}

// findMatching returns up to count peers that match, closest to target first.
func (t *Table) findMatching(target uint64, count int, matches func(*Peer) bool) []wire.Contact {
	contacts := make([]wire.Contact, 0, count)
	for peer := range t.WalkClosest(target) {
		if len(contacts) == count {
			break
		}
		if matches(peer) {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}

// SamplePeers returns up to count random usable peers that share their first
// bitCount bits with position.
func (t *Table) SamplePeers(position uint64, bitCount, count int, now time.Time) []wire.Contact {
	const attemptsPerContact = 4
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	peers := t.getPrefixPeers(position, bitCount)
	var contacts []wire.Contact
	for attempt := 0; len(peers) > 0 && len(contacts) < count && attempt < attemptsPerContact*count; attempt++ {
		if peer := peers[rand.IntN(len(peers))]; peer.IsUsable(now) && !slices.Contains(contacts, peer.Contact) {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}

// CountDown returns how many of the count peers closest to target are down.
func (t *Table) CountDown(target uint64, count int) (downCount int) {
	for peer := range t.WalkClosest(target) {
		count--
		if count < 0 {
			break
		}
		if !peer.DownSince.IsZero() {
			downCount++
		}
	}
	return downCount
}
