package routing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// NearMargin is the spread of round trips within a region.
	NearMargin = 40 * time.Millisecond
	// A referral starts with up to nearReferralCount near peers, which is one wave of a client's lookup.
	nearReferralCount = 4
)

// orderByRoundTrip returns the peers of a referral to target, best first. A client follows its nearest referrer, so near
// holders come first, or else near nodes that know some. The others take turns by round trip, which lets a far client find some that are near it.
func (t *Table) orderByRoundTrip(owners, others []*Peer, target uint64, now time.Time) []*Peer {
	isFar := func(peer *Peer) bool { return !t.isNear(peer) }
	if t.nearLimit == 0 || len(owners) >= nearReferralCount && !slices.ContainsFunc(owners, isFar) {
		return append(owners, others...)
	}
	holders, nearRoutes := t.findNearHolders(owners, target, now)
	// A node with a slow uplink keeps no slot, and is then the last choice.
	slices.SortStableFunc(holders, func(a, b *Peer) int {
		return cmp.Compare(min(b.Status.SlotStart, 1), min(a.Status.SlotStart, 1))
	})
	ordered := make([]*Peer, 0, nearReferralCount)
	remaining := make([]*Peer, 0, len(holders))
	for _, holder := range holders {
		if t.isNear(holder) && len(ordered) < nearReferralCount {
			ordered = append(ordered, holder)
		} else {
			remaining = append(remaining, holder)
		}
	}
	interleaveBands(remaining)
	ordered = slices.Concat(ordered, nearRoutes[:min(len(nearRoutes), nearReferralCount-len(ordered))], remaining)
	return append(ordered, slices.DeleteFunc(others, func(other *Peer) bool { return slices.Contains(ordered, other) })...)
}

func (t *Table) isNear(peer *Peer) bool {
	return peer.minRoundTrip.sampleCount > 0 && peer.minRoundTrip.value <= t.nearLimit
}

// findNearHolders returns owners followed by up to as many peers that may have a near copy of target.
// Outside the neighborhood, it also returns other near peers of the bucket. Both are closest first,
// unless the bucket has samples, which take turns with its peers.
func (t *Table) findNearHolders(owners []*Peer, target uint64, now time.Time) (holders, nearRoutes []*Peer) {
	isNeighbor := t.isNeighbor(target)
	bucket, _ := t.getBucket(target)
	// Few peers of a neighborhood qualify, so selecting them before sorting is cheaper than a walk.
	candidates := make([]*Peer, 0, len(owners))
	for _, peer := range bucket {
		isSuitable := peer.MayHaveNearCopy(target) || !isNeighbor && t.isNear(peer)
		if isSuitable && !slices.Contains(owners, peer) && peer.IsUsable(now) {
			candidates = append(candidates, peer)
		}
	}
	slices.SortFunc(candidates, func(a, b *Peer) int { return cmp.Compare(a.Position^target, b.Position^target) })
	if samples := t.listBucketSamples(target, now); len(samples) > 0 && !isNeighbor {
		candidates = append(candidates, samples...)
		SampleSlice(candidates, len(candidates))
	}
	holders = owners
	for _, peer := range candidates {
		switch {
		case peer.MayHaveNearCopy(target) && len(holders) < 2*len(owners):
			holders = append(holders, peer)
		case len(nearRoutes) < nearReferralCount-1 && !isNeighbor && t.isNear(peer):
			nearRoutes = append(nearRoutes, peer)
		}
	}
	return holders, nearRoutes
}

// interleaveBands reorders peers so that the bands of their round trips take turns.
func interleaveBands(peers []*Peer) {
	type rankedPeer struct {
		peer *Peer
		band time.Duration
		turn int
	}
	ranked := make([]rankedPeer, 0, len(peers))
	for _, peer := range peers {
		added := rankedPeer{peer: peer, band: peer.minRoundTrip.value / (NearMargin / 2)}
		for _, earlier := range ranked {
			if earlier.band == added.band {
				added.turn++
			}
		}
		ranked = append(ranked, added)
	}
	slices.SortStableFunc(ranked, func(a, b rankedPeer) int { return a.turn - b.turn })
	for index := range ranked {
		peers[index] = ranked[index].peer
	}
}

// EncodeRoundTrips returns the wire.GetReply.RoundTrips of contacts. An unknown one has the highest value.
func (t *Table) EncodeRoundTrips(contacts []wire.Contact) (encoded []byte) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	encoded = slices.Grow(encoded, len(contacts))
	for _, contact := range contacts {
		var roundTrip time.Duration
		if peer := t.findReferredPeer(contact); peer != nil {
			roundTrip = peer.minRoundTrip.value
		}
		encoded = append(encoded, byte(min(cmp.Or(roundTrip, time.Hour)/wire.RoundTripUnit, math.MaxUint8)))
	}
	return encoded
}
