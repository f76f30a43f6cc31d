package routing

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// minOwnerCount is the number of live copies that repair keeps at all times.
	minOwnerCount = 12
	// The last 1/detourDivisor of a route is random peers, whose buckets are
	// independent of this node's. One bucket can fill with colluding nodes.
	detourDivisor = 5
	// A crowded core is sampled in distanceBandCount bands, which hold 3 honest
	// nodes each. Narrower ones would let a crowd take those that are empty.
	distanceBandCount = 8
)

// SelectReferral returns up to count peers to ask for the content at target,
// best first. Owners come in random order, near ones first, which spreads the clients and gives
// the closest IDs no advantage. Of a crowd of owners it returns up to maxCount.
func (t *Table) SelectReferral(target uint64, count, maxCount int, random *rand.Rand, now time.Time) ([]wire.Contact, wire.ReferralKind) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	owners, others := t.findOwners(target, count, now)
	random.Shuffle(len(owners), func(a, b int) { owners[a], owners[b] = owners[b], owners[a] })
	isCrowded := len(owners) > t.density.maxOwnerCount
	switch isNeighbor := t.isNeighbor(target); {
	case isNeighbor && isCrowded:
		t.sortCrowd(owners, target)
		return listContacts(append(owners, others...), max(count, maxCount)), wire.ReferralCrowd
	case isNeighbor:
		return listContacts(t.orderByRoundTrip(owners, others, target, now), count), wire.ReferralOwners
	}
	route := listContacts(t.orderByRoundTrip(owners, others, target, now), count-count/detourDivisor)
	if isCrowded {
		route = t.appendSample(nil, target, t.getBucketBits(target), len(route), random, now)
	}
	return t.appendSample(route, 0, 0, count, random, now), wire.ReferralRoute
}

// findOwners returns the usable peers that should hold target, and enough of the closest others to make count.
func (t *Table) findOwners(target uint64, count int, now time.Time) (owners, others []*Peer) {
	isNeighbor := t.isNeighbor(target)
	owners = make([]*Peer, 0, 2*count)
	others = make([]*Peer, 0, count)
	for peer := range t.walkPrefix(target, 0) {
		distance, lacksOwners := peer.Position^target, isNeighbor && len(owners) < minOwnerCount
		switch {
		case distance > t.density.coreLimit && !lacksOwners && len(owners)+len(others) >= count:
			return owners, others
		case !peer.IsUsable(now) || isNeighbor && distance > peer.Status.Reach:
		case lacksOwners || distance <= min(peer.Status.CoreRadius, t.density.coreLimit):
			owners = append(owners, peer)
		case len(others) < count:
			others = append(others, peer)
		}
	}
	return owners, others
}

// sortCrowd moves the owners that are most likely honest to the front: first
// those that share their subnet with no other neighbor, and among equals one
// from each distance band in turn.
func (t *Table) sortCrowd(owners []*Peer, target uint64) {
	subnetSizes, subnets := make(map[netip.Prefix]int), placement.SubnetCounter{Limits: t.limits}
	for _, peer := range t.getPrefixPeers(t.self, t.depth) {
		if host := peer.Address.Addr(); subnets.IsLimited(host) {
			subnetSizes[wire.GetSubnetPrefix(host)]++
		}
	}
	type rankedOwner struct {
		peer             *Peer
		subnetSize, turn int
	}
	var bandSizes [distanceBandCount]int
	ranked := make([]rankedOwner, len(owners))
	for index, peer := range owners {
		band := min((peer.Position^target)/(t.density.coreLimit/distanceBandCount+1), distanceBandCount-1)
		ranked[index] = rankedOwner{peer, subnetSizes[wire.GetSubnetPrefix(peer.Address.Addr())], bandSizes[band]}
		bandSizes[band]++
	}
	slices.SortStableFunc(ranked, func(a, b rankedOwner) int { return cmp.Or(a.subnetSize-b.subnetSize, a.turn-b.turn) })
	for index, owner := range ranked {
		owners[index] = owner.peer
	}
}

func listContacts(peers []*Peer, maxCount int) []wire.Contact {
	contacts := make([]wire.Contact, min(len(peers), maxCount))
	for index := range contacts {
		contacts[index] = peers[index].Contact
	}
	return contacts
}
