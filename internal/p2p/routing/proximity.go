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
	// A referral starts with up to nearReferralCount near peers.
	nearReferralCount = 3
)

// orderByRoundTrip returns the peers of a referral to target, best first. A client follows its nearest referrer, so near
// holders come first, or else near nodes that know some. The others take turns by round trip, which lets a far client find some that are near it.
func (t *Table) orderByRoundTrip(owners, others []*Peer, target uint64, now time.Time) []*Peer {
	isNear := func(peer *Peer) bool {
		return peer.minRoundTrip.sampleCount > 0 && peer.minRoundTrip.value <= t.nearLimit
	}
	if t.nearLimit == 0 || len(owners) >= nearReferralCount && !slices.ContainsFunc(owners, func(owner *Peer) bool { return !isNear(owner) }) {
		return append(owners, others...)
	}
	holders, nearRoutes := owners, []*Peer(nil)
	bucket, _ := t.getBucket(target)
	for peer := range walkClosest(bucket, target) {
		switch {
		case !peer.IsUsable(now):
		case peer.MayHaveNearCopy(target) && len(holders) < 2*len(owners) && !slices.Contains(owners, peer):
			holders = append(holders, peer)
		case len(nearRoutes) < nearReferralCount-1 && isNear(peer) && !t.isNeighbor(target) && !slices.Contains(owners, peer):
			nearRoutes = append(nearRoutes, peer)
		}
	}
	var ordered, remaining []*Peer
	turns, bandSizes := make(map[*Peer]int), make(map[time.Duration]int)
	for _, holder := range holders {
		if band := holder.minRoundTrip.value / (NearMargin / 2); isNear(holder) && len(ordered) < nearReferralCount {
			ordered = append(ordered, holder)
		} else {
			remaining, turns[holder] = append(remaining, holder), bandSizes[band]
			bandSizes[band]++
		}
	}
	slices.SortStableFunc(remaining, func(a, b *Peer) int { return turns[a] - turns[b] })
	ordered = slices.Concat(ordered, nearRoutes[:min(len(nearRoutes), nearReferralCount-len(ordered))], remaining)
	return append(ordered, slices.DeleteFunc(others, func(other *Peer) bool { return slices.Contains(ordered, other) })...)
}

// EncodeRoundTrips returns the wire.GetReply.RoundTrips of contacts. An unknown one has the highest value.
func (t *Table) EncodeRoundTrips(contacts []wire.Contact) (encoded []byte) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, contact := range contacts {
		var roundTrip time.Duration
		if peer := t.findPeer(contact); peer != nil {
			roundTrip = peer.minRoundTrip.value
		}
		encoded = append(encoded, byte(min(cmp.Or(roundTrip, time.Hour)/wire.RoundTripUnit, math.MaxUint8)))
	}
	return encoded
}
