package browser

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
)

// These are the constants of sdk/js/src/mesh/sessions.ts, which gives their reasons.
const (
	earlyDiscoveryDelay  = 400 * time.Millisecond
	maxNearHandshakeTime = 300 * time.Millisecond
)

// newConnectionRoundTrips is that of sdk/js/src/mesh/peer.ts.
const newConnectionRoundTrips = 3

// openEarlySession opens one near session during the first fetch, if all entry nodes seem far.
func (s *sessionSet) openEarlySession() {
	startTime := time.Now()
	select {
	case <-time.After(earlyDiscoveryDelay):
	case <-s.lifetime.Done():
		return
	}
	peers := s.pool.RankPeers()
	if slices.ContainsFunc(peers, func(peer *gatewayclient.Peer) bool { return s.pool.GetStatus(peer).IsConnected }) {
		return
	}
	referrer, listed := s.fetchFirstList(peers[:min(len(peers), sessionCount)])
	if len(listed) == 0 {
		return
	}
	toReferrer := cmp.Or(s.pool.GetStatus(referrer).RoundTrip, time.Since(startTime)/newConnectionRoundTrips)
	getDistance := func(node referredNode) time.Duration {
		return (toReferrer - time.Duration(node.RoundTripMs)*time.Millisecond).Abs()
	}
	nearest := slices.MinFunc(listed, func(a, b referredNode) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	if !s.reserveEarlySession(referrer, nearest) {
		return
	}
	s.dialReferral(referrer, &nearest, maxNearHandshakeTime)
	defer s.openMissing()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openingCount--
}

// fetchFirstList returns the first of referrers to answer, and its list. That is empty if all of them fail.
func (s *sessionSet) fetchFirstList(referrers []*gatewayclient.Peer) (*gatewayclient.Peer, []referredNode) {
	type answer struct {
		referrer *gatewayclient.Peer
		listed   []referredNode
		err      error
	}
	answers := make(chan answer, len(referrers))
	for _, referrer := range referrers {
		s.tasks.Go(func() {
			listed, err := s.fetchReferrals(referrer)
			answers <- answer{referrer, listed, err}
		})
	}
	for range referrers {
		if first := <-answers; first.err == nil {
			return first.referrer, first.listed
		}
	}
	return nil, nil
}

// reserveEarlySession returns false if the first fetch has ended meanwhile.
func (s *sessionSet) reserveEarlySession(referrer *gatewayclient.Peer, node referredNode) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDiscoveryAllowed {
		return false
	}
	s.nextDiscoveryTimes[referrer] = time.Now().Add(discoveryInterval)
	s.sessions[node.Address] = nil
	s.openingCount++
	return true
}
