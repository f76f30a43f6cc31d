package lookup

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// A fetch that a peer has refused, and none has answered, asks one peer at a time. Any peer can refuse, so the backoff
// is long only after many have: with 30% of the nodes lying, 0.2% of the fetches meet 5 of them first.
const (
	// The backoff is baseRefusalBackoff times refusalBackoffFactor for each refusal: 0.3 s after 3, and 4.8 s after 5.
	// A silent peer may be dead instead of overloaded, and counts as half a refusal.
	baseRefusalBackoff   = 4700 * time.Microsecond
	refusalBackoffFactor = 4
	// maxRefusalBackoff is half of the default timeout.
	maxRefusalBackoff = 5 * time.Second
	// The backoff is at most ratioBackoff times the overload ratio of the latest peer, unless that is below
	// minRatioBackoff. So a fetch polls a mesh that admits a third of the requests, and leaves one at 1 in 30 alone.
	ratioBackoff    = 150 * time.Millisecond
	minRatioBackoff = 300 * time.Millisecond
	// minBusyHolderCount holders that stay busy show an overload.
	minBusyHolderCount = 2
	// Busy holders or a single refuser may be lying. They keep a fetch from the entry
	// nodes only for maxUnconfirmedTime, which leaves it 4 s of the default timeout.
	maxUnconfirmedTime = 6 * time.Second
)

// Refused reports that a peer has shed a query, which it does only to a fetch that no peer had answered.
type Refused struct {
	Query *Query
	// OverloadRatio is how many such queries the peer receives for each that it serves.
	OverloadRatio int
}

func (Refused) isEvent() {}

// refusals is the state of a lookup that no peer has answered yet.
type refusals struct {
	// peers have refused, and may be asked again once any peer has answered.
	peers []*candidate
	// firstTime is that of the first refusal.
	firstTime time.Time
	// overloadRatio is that of the latest refusal.
	overloadRatio int
	// askedCount queries have been sent, the latest at askTime.
	askedCount int
	askTime    time.Time
	// jitter, from 0 to 1, keeps fetches that were refused together from returning together.
	jitter float64
}

func (r *refusals) recordQuery(now time.Time) {
	r.askedCount++
	r.askTime = now
}

// getRetryTime returns when to ask the next peer.
func (r *refusals) getRetryTime(hedgeDelay time.Duration) time.Time {
	exponent := float64(len(r.peers)+r.askedCount) / 2
	maxBackoff := min(max(time.Duration(r.overloadRatio)*ratioBackoff, minRatioBackoff), maxRefusalBackoff)
	seconds := min(baseRefusalBackoff.Seconds()*math.Pow(refusalBackoffFactor, exponent), maxBackoff.Seconds())
	return r.askTime.Add(max(time.Duration(seconds*(1-r.jitter/4)*float64(time.Second)), hedgeDelay))
}

// IsOverloaded reports whether a peer has refused the lookup and none has answered it, or whether several
// holders are still busy. Only the refusals of several peers count beyond maxUnconfirmedTime, and only if the client
// has reached the mesh: a node has answered it, or a seed has refused it.
func (l *Lookup) IsOverloaded(now time.Time) bool {
	if len(l.busyPeers) >= minBusyHolderCount {
		isRecent := now.Sub(l.busyPeers[len(l.busyPeers)-1].retryTime) < 2*QueryTimeout
		return isRecent && now.Sub(l.busyTime) < maxUnconfirmedTime
	}
	peers := l.refusals.peers
	isConfirmed := slices.ContainsFunc(peers, func(peer *candidate) bool { return peer.contact != peers[0].contact })
	hasReachedMesh := l.config.Memory.HasAnswer() || l.isRedirected() ||
		slices.ContainsFunc(peers, func(peer *candidate) bool { return l.IsSeed(peer.contact) })
	return isConfirmed && hasReachedMesh || l.isRefused() && now.Sub(l.refusals.firstTime) < maxUnconfirmedTime
}

func (l *Lookup) isRefused() bool { return len(l.refusals.peers) > 0 }

func (l *Lookup) handleRefusal(now time.Time, refused Refused) {
	query := refused.Query
	if l.isRedirected() && l.IsSeed(query.Contact) {
		l.handleRedirect(now, Redirected{Query: query})
		return
	}
	l.closeRefusedQuery(query)
	l.refusals.firstTime = cmp.Or(l.refusals.firstTime, now)
	l.refusals.overloadRatio = refused.OverloadRatio
	l.refusals.peers = append(l.refusals.peers, query.peer)
	l.refusals.jitter = rand.Float64()
	if l.hasAnswer {
		l.endRefusals(now)
	}
}

func (l *Lookup) closeRefusedQuery(query *Query) {
	l.queries = slices.DeleteFunc(l.queries, func(open *Query) bool { return open == query })
	l.actions = append(l.actions, CloseQuery{Query: query})
}

// endRefusals follows an answer. No peer refuses the further queries of the fetch.
func (l *Lookup) endRefusals(now time.Time) {
	for _, peer := range l.refusals.peers {
		peer.wave = 0
		peer.isPending = false
	}
	if l.isRefused() && l.search.nextWaveTime.Before(now) {
		l.search.nextWaveTime = now.Add(l.config.Memory.GetHedgeDelay())
	}
	l.refusals = refusals{}
}

// advanceRefused asks one more peer if that is due, and returns when the next is.
func (l *Lookup) advanceRefused(now time.Time) time.Time {
	hedgeDelay := l.config.Memory.GetHedgeDelay()
	if retryTime := l.refusals.getRetryTime(hedgeDelay); now.Before(retryTime) {
		return retryTime
	}
	l.closeQueries(now, QueryTimeout)
	if !l.search.hasUnasked() {
		l.startSearch()
	}
	l.refusals.askTime = now // The wave may be empty.
	l.askPeers(now, l.search.takeSingle(), transport.CauseRetry)
	return l.refusals.getRetryTime(hedgeDelay)
}

// takeSingle returns a wave of at most one peer.
func (s *search) takeSingle() []*candidate {
	if !s.hasUnasked() {
		return nil
	}
	s.waveCount++
	if wave := s.takeSeveral(s.followed, 1); len(wave) > 0 {
		s.followed = nil
		return wave
	}
	return s.takeFromPath(selectPath(s.paths, classRoute), nil)
}
