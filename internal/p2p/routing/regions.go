package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// Two peers whose round trips differ by up to regionTolerance may be in one region.
	regionTolerance = NearMargin / 4
	// One of contactsPerRegion is live in 97% of the cases while 30% of the nodes are down.
	contactsPerRegion = 3
	// A region with 5% of the nodes has 3% of a table with near buckets, and then two of the regionCandidateCount
	// closest peers of a target in 98% of the cases.
	regionCandidateCount = 192
)

// AddFarRegions appends up to maxCount peers to referral, at the far round trips that it lacks. A client can tell from
// its own round trip which of them may be near it. Likely holders of target are preferred, but even a near peer without
// the record saves the client two far round trips. slotBlock is nil unless it is the number of a block in a slot.
func (t *Table) AddFarRegions(
	referral []wire.Contact, target uint64, slotBlock *uint64, maxCount int, now time.Time,
) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var roundTrips []time.Duration
	for _, contact := range referral {
		if peer := t.findReferredPeer(contact); peer != nil {
			roundTrips = append(roundTrips, peer.minRoundTrip.value)
		}
	}
	maxLength := len(referral) + maxCount
	candidates := t.listFarCandidates(target, slotBlock, now)
	for count := range contactsPerRegion {
		for _, peer := range candidates {
			if len(referral) >= maxLength {
				return referral
			}
			isLacking := countSimilarRoundTrips(roundTrips, peer.minRoundTrip.value) <= count
			if isLacking && !slices.Contains(referral, peer.Contact) {
				referral = append(referral, peer.Contact)
				roundTrips = append(roundTrips, peer.minRoundTrip.value)
			}
		}
	}
	return referral
}

// listFarCandidates returns far holders of the slot in random order, and then the far peers closest to the target,
// which are its owners and the holders of its near copies.
func (t *Table) listFarCandidates(target uint64, slotBlock *uint64, now time.Time) (candidates []*Peer) {
	isFar := func(peer *Peer) bool {
		return t.nearLimit > 0 && peer.minRoundTrip.value > t.nearLimit && peer.isCounted(now)
	}
	if slotBlock != nil {
		slot := wire.GetBlockSlot(*slotBlock)
		for _, peer := range slices.Concat(t.getSlotPeers(slot), t.getSamples(slot, now)) {
			if isFar(peer) && peer.Status.SlotStart.Covers(*slotBlock) {
				candidates = append(candidates, peer)
			}
		}
		candidates = SampleSlice(candidates, regionCandidateCount)
	}
	walkedCount := 0
	for peer := range t.walkPrefix(target, 0) {
		if walkedCount++; walkedCount > regionCandidateCount {
			break
		}
		if isFar(peer) {
			candidates = append(candidates, peer)
		}
	}
	return candidates
}

func countSimilarRoundTrips(roundTrips []time.Duration, compared time.Duration) (count int) {
	for _, roundTrip := range roundTrips {
		if (roundTrip - compared).Abs() <= regionTolerance {
			count++
		}
	}
	return count
}
