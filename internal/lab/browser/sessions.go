package browser

import (
	"context"
	"encoding/json"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// These are the constants of sdk/js/src/mesh/sessions.ts, which gives their reasons.
const (
	sessionCount            = 3
	maxFailureCount         = 3
	discoveryTimeout        = 4 * time.Second
	discoveryInterval       = 5 * time.Second
	handshakePenalty        = 5 * time.Minute
	maxFailedHandshakeCount = 4
)

// referredNode is the part of a gateway.Peer that a session needs.
type referredNode struct {
	Address           netip.AddrPort `json:"address"`
	CertificateHashes []ledger.Hash  `json:"certificate_hashes"`
	RoundTripMs       int64          `json:"round_trip_ms"`
}

// sessionSet keeps WebTransport sessions in a pool.
type sessionSet struct {
	pool        *gatewayclient.Pool
	transport   *quic.Transport
	lifetime    context.Context
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	openedCount atomic.Uint64

	mutex sync.Mutex
	// sessions has a nil value during a handshake.
	sessions                          map[netip.AddrPort]*gatewayclient.Peer
	nextDiscoveryTimes                map[*gatewayclient.Peer]time.Time
	handshakeFailureTimes             []time.Time
	openingCount                      int
	isDiscoveryAllowed, hasEndedFetch bool
}

func newSessionSet(pool *gatewayclient.Pool, socket transport.Socket) *sessionSet {
	s := &sessionSet{
		pool: pool, transport: &quic.Transport{Conn: newPacketConn(socket)},
		sessions: map[netip.AddrPort]*gatewayclient.Peer{}, nextDiscoveryTimes: map[*gatewayclient.Peer]time.Time{},
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	pool.Lifetime, pool.OnProbe = s.lifetime, s.handleProbe
	return s
}

func (s *sessionSet) handleProbe(peer *gatewayclient.Peer, isLive bool) {
	if opened, isSession := peer.Connection.(session); isSession && !isLive {
		opened.closeConnection()
	}
	s.openMissing()
}

func (s *sessionSet) recordFetchEnd(isSuccess bool) {
	defer s.openMissing()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDiscoveryAllowed, s.hasEndedFetch = s.isDiscoveryAllowed || isSuccess || s.hasEndedFetch, true
}

// openMissing starts to open the missing sessions, each through another referrer.
func (s *sessionSet) openMissing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, missingCount := time.Now(), sessionCount
	for _, peer := range s.sessions {
		if peer != nil && s.pool.GetStatus(peer).FailureCount < maxFailureCount {
			missingCount--
		}
	}
	s.handshakeFailureTimes = slices.DeleteFunc(s.handshakeFailureTimes, func(failedAt time.Time) bool { return now.Sub(failedAt) >= handshakePenalty })
	allowedCount := min(missingCount, maxFailedHandshakeCount-len(s.handshakeFailureTimes))
	for s.openingCount < allowedCount {
		referrer := s.claimReferrer(now)
		if referrer == nil {
			break
		}
		s.openingCount++
		s.tasks.Go(func() {
			s.openSession(referrer, now)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.openingCount--
		})
	}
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

func (s *sessionSet) openSession(referrer *gatewayclient.Peer, startTime time.Time) {
	referrals, err := s.fetchReferrals(referrer)
	if err != nil {
		s.pool.RecordFailure(referrer)
		return
	}
	referral, alternative := s.reserveReferral(referrer, referrals, startTime)
	if referral == nil {
		if alternative != nil {
			s.openSession(alternative, startTime)
		}
		return
	}
	opened, err := dialSession(s.lifetime, s.transport, *referral)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		delete(s.sessions, referral.Address)
		s.handshakeFailureTimes = append(s.handshakeFailureTimes, time.Now())
		s.nextDiscoveryTimes[referrer] = time.Now().Add(handshakePenalty)
		return
	}
	s.openedCount.Add(1)
	s.sessions[referral.Address] = s.pool.AddSession("https://"+referral.Address.String(), opened)
	s.nextDiscoveryTimes[s.sessions[referral.Address]] = time.Now().Add(discoveryInterval)
	s.pool.ProbePeer(s.lifetime, s.sessions[referral.Address])
	s.tasks.Go(func() {
		opened.waitAndClose(s.lifetime)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.pool.RemoveSession(s.sessions[referral.Address])
		delete(s.sessions, referral.Address)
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
func (s *sessionSet) reserveReferral(referrer *gatewayclient.Peer, referrals []referredNode, startTime time.Time) (*referredNode, *gatewayclient.Peer) {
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
	return s.transport.Conn.Close()
}
