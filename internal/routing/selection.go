package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// sampleCellBits divides a prefix into the cells that SamplePeers draws from.
const sampleCellBits = 4

// SharedRandom draws from the runtime's generator, and is safe for concurrent use.
var SharedRandom = rand.New(sharedSource{})

type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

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
// bitCount bits with position. It draws a cell of that prefix before it draws a
// peer, so a crowd is drawn in proportion to the ID space that it fills.
func (t *Table) SamplePeers(position uint64, bitCount, count int, now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.appendSample(nil, position, bitCount, count, SharedRandom, now)
}

// appendSample extends contacts, as SamplePeers does, to at most length distinct ones.
func (t *Table) appendSample(contacts []wire.Contact, position uint64, bitCount, length int, random *rand.Rand, now time.Time) []wire.Contact {
	const attemptsPerContact = 4
	prefixPeers := t.getPrefixPeers(position, bitCount)
	for attempt := 0; len(prefixPeers) > 0 && len(contacts) < length && attempt < attemptsPerContact*length; attempt++ {
		var peers []*Peer
		for cell, cellBits := position^random.Uint64()>>bitCount, sampleCellBits; len(peers) == 0; cellBits-- {
			peers = t.getPrefixPeers(cell, bitCount+cellBits)
		}
		if len(prefixPeers) <= 1<<sampleCellBits {
			peers = prefixPeers // Too few for a crowd, and cells would hide some of them.
		}
		if peer := peers[random.IntN(len(peers))]; peer.isCounted(now) && !slices.Contains(contacts, peer.Contact) {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}

// IsAmongClosest reports whether fewer than count usable peers whose radius
// covers target are closer to it than this node.
func (t *Table) IsAmongClosest(target uint64, count int, now time.Time) bool {
	closest := t.findMatching(target, count, func(peer *Peer) bool { return peer.IsUsable(now) && peer.Position^target <= peer.Status.Radius })
	return t.IsNeighbor(target) && (len(closest) < count || t.self^target < closest[count-1].Position^target)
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
