package routing

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// Each rise of the depth turns 128 or more neighbors into far peers, which exceed the capacities of their buckets.
// See journal/routing-table.md.

// Below minStableNeighborCount, churn can lower the depth again, so the former half of the neighborhood stays.
const minStableNeighborCount = MinNeighborhoodSize * 5 / 4

// pruneBuckets removes the usable peers beyond the capacity of each narrow bucket, except partners.
func (t *Table) pruneBuckets(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keptDepth := t.depth
	if len(t.getPrefixPeers(t.self, t.depth)) < minStableNeighborCount {
		keptDepth--
	}
	var excess []wire.Contact
	for index := 0; index < len(t.peers); {
		position := t.positions[index]
		bucket, capacity := t.getBucket(position)
		index += len(bucket)
		isFar := placement.CountCommonBits(t.self, position) < keptDepth
		if isFar && capacity <= maxNarrowCapacity && len(bucket) > capacity {
			excess = append(excess, t.selectExcess(bucket, capacity, now)...)
		}
	}
	for _, contact := range excess {
		peer := t.findPeer(contact)
		t.noteChange(peer)
		t.removePeer(peer)
	}
}

// selectExcess returns the peers of bucket that a joining node would not select: it prefers those
// with its own suffix, within the subnet limits, and near ones for half of capacity.
func (t *Table) selectExcess(bucket []*Peer, capacity int, now time.Time) (excess []wire.Contact) {
	var candidates []wire.Contact
	nearContacts := make(roundTripErrors)
	for _, peer := range bucket {
		if !peer.IsUsable(now) || peer.IsPartner {
			continue
		}
		candidates = append(candidates, peer.Contact)
		if t.isNear(peer) {
			nearContacts[peer.Contact] = 0
		}
	}
	if len(candidates) <= capacity {
		return nil
	}
	SortByDistance(candidates, t.self)
	subnets := placement.SubnetCounter{Limits: t.limits}
	for _, contact := range nearContacts.orderCandidates(candidates, capacity/nearShareDivisor) {
		if capacity > 0 && subnets.Admit(contact.Address.Addr()) {
			capacity--
		} else {
			excess = append(excess, contact)
		}
	}
	return excess
}
