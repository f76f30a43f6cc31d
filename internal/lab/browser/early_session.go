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
	type answer struct {
		referrer *gatewayclient.Peer
		nearest  *referredNode
	}
	referrers := peers[:min(len(peers), sessionCount)]
	answers := make(chan answer, len(referrers))
	for _, referrer := range referrers {
		s.tasks.Go(func() { answers <- answer{referrer, s.findNodeAtOwnDistance(referrer, startTime)} })
	}
	for range referrers {
		if first := <-answers; first.nearest != nil {
			s.dialEarlySession(first.referrer, first.nearest)
			return
		}
	}
}

// findNodeAtOwnDistance returns nil if referrer, whose handshakes began at startTime, lists none.
func (s *sessionSet) findNodeAtOwnDistance(referrer *gatewayclient.Peer, startTime time.Time) *referredNode {
	listed, err := s.fetchReferrals(referrer)
	if err != nil || len(listed) == 0 {
		return nil
	}
	toReferrer := cmp.Or(s.pool.GetStatus(referrer).RoundTrip, time.Since(startTime)/newConnectionRoundTrips)
	getError := func(node referredNode) time.Duration {
		return (toReferrer - toReferrer/handshakeErrorDivisor - time.Duration(node.RoundTripMs)*time.Millisecond).Abs()
	}
	nearest := slices.MinFunc(listed, func(a, b referredNode) int { return cmp.Compare(getError(a), getError(b)) })
	if getError(nearest) > gatewayclient.FarMargin {
		return nil
	}
	return &nearest
}

// dialEarlySession does nothing if the first fetch has ended meanwhile.
func (s *sessionSet) dialEarlySession(referrer *gatewayclient.Peer, node *referredNode) {
	s.mutex.Lock()
	if s.isDiscoveryAllowed {
		s.mutex.Unlock()
		return
	}
	s.nextDiscoveryTimes[referrer] = time.Now().Add(discoveryInterval)
	s.sessions[node.Address] = nil
	s.openingCount++
	s.mutex.Unlock()
	s.dialReferral(referrer, node, maxNearHandshakeTime)
	s.mutex.Lock()
	s.openingCount--
	s.mutex.Unlock()
	s.openMissing()
}
