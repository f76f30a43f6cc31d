package slots

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// roundInterval bounds how long a dead or withholding source delays a fill before it asks others.
	roundInterval = time.Second
	// A round that verifies under minRoundSize bytes, a tenth of a 20 Mbit/s uplink, asks watchCount further peers.
	minRoundSize = 250_000
	watchCount   = 6
	// nearWatchCount of them are near if possible, because each hop takes 3 round trips. The other connects the regions.
	nearWatchCount = 5
	// In each round, rootCount of the slot's nodes turn to the owners on average, if all are that slow.
	// The owners' load therefore does not depend on the size of the slot, however late the block is.
	rootCount = 2
	// Peers that offer the block and send nothing never turn to the owners, so the others do more often, by up to
	// maxRootFactor. That keeps rootCount while 7 in 8 withhold.
	maxRootFactor = 8
	// A fill fails after maxIdleRounds rounds without a segment, and after maxRounds in all.
	maxIdleRounds = 10
	maxRounds     = 60
)

// search decides where one fill looks for its block. It does no I/O, and is not safe for concurrent use.
type search struct {
	random *rand.Rand

	roundCount, idleRoundCount int
	verifiedSize               uint64
	hasAskedOwners             bool
	watchedCount               int
	// watched are the peers that have been asked, oldest first.
	watched []wire.Contact
}

// round is what a fill does for the next roundInterval.
type round struct {
	// watched get a wire.WatchSlot.
	watched                 []wire.Contact
	asksOwners, isAbandoned bool
}

// promoteNearPeers moves the first nearWatchCount near ones of peers to the front. roundTrips are theirs, in units of
// wire.RoundTripUnit.
func promoteNearPeers(peers []wire.Contact, roundTrips []byte) []wire.Contact {
	var near, others []wire.Contact
	for index, peer := range peers {
		excess := time.Duration(roundTrips[index]-slices.Min(roundTrips)) * wire.RoundTripUnit
		if len(near) < nearWatchCount && excess <= routing.NearMargin {
			near = append(near, peer)
		} else {
			others = append(others, peer)
		}
	}
	return append(near, others...)
}

// planRound takes the bytes that have verified and the offers that have arrived so far, a random sample of the slot's
// peers, and the slot's size.
func (s *search) planRound(verifiedSize uint64, offerCount int, peers []wire.Contact, memberCount int) (next round) {
	addedSize := verifiedSize - s.verifiedSize
	s.verifiedSize = verifiedSize
	s.roundCount++
	if s.idleRoundCount++; addedSize > 0 {
		s.idleRoundCount = 0
	}
	if s.idleRoundCount > maxIdleRounds || s.roundCount > maxRounds {
		return round{isAbandoned: true}
	}
	if addedSize >= minRoundSize {
		return round{}
	}
	rootFactor := 1.0
	if verifiedSize == 0 {
		rootFactor = min(float64(s.watchedCount+1)/float64(s.watchedCount-offerCount+1), maxRootFactor)
	}
	if !s.hasAskedOwners && s.random.Float64()*float64(memberCount) < rootCount*rootFactor {
		s.hasAskedOwners = true
		next.asksOwners = true
	}
	// Peers that were never asked go first. In a small slot, the others follow once their watch has ended.
	const pendingCount = watchCount * int(wire.MaxSlotWait/roundInterval-1)
	pending := s.watched[max(0, len(s.watched)-pendingCount):]
	for _, excluded := range [][]wire.Contact{s.watched, pending} {
		for _, peer := range peers {
			if len(next.watched) < watchCount && !slices.Contains(excluded, peer) && !slices.Contains(next.watched, peer) {
				next.watched = append(next.watched, peer)
			}
		}
	}
	s.watched = append(s.watched, next.watched...)
	s.watchedCount += len(next.watched)
	// Each round has watchCount elements.
	s.watched = append(s.watched, make([]wire.Contact, watchCount-len(next.watched))...)
	return next
}
