package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/routing"
)

// A peer is established once it has been known for half as long as the median
// neighbor, or for maxEstablishmentTime.
const maxEstablishmentTime = 24 * time.Hour

// computeEstablishmentTime returns the latest first answer of an established peer.
func computeEstablishmentTime(neighbors []routing.Peer, now time.Time) time.Time {
	var ages []time.Duration
	for _, peer := range neighbors {
		if peer.IsUsable(now) {
			ages = append(ages, now.Sub(peer.FirstSeen))
		}
	}
	if len(ages) == 0 {
		return time.Time{}
	}
	slices.Sort(ages)
	return now.Add(-min(ages[len(ages)/2]/2, maxEstablishmentTime))
}

type answerTimes struct{ firstSeen, lastSeen time.Time }

// remoteHistory has the first and the latest answer of each peer of a remote
// region, by public key. It outlives the regions' tables.
type remoteHistory map[[32]byte]answerTimes

// recordAnswers notes the peers of an exploration, and forgets those that two
// consecutive remote plans have missed. The node's own table may know a peer for longer.
func (h remoteHistory) recordAnswers(peers []routing.Peer, own *routing.Table, now time.Time) {
	maps.DeleteFunc(h, func(_ [32]byte, times answerTimes) bool {
		return now.Sub(times.lastSeen) > 2*remotePlanInterval
	})
	for _, peer := range peers {
		times, isKnown := h[peer.PublicKey]
		if !isKnown {
			times.firstSeen = now
		}
		if listed, isListed := own.GetPeer(peer.Contact); isListed && listed.FirstSeen.Before(times.firstSeen) {
			times.firstSeen = listed.FirstSeen
		}
		times.lastSeen = now
		h[peer.PublicKey] = times
	}
}
