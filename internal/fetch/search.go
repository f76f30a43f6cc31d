package fetch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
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

// A header needs no transfer, so even after a silent wave it arrives about as soon as a body.
var headerWaveWidths = []int{4, 3, 4, 6, 12, 24}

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
	// Cache fills pause less: they are few, and they are what ends the overload.
	maxFillBusySteps = 2
)

// Candidate is a peer that a search knows of.
type Candidate struct {
	Contact wire.Contact
	// Wave is the 1-based wave of the current round that asked the peer, or 0.
	Wave      int
	IsPending bool
	// denial is the checkpoint with which it said that it would hold the piece and does not, or nil.
	denial       *commitment.Checkpoint
	mentionCount int
}

// Search decides whom to ask and when. It does no I/O.
//
// Every referrer's list is a separate path, and paths take turns, so that a
// liar who invents contacts next to the target cannot crowd out honest lists.
type Search struct {
	maxBusySteps int
	widths       []int
	Candidates   map[wire.Contact]*Candidate
	Paths        [][]*Candidate // Oldest first; each is best first.
	waveCount    int
	NextWaveTime time.Time
	// isFollowingReferral gives the next wave to the newest path alone.
	isFollowingReferral bool
	// referralWave is the latest wave that followed a referral.
	referralWave int
	// silentDelay is the time given to the latest wave, or 0 if a peer has answered since.
	silentDelay time.Duration
	// busyWave is the first wave in which a holder was busy, or 0.
	busyWave int
	// holders are the peers that have said, since the last retry, that they hold the piece.
	holders []*Candidate
}

// NewSearch returns a search without candidates.
func NewSearch(purpose wire.Purpose, kind content.Kind) *Search {
	created := &Search{widths: waveWidths[purpose], maxBusySteps: maxBusySteps, Candidates: make(map[wire.Contact]*Candidate)}
	if purpose == wire.PurposeCache {
		created.maxBusySteps = maxFillBusySteps
	}
	if purpose == wire.PurposeInteractive && kind == content.KindHeader {
		created.widths = headerWaveWidths
	}
	return created
}

// AddPath adds contacts, best first, to be asked in later waves.
func (s *Search) AddPath(contacts []wire.Contact) []*Candidate {
	path := make([]*Candidate, 0, len(contacts))
	for _, contact := range contacts {
		known := s.Candidates[contact]
		if known == nil {
			if len(s.Candidates) >= maxCandidates {
				continue
			}
			known = &Candidate{Contact: contact}
			s.Candidates[contact] = known
		}
		if !slices.Contains(path, known) {
			known.mentionCount++
			path = append(path, known)
		}
	}
	s.Paths = append(s.Paths, path)
	return path
}

// MarkAnswered notes that a peer has answered.
func (s *Search) MarkAnswered(peer *Candidate) {
	peer.IsPending, s.silentDelay = false, 0
}

// markBusy notes that a holder is saturated.
func (s *Search) markBusy() {
	s.busyWave = cmp.Or(s.busyWave, s.waveCount)
}

// markHolder notes that a peer holds the piece.
func (s *Search) markHolder(peer *Candidate) {
	s.holders = append(s.holders, peer)
}

// retryHolders makes the known holders the next peers to ask. Redirects keep
// adding candidates, so the round may not end before the overload does.
func (s *Search) retryHolders() {
	for _, known := range s.holders {
		known.Wave = 0
	}
	s.Paths, s.holders, s.isFollowingReferral = append(s.Paths, s.holders), nil, true
}

// computeBusyDelay returns the pause before the next wave. The first redirect is followed at once.
func (s *Search) computeBusyDelay() time.Duration {
	return time.Duration(min(s.waveCount-s.busyWave, s.maxBusySteps)) * busyDelayStep
}

// AddReferral adds the contacts that referrer returned. The first referral of
// a wave brings the next wave forward. A later one that shares no asked peer
// with the others is a disjoint path, and its best peer is returned to be asked now.
func (s *Search) AddReferral(referrer *Candidate, contacts []wire.Contact, now time.Time, gatherDelay time.Duration) []*Candidate {
	path := s.AddPath(contacts)
	hasPending := slices.ContainsFunc(path, func(c *Candidate) bool { return c.IsPending })
	if referrer.Wave < s.referralWave {
		if hasPending || len(path) == 0 || path[0].Wave != 0 {
			return nil
		}
		return s.takeFromPath(len(s.Paths)-1, nil)
	}
	// A listed peer that was asked in the same wave is probably about to answer.
	if hasPending {
		now = now.Add(gatherDelay)
	}
	// Saturated holders need time for other nodes to cache the piece, not more requests.
	if s.busyWave > 0 {
		now = now.Add(s.computeBusyDelay())
	}
	if s.hasUnasked() && now.Before(s.NextWaveTime) {
		s.NextWaveTime, s.isFollowingReferral = now, true
	}
	return nil
}

func (s *Search) hasUnasked() bool {
	return slices.ContainsFunc(s.Paths, func(path []*Candidate) bool {
		return slices.ContainsFunc(path, func(c *Candidate) bool { return c.Wave == 0 })
	})
}

// TakeWave returns the peers to ask now. An empty result ends the round.
func (s *Search) TakeWave(now time.Time, hedgeDelay time.Duration) []*Candidate {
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
	var wave []*Candidate
	for index := 0; s.isFollowingReferral && index < min(width, s.widths[1]); index++ {
		wave = s.takeFromPath(len(s.Paths)-1, wave)
	}
	for previousLength := -1; len(wave) > previousLength; {
		previousLength = len(wave)
		for index := len(s.Paths) - 1; index >= 0 && len(wave) < width; index-- {
			wave = s.takeFromPath(index, wave)
		}
	}
	s.NextWaveTime, s.isFollowingReferral = now.Add(s.silentDelay), false
	return wave
}

// takeFromPath appends the best unasked peer of a path to wave, if there is one.
func (s *Search) takeFromPath(index int, wave []*Candidate) []*Candidate {
	for _, next := range s.Paths[index] {
		if next.Wave == 0 {
			next.Wave, next.IsPending = s.waveCount, true
			return append(wave, next)
		}
	}
	return wave
}

// isAbsentAtOwners reports whether most of the ownerCount closest peers to
// target said that they would hold the piece and do not, with a checkpoint that
// isCounted accepts. Peers that only one list names may be invented, and are ignored.
func (s *Search) isAbsentAtOwners(target uint64, ownerCount, minAbsentCount int, isCounted func(*commitment.Checkpoint) bool) bool {
	owners := slices.DeleteFunc(slices.Collect(maps.Values(s.Candidates)), func(c *Candidate) bool { return c.mentionCount < 2 })
	slices.SortFunc(owners, func(a, b *Candidate) int { return cmp.Compare(a.Contact.Position^target, b.Contact.Position^target) })
	owners = owners[:min(len(owners), ownerCount)]
	absentCount := 0
	for _, owner := range owners {
		if owner.denial != nil && isCounted(owner.denial) {
			absentCount++
		}
	}
	return absentCount >= minAbsentCount && 2*absentCount > len(owners)
}
