package lookup

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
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

// A wallet that follows the head reads a bucket of every block, and each asked holder sends it.
var bucketWaveWidths = []int{1, 2, 4, 6, 12, 24}

const (
	// maxRoundQueries bounds what lying referrers can make a round send and remember. It is 7
	// times the queries that find one of 16 holders among 256 liars with 99% probability.
	maxRoundQueries = 512
	// Beyond maxCandidates, a search ignores redirects, and keeps shortListLength contacts of a route.
	maxCandidates   = 2048
	shortListLength = 10
	// One request in routePeriod looks for a further list of owners, because all known ones may be false.
	routePeriod = 2
	// Most owners in a crowd are false. After ordinaryWaveCount waves, its
	// waves are crowdWidthFactor times the widest, whatever those owners do.
	ordinaryWaveCount = 3
	crowdWidthFactor  = 2
	// A crowd, unlike an overload, is reported by a peer that has answered. A lookup's first report is worth crowdTokens.
	crowdTokens = maxRoundQueries / 2
	// While holders are busy, waves do not widen beyond maxOverloadedWidth.
	maxOverloadedWidth = 4
	// redirectWidth of such a wave go to the latest redirect, which names the newest caches.
	redirectWidth = 2
	// freeReferralCount waves follow the routes to a tile and to its block, and a list of owners.
	freeReferralCount = 3
)

// candidate is a peer that a search knows of.
type candidate struct {
	contact wire.Contact
	// wave is the 1-based wave of the current round that asked the peer, or 0.
	wave              int
	isPending, isBusy bool
	// source is the path from which it was last asked.
	source *path
}

// search decides whom to ask and when.
//
// Every referrer's list is a separate path, and paths take turns, so that a
// liar who invents contacts next to the target cannot crowd out honest lists.
type search struct {
	widths                                []int
	candidates                            map[wire.Contact]*candidate
	paths                                 []*path // Oldest first.
	waveCount, queryCount, selectionCount int
	nextWaveTime                          time.Time
	// isFollowingReferral is true if a referral has brought the next wave forward.
	isFollowingReferral bool
	// followed is the path that starts the next wave, or nil.
	followed *path
	// redirect is the latest list of a busy peer, or nil.
	redirect *path
	// isCrowded is true once a referrer has reported a crowd of owners.
	isCrowded bool
	// referralWave is the latest wave that followed a referral.
	referralWave int
	hasBusyPeer  bool

	allowance *retry.Allowance
	// isFirst makes the first wave free. followedCount waves have followed a referral for free.
	isFirst       bool
	followedCount int
}

// newSearch returns a search without candidates.
func newSearch(purpose wire.Purpose, kind content.Kind, allowance *retry.Allowance, isFirst bool) *search {
	created := &search{widths: waveWidths[purpose], candidates: make(map[wire.Contact]*candidate), allowance: allowance, isFirst: isFirst}
	if purpose == wire.PurposeInteractive && (kind == content.KindHeader || kind == content.KindItem) {
		created.widths = headerWaveWidths
	}
	if purpose == wire.PurposeInteractive && kind == content.KindBucket {
		created.widths = bucketWaveWidths
	}
	return created
}

func (s *search) setFirstWidth(width int) { s.widths = slices.Concat([]int{width}, s.widths[1:]) }

// addPath adds seeds, best first, to be asked in later waves.
func (s *search) addPath(seeds []wire.Contact) *path {
	added := &path{class: classRoute}
	s.fillPath(added, seeds)
	return added
}

// retarget turns the search from a tile to the block that resolver has found in
// it. Peers can be asked again, and those already asked share the weight of one seed.
func (s *search) retarget(resolver *candidate, seeds []wire.Contact) {
	s.paths, s.followed, s.queryCount, s.followedCount = nil, nil, 0, 0
	s.addPath(seeds)
	previous := newChildPath(s.paths[0], wire.ReferralRoute)
	for _, known := range s.candidates {
		known.source = previous
		if !known.isPending && known != resolver {
			known.wave = 0
		}
	}
}

// forgetSilence lets the peers that an outage has silenced before wave be asked again, and referrals to them be followed.
func (s *search) forgetSilence(wave int) {
	for _, known := range s.candidates {
		if known.isPending && known.wave < wave {
			known.wave, known.isPending = 0, false
		}
	}
	s.followedCount = 0
}

// addContacts adds the contacts that referrer returned, to be asked in later waves.
func (s *search) addContacts(referrer *candidate, contacts []wire.Contact, kind wire.ReferralKind) *path {
	s.isCrowded = s.isCrowded || kind == wire.ReferralCrowd
	added := newChildPath(referrer.source, kind)
	if len(s.candidates) >= maxCandidates && added.class == classRedirect {
		return added
	}
	if len(s.candidates) >= maxCandidates && added.class == classRoute {
		contacts = contacts[:min(len(contacts), shortListLength)]
	}
	if s.fillPath(added, contacts); referrer.isBusy && added.findUnasked() != nil {
		s.redirect = added
	}
	return added
}

func (s *search) fillPath(added *path, contacts []wire.Contact) {
	s.addCandidates(added, contacts)
	s.paths = append(s.paths, added)
}

// addCandidates appends those of contacts to added that it lacks.
func (s *search) addCandidates(added *path, contacts []wire.Contact) {
	added.candidates = slices.Grow(added.candidates, len(contacts))
	for _, contact := range contacts {
		known := s.candidates[contact]
		if known == nil {
			known = &candidate{contact: contact}
			s.candidates[contact] = known
		}
		if !slices.Contains(added.candidates, known) {
			added.candidates = append(added.candidates, known)
		}
	}
}

// takeRetries returns the candidates of contacts, whether or not they have been asked.
func (s *search) takeRetries(contacts []wire.Contact) (wave []*candidate) {
	retried := &path{class: classRedirect}
	s.fillPath(retried, contacts)
	for _, known := range retried.candidates {
		known.wave = 0
		wave = s.takeFromPath(retried, wave)
	}
	return wave
}

// addReferral adds the contacts of answer. The first referral of a wave brings the next wave forward, or nearly so if
// it isProvisional. A later one that shares no asked peer with the others is a disjoint path, and its best peer is
// returned to be asked now.
func (s *search) addReferral(now time.Time, answer Answered, isProvisional bool) []*candidate {
	referrer := answer.Query.peer
	added := s.addContacts(referrer, answer.Contacts, answer.ReferralKind)
	hasPending := slices.ContainsFunc(added.candidates, func(c *candidate) bool { return c.isPending })
	isFollowed := added.class != classRedirect && !referrer.isBusy
	if referrer.wave < s.referralWave {
		if !isFollowed || s.isOverloaded() || hasPending || len(added.candidates) == 0 || added.candidates[0].wave != 0 {
			return nil
		}
		return s.takeFromPath(added, nil)
	}
	// A listed peer that was asked in the same wave is probably about to answer.
	if hasPending || isProvisional {
		now = now.Add(ComputeGatherDelay(answer.RoundTrip))
	}
	if s.hasUnasked() && now.Before(s.nextWaveTime) && (s.followedCount < freeReferralCount && !referrer.isBusy || !s.isOverloaded() && s.allowance.HasTokens()) {
		s.nextWaveTime, s.isFollowingReferral = now, true
	}
	if s.isFollowingReferral && isFollowed && (s.followed == nil || added.class < s.followed.class) {
		s.followed = added
	}
	return nil
}

// isOverloaded reports whether a holder is saturated. In a crowd that claim is probably false.
func (s *search) isOverloaded() bool {
	return s.hasBusyPeer && !s.isCrowded
}

func (s *search) hasUnasked() bool {
	return s.queryCount < maxRoundQueries && slices.ContainsFunc(s.paths, func(next *path) bool { return next.findUnasked() != nil })
}

// countUnaskedOwners also reports whether the owners are known. A crowd is listed only in samples.
func (s *search) countUnaskedOwners() (count int, isKnown bool) {
	unasked, isListed := make(map[*candidate]bool), false
	for _, next := range s.paths {
		if next.class != classOwners {
			continue
		}
		isListed = true
		for _, owner := range next.candidates {
			if owner.wave == 0 {
				unasked[owner] = true
			}
		}
	}
	return len(unasked), isListed && !s.isCrowded
}

func (s *search) isExhausted() bool {
	count, isKnown := s.countUnaskedOwners()
	return !s.hasUnasked() || isKnown && count == 0
}

// takeWave returns the peers to ask now. An empty result ends the round. duePeers were busy
// and may be asked again. A peer may always claim that, so while owners are left, they get one request in every other wave after a backoff.
func (s *search) takeWave(now time.Time, hedgeDelay time.Duration, duePeers []wire.Contact) []*candidate {
	width := s.widths[min(s.waveCount, len(s.widths)-1)]
	if s.isOverloaded() {
		width = min(width, maxOverloadedWidth)
	} else if s.isCrowded && s.waveCount >= ordinaryWaveCount {
		width = crowdWidthFactor * s.widths[len(s.widths)-1]
	}
	switch {
	case !s.hasUnasked() && len(duePeers) == 0:
		return nil
	case s.isFirst && s.waveCount == 0:
	case s.isFollowingReferral && s.followedCount < freeReferralCount:
		if s.followedCount++; !s.isCrowded {
			width = s.widths[min(s.followedCount, len(s.widths)-1)] // Only referrals widen such waves, and silence does not.
		}
		if s.allowance.HasBackedOff() {
			width = min(width, minRoundTokens) // Most requests have failed, so a wide wave would mainly add to an overload.
		}
	default:
		if width = s.allowance.TakeTokens(1, width); width == 0 {
			return nil
		}
	}
	if s.waveCount++; s.isFollowingReferral {
		s.referralWave = s.waveCount
	}
	wave := s.takeSeveral(s.followed, min(width, s.widths[1]))
	if s.isOverloaded() { // The other lists name the holders that a crowd has saturated.
		wave = append(wave, s.takeSeveral(s.redirect, min(redirectWidth, width-len(wave)))...)
	}
	if !s.isExhausted() {
		duePeers = duePeers[:min(len(duePeers), s.waveCount%2)]
	}
	if s.isExhausted() || s.allowance.HasBackedOff() {
		wave = append(wave, s.takeRetries(duePeers[:min(width-len(wave), len(duePeers))])...)
	}
	for len(wave) < width && s.hasUnasked() {
		preferred := classOwners
		if s.selectionCount++; s.selectionCount%routePeriod == 0 {
			preferred = classRoute
		}
		wave = s.takeFromPath(selectPath(s.paths, preferred), wave)
	}
	s.nextWaveTime, s.isFollowingReferral, s.followed = now.Add(hedgeDelay), false, nil
	return wave
}

func (s *search) takeSeveral(source *path, count int) (wave []*candidate) {
	for ; source != nil && count > 0; count-- {
		wave = s.takeFromPath(source, wave)
	}
	return wave
}

// takeFromPath appends the best unasked peer of source to wave, if there is one.
func (s *search) takeFromPath(source *path, wave []*candidate) []*candidate {
	next := source.findUnasked()
	if next == nil || s.queryCount == maxRoundQueries {
		return wave
	}
	next.wave, next.isPending, next.source = s.waveCount, true, source
	source.takenCount++
	s.queryCount++
	return append(wave, next)
}
