package slots

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// roundInterval bounds how long a dead or withholding source delays a fill before it asks others.
	roundInterval = time.Second
	// A round that verifies under minRoundSize bytes, a tenth of a 20 Mbit/s uplink, asks watchCount further peers.
	minRoundSize = 250_000
	watchCount   = 2
	// In each round, rootCount of the slot's nodes turn to the owners on average, if all are that slow.
	// The owners' load therefore does not depend on the size of the slot, however late the block is.
	rootCount = 2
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
	// watched are the peers that have been asked, oldest first.
	watched []wire.Contact
}

// round is what a fill does for the next roundInterval.
type round struct {
	// watched get a wire.WatchSlot.
	watched                 []wire.Contact
	asksOwners, isAbandoned bool
}

// planRound takes the bytes that have verified so far, a random sample of the slot's peers, and the slot's size.
func (s *search) planRound(verifiedSize uint64, peers []wire.Contact, memberCount int) (next round) {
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
	if !s.hasAskedOwners && s.random.IntN(max(memberCount, 1)) < rootCount {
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
	// Each round has watchCount elements.
	s.watched = append(s.watched, make([]wire.Contact, watchCount-len(next.watched))...)
	return next
}
