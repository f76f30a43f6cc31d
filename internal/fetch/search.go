package fetch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// The number of peers asked at once, by wave; the last entry repeats. With 30%
// of nodes down, 5 requests all fail 0.24% of the time and 4 fail 0.81%. A
// fetch takes at most 3 waves unless something is wrong, so later waves widen.
var waveWidths = map[wire.Purpose][]int{
	wire.PurposeInteractive: {5, 4, 4, 6, 12, 24},
	wire.PurposeBulk:        {1, 1, 2, 4, 8, 16},
	wire.PurposeCache:       {3, 3, 4},
}

const (
	// maxCandidates bounds what lying referrers can make a search remember.
	maxCandidates = 2048
	// Silence can mean overload, which more requests would deepen. After a wave
	// that nobody answered, the next is at most maxSilentWidth wide and is given
	// half as long again, up to maxWaveDelay.
	maxSilentWidth = 8
	maxWaveDelay   = 2 * time.Second
	// busyRetryWaves waves take about as long as a saturated holder needs to empty its queue.
	busyRetryWaves = 4
	// While holders are busy, each wave pauses busyDelayStep longer, up to maxBusySteps times.
	busyDelayStep = 50 * time.Millisecond
	maxBusySteps  = 8
)

// candidate is a peer that a search knows of.
type candidate struct {
	contact wire.Contact
	// wave is the 1-based wave of the current round that asked the peer, or 0.
	wave         int
	isPending    bool
	isAbsent     bool // It said that it would hold the piece and does not.
	mentionCount int
}

// search decides whom to ask and when. It does no I/O.
//
// Every referrer's list is a separate path, and paths take turns, so that a
// liar who invents contacts next to the target cannot crowd out honest lists.
type search struct {
	maxBusySteps int
	widths       []int
	candidates   map[wire.Contact]*candidate
	paths        [][]*candidate // Oldest first; each is best first.
	waveCount    int
	nextWaveTime time.Time
	// isFollowingReferral gives the next wave to the newest path alone.
	isFollowingReferral bool
	// referralWave is the latest wave that followed a referral.
	referralWave int
	// silentDelay is the time given to the latest wave, or 0 if a peer has answered since.
	silentDelay time.Duration
	// busyWave is the first wave in which a holder was busy, or 0.
	busyWave int
	// holders are the peers that have said, since the last retry, that they hold the piece.
	holders []*candidate
}

func newSearch(purpose wire.Purpose) *search {
	created := &search{widths: waveWidths[purpose], maxBusySteps: maxBusySteps, candidates: make(map[wire.Contact]*candidate)}
	if purpose == wire.PurposeCache {
		created.maxBusySteps = 2 // Fills are few, and they are what ends the overload.
	}
	return created
}

// addPath adds contacts, best first, to be asked in later waves.
func (s *search) addPath(contacts []wire.Contact) []*candidate {
	path := make([]*candidate, 0, len(contacts))
	for _, contact := range contacts {
		known := s.candidates[contact]
		if known == nil {
			if len(s.candidates) >= maxCandidates {
				continue
			}
			known = &candidate{contact: contact}
			s.candidates[contact] = known
		}
		if !slices.Contains(path, known) {
			known.mentionCount++
			path = append(path, known)
		}
	}
	s.paths = append(s.paths, path)
	return path
}

// markAnswered notes that a peer has answered.
func (s *search) markAnswered(peer *candidate) {
	peer.isPending, s.silentDelay = false, 0
}

// markBusy notes that a holder is saturated.
func (s *search) markBusy() {
	s.busyWave = cmp.Or(s.busyWave, s.waveCount)
}

// markHolder notes that a peer holds the piece.
func (s *search) markHolder(peer *candidate) {
	s.holders = append(s.holders, peer)
}

// retryHolders makes the known holders the next peers to ask. Redirects keep
// adding candidates, so the round may not end before the overload does.
func (s *search) retryHolders() {
	for _, known := range s.holders {
		known.wave = 0
	}
	s.paths, s.holders, s.isFollowingReferral = append(s.paths, s.holders), nil, true
}

// computeBusyDelay returns the pause before the next wave. The first redirect is followed at once.
func (s *search) computeBusyDelay() time.Duration {
	return time.Duration(min(s.waveCount-s.busyWave, s.maxBusySteps)) * busyDelayStep
}

// addReferral adds the contacts that referrer returned. The first referral of
// a wave brings the next wave forward. A later one that shares no asked peer
// with the others is a disjoint path, and its best peer is returned to be asked now.
func (s *search) addReferral(referrer *candidate, contacts []wire.Contact, now time.Time, gatherDelay time.Duration) []*candidate {
	path := s.addPath(contacts)
	hasPending := slices.ContainsFunc(path, func(c *candidate) bool { return c.isPending })
	if referrer.wave < s.referralWave {
		if hasPending || len(path) == 0 || path[0].wave != 0 {
			return nil
		}
		return s.takeFromPath(len(s.paths)-1, nil)
	}
	// A listed peer that was asked in the same wave is probably about to answer.
	if hasPending {
		now = now.Add(gatherDelay)
	}
	// Saturated holders need time for other nodes to cache the piece, not more requests.
	if s.busyWave > 0 {
		now = now.Add(s.computeBusyDelay())
	}
	if s.hasUnasked() && now.Before(s.nextWaveTime) {
		s.nextWaveTime, s.isFollowingReferral = now, true
	}
	return nil
}

func (s *search) hasUnasked() bool {
	return slices.ContainsFunc(s.paths, func(path []*candidate) bool {
		return slices.ContainsFunc(path, func(c *candidate) bool { return c.wave == 0 })
	})
}

// takeWave returns the peers to ask now. An empty result ends the round.
func (s *search) takeWave(now time.Time, hedgeDelay time.Duration) []*candidate {
	width := s.widths[min(s.waveCount, len(s.widths)-1)]
	s.waveCount++
	if s.isFollowingReferral {
		s.referralWave = s.waveCount
	}
	if s.busyWave > 0 {
		width = min(width, s.widths[1])
		hedgeDelay += s.computeBusyDelay()
		if (s.waveCount-s.busyWave)%busyRetryWaves == 0 {
			s.retryHolders()
		}
	}
	if s.silentDelay > 0 {
		width = min(width, maxSilentWidth)
	}
	s.silentDelay = max(hedgeDelay, min(s.silentDelay*3/2, maxWaveDelay))
	var wave []*candidate
	for index := 0; s.isFollowingReferral && index < min(width, s.widths[1]); index++ {
		wave = s.takeFromPath(len(s.paths)-1, wave)
	}
	for previousLength := -1; len(wave) > previousLength; {
		previousLength = len(wave)
		for index := len(s.paths) - 1; index >= 0 && len(wave) < width; index-- {
			wave = s.takeFromPath(index, wave)
		}
	}
	s.nextWaveTime, s.isFollowingReferral = now.Add(s.silentDelay), false
	return wave
}

// takeFromPath appends the best unasked peer of a path to wave, if there is one.
func (s *search) takeFromPath(index int, wave []*candidate) []*candidate {
	for _, next := range s.paths[index] {
		if next.wave == 0 {
			next.wave, next.isPending = s.waveCount, true
			return append(wave, next)
		}
	}
	return wave
}

// isAbsentAtOwners reports whether most of the ownerCount closest peers to
// target said that they would hold the piece and do not. Peers that only one
// list names may be invented, and are ignored.
func (s *search) isAbsentAtOwners(target uint64, ownerCount, minAbsentCount int) bool {
	owners := slices.DeleteFunc(slices.Collect(maps.Values(s.candidates)), func(c *candidate) bool { return c.mentionCount < 2 })
	slices.SortFunc(owners, func(a, b *candidate) int { return cmp.Compare(a.contact.Position^target, b.contact.Position^target) })
	owners = owners[:min(len(owners), ownerCount)]
	absentCount := 0
	for _, owner := range owners {
		if owner.isAbsent {
			absentCount++
		}
	}
	return absentCount >= minAbsentCount && 2*absentCount > len(owners)
}
