package routing

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// sampleCellBits divides a prefix into the cells that SamplePeers draws from.
const sampleCellBits = 4

// SharedRandom draws from the runtime's generator, and is safe for concurrent use.
var SharedRandom = rand.New(sharedSource{})

type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

// FindHolders returns up to count usable peers to ask for the content at
// target, in the order of findMatching. Inside the neighborhood it omits peers that hold
// nothing at that distance; outside it, any peer near target can refer further.
func (t *Table) FindHolders(target uint64, count int, now time.Time) []wire.Contact {
	subnets := placement.SubnetCounter{Limits: t.limits}
	return t.findMatching(target, count, func(peer *Peer) bool {
		return peer.IsUsable(now) && (peer.Position^target <= peer.Status.Reach || !t.isNeighbor(target))
	}, func(peer *Peer) bool { return subnets.Admit(peer.getHost()) })
}

// FindClosest returns up to count usable peers, closest to target first. Surplus peers come last.
func (t *Table) FindClosest(target uint64, count int, now time.Time) []wire.Contact {
	return t.findMatching(target, count, func(peer *Peer) bool { return peer.IsUsable(now) }, func(peer *Peer) bool { return !peer.isSurplus })
}

// FindReferrals answers a FindNodes from requester. Only a neighbor, which must agree
// on the owners of records, learns the surplus peers, and a crawl, whose target is the node's own position.
func (t *Table) FindReferrals(requester netip.AddrPort, target uint64, count int, now time.Time) []wire.Contact {
	if target == t.self {
		return t.findMatching(target, count, func(peer *Peer) bool { return peer.IsUsable(now) },
			func(peer *Peer) bool { return !peer.isSurplus && t.isNeighbor(peer.Position) })
	}
	t.mutex.RLock()
	isNeighbor := slices.ContainsFunc(t.getPrefixPeers(t.self, t.depth), func(peer *Peer) bool { return peer.Address == requester })
	t.mutex.RUnlock()
	if isNeighbor {
		return t.FindClosest(target, count, now)
	}
	return t.findMatching(target, count, func(peer *Peer) bool { return peer.isCounted(now) }, nil)
}

// findMatching returns up to count peers that match, closest to target first. Those that a
// non-nil isPreferred rejects follow all others, so that one subnet displaces no other peer.
func (t *Table) findMatching(target uint64, count int, matches, isPreferred func(*Peer) bool) []wire.Contact {
	contacts := make([]wire.Contact, 0, count)
	var rejected []wire.Contact
	for peer := range t.WalkClosest(target) {
		if len(contacts) == count {
			break
		}
		if !matches(peer) {
			continue
		}
		if isPreferred == nil || isPreferred(peer) {
			contacts = append(contacts, peer.Contact)
		} else {
			rejected = append(rejected, peer.Contact)
		}
	}
	return append(contacts, rejected[:min(len(rejected), count-len(contacts))]...)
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

// IsAmongClosest reports whether fewer than count usable peers within the subnet limits,
// whose radius covers target, are closer to it than this node.
func (t *Table) IsAmongClosest(target uint64, count int, now time.Time) bool {
	subnets := placement.SubnetCounter{Limits: t.limits}
	closest := t.findMatching(target, count, func(peer *Peer) bool {
		return peer.IsUsable(now) && peer.Position^target <= peer.Status.Radius && subnets.Admit(peer.getHost())
	}, nil)
	return t.IsNeighbor(target) && (len(closest) < count || t.self^target < closest[count-1].Position^target)
}
