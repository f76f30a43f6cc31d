package browser

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// These are the constants of sdk/js/src/mesh/sessions.ts, which gives their reasons.
const (
	sessionCount            = 3
	maxFailureCount         = 3
	discoveryTimeout        = 4 * time.Second
	discoveryInterval       = 5 * time.Second
	handshakePenalty        = 5 * time.Minute
	maxFailedHandshakeCount = 4
	maxUpgradeCount         = 4
	minFarProbeCount        = 3
)

// retiredSessionTime stands for the SDK's wait until a replaced session is idle.
const retiredSessionTime = 10 * time.Second

// referredNode is the part of a gateway.Peer that a session needs.
type referredNode struct {
	gateway.Holder
	RoundTripMs int64 `json:"round_trip_ms"`
}

// sessionSet keeps WebTransport sessions in a pool.
type sessionSet struct {
	pool        *gatewayclient.Pool
	dialer      *dialer
	lifetime    context.Context
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	openedCount atomic.Uint64

	mutex sync.Mutex
	// sessions has a nil value during a handshake.
	sessions                          map[netip.AddrPort]*gatewayclient.Peer
	probeCounts                       map[*gatewayclient.Peer]int
	nextDiscoveryTimes                map[*gatewayclient.Peer]time.Time
	openingCount, upgradeCount        int
	isDiscoveryAllowed, hasEndedFetch bool
	hasStartedEarlyDiscovery          bool
}

func newSessionSet(pool *gatewayclient.Pool, socket transport.Socket) *sessionSet {
	s := &sessionSet{
		pool: pool,
		dialer: &dialer{
			transport: &quic.Transport{Conn: newPacketConn(socket)}, penaltyEndTimes: map[netip.AddrPort]time.Time{},
		},
		sessions: map[netip.AddrPort]*gatewayclient.Peer{}, nextDiscoveryTimes: map[*gatewayclient.Peer]time.Time{},
		probeCounts: map[*gatewayclient.Peer]int{},
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	pool.Lifetime, pool.OnProbe = s.lifetime, s.handleProbe
	return s
}

func (s *sessionSet) handleProbe(peer *gatewayclient.Peer, isLive bool) {
	if opened, isSession := peer.Connection.(gatewaySession); isSession && !isLive {
		opened.closeConnection()
	}
	s.mutex.Lock()
	s.probeCounts[peer]++
	s.mutex.Unlock()
	s.openMissing()
}

func (s *sessionSet) recordFetchEnd(isAnswered bool) {
	defer s.openMissing()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDiscoveryAllowed = s.isDiscoveryAllowed || isAnswered || s.hasEndedFetch
	s.hasEndedFetch = true
}

// openMissing starts to open the missing sessions, each through another referrer.
func (s *sessionSet) openMissing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasStartedEarlyDiscovery && s.lifetime.Err() == nil {
		s.hasStartedEarlyDiscovery = true
		s.tasks.Go(s.openEarlySession)
	}
	now, missingCount := time.Now(), sessionCount
	for _, peer := range s.sessions {
		if peer != nil && s.pool.GetStatus(peer).FailureCount < maxFailureCount {
			missingCount--
		}
	}
	farthest := s.findFarSession()
	if missingCount < 0 && farthest != nil {
		s.removeSession(farthest)
		time.AfterFunc(retiredSessionTime, farthest.Connection.(gatewaySession).closeConnection)
	}
	isUpgrade := missingCount == 0 && farthest != nil && s.upgradeCount < maxUpgradeCount
	if isUpgrade && s.probeCounts[farthest] < minFarProbeCount {
		s.pool.ProbePeerAgain(s.lifetime, farthest)
	} else if isUpgrade {
		missingCount = 1
	}
	allowedCount := min(missingCount, maxFailedHandshakeCount-s.dialer.countFailures())
	for s.openingCount < allowedCount {
		referrer := s.claimReferrer(now)
		if referrer == nil {
			break
		}
		s.openingCount++
		if isUpgrade {
			s.upgradeCount++
		}
		s.tasks.Go(func() {
			s.openSession(referrer, now, isUpgrade)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.openingCount--
		})
	}
}

// findFarSession returns the farthest session if another peer is much nearer, or else nil. It requires s.mutex.
func (s *sessionSet) findFarSession() (farthest *gatewayclient.Peer) {
	shortest, longest := time.Hour, time.Duration(0)
	for _, peer := range s.pool.RankPeers() {
		roundTrip := s.pool.GetStatus(peer).RoundTrip
		shortest = min(shortest, cmp.Or(roundTrip, shortest))
		if _, isSession := peer.Connection.(gatewaySession); isSession && roundTrip > longest {
			longest = roundTrip
			farthest = peer
		}
	}
	if longest <= max(shortest+gatewayclient.FarMargin, maxNearRoundTrip) {
		return nil
	}
	return farthest
}

// removeSession requires s.mutex.
func (s *sessionSet) removeSession(peer *gatewayclient.Peer) {
	s.pool.RemoveSession(peer)
	maps.DeleteFunc(s.sessions, func(_ netip.AddrPort, other *gatewayclient.Peer) bool { return other == peer })
}

// claimReferrer returns nil if no peer may be asked. It requires s.mutex.
func (s *sessionSet) claimReferrer(now time.Time) *gatewayclient.Peer {
	for _, referrer := range s.pool.RankPeers() {
		if !now.Before(s.nextDiscoveryTimes[referrer]) && s.pool.GetStatus(referrer).IsConnected && s.isDiscoveryAllowed && s.lifetime.Err() == nil {
			s.nextDiscoveryTimes[referrer] = now.Add(discoveryInterval)
			return referrer
		}
	}
	return nil
}

// openSession dials a node that referrer lists. If isUpgrade, that must be a near one.
func (s *sessionSet) openSession(referrer *gatewayclient.Peer, startTime time.Time, isUpgrade bool) {
	referrals, err := s.fetchReferrals(referrer)
	if err != nil {
		s.pool.RecordFailure(referrer)
		return
	}
	referral, alternative := s.reserveReferral(referrer, referrals, startTime, isUpgrade)
	if referral == nil {
		if alternative != nil {
			s.openSession(alternative, startTime, false)
		}
		return
	}
	s.dialReferral(referrer, referral, math.MaxInt64)
}

// dialReferral requires that s.sessions has the address. It closes a session whose handshake exceeds maxHandshakeTime.
func (s *sessionSet) dialReferral(referrer *gatewayclient.Peer, referral *referredNode, maxHandshakeTime time.Duration) {
	startTime := time.Now()
	opened, err := s.dialer.openSession(s.lifetime, referral.Holder, "")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		delete(s.sessions, referral.Address)
		s.nextDiscoveryTimes[referrer] = time.Now().Add(handshakePenalty)
		return
	}
	s.openedCount.Add(1)
	if time.Since(startTime) > maxHandshakeTime {
		opened.closeConnection()
		delete(s.sessions, referral.Address)
		return
	}
	peer := s.pool.AddSession("https://"+referral.Address.String(), gatewaySession{opened, s})
	s.sessions[referral.Address] = peer
	s.nextDiscoveryTimes[peer] = time.Now().Add(discoveryInterval)
	s.pool.ProbePeer(s.lifetime, peer)
	s.tasks.Go(func() {
		opened.waitAndClose(s.lifetime)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removeSession(peer)
	})
}

func (s *sessionSet) fetchReferrals(referrer *gatewayclient.Peer) (referrals []referredNode, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, discoveryTimeout)
	defer cancel()
	response, err := referrer.SendRequest(ctx, gatewayclient.Request{Path: "/v1/peers", SizeLimit: gatewayclient.MaxControlSize})
	if err == nil {
		err = json.Unmarshal(response.Body, &referrals)
	}
	return referrals, err
}

// reserveReferral picks the nearest node without a session. If none is near, it prefers to return another referrer.
func (s *sessionSet) reserveReferral(
	referrer *gatewayclient.Peer, referrals []referredNode, startTime time.Time, isUpgrade bool,
) (*referredNode, *gatewayclient.Peer) {
	measured := []time.Duration{s.pool.GetStatus(referrer).RoundTrip}
	for _, peer := range s.pool.RankPeers() {
		if roundTrip := s.pool.GetStatus(peer).RoundTrip; roundTrip > 0 {
			measured = append(measured, roundTrip)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ranked := slices.DeleteFunc(rankReferrals(referrals, measured[0], measured), func(referral rankedReferral) bool {
		_, exists := s.sessions[referral.Address]
		return exists
	})
	if len(ranked) == 0 || !ranked[0].isNear {
		if isUpgrade {
			return nil, nil
		}
		if alternative := s.claimReferrer(startTime); alternative != nil || len(ranked) == 0 {
			return nil, alternative
		}
	}
	s.sessions[ranked[0].Address] = nil
	return &ranked[0].referredNode, nil
}

func (s *sessionSet) close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
	// The transport ends when its read fails.
	return s.dialer.transport.Conn.Close()
}
