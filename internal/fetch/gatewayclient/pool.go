package gatewayclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
)

const (
	// banTime outlasts a visit, and still lets a repaired entry node return.
	banTime = time.Hour
	// A connection that delivers nothing for silenceTimeout is broken. That covers a full queue of 1 s and two retransmissions.
	silenceTimeout = 4 * time.Second
	// FarMargin is the difference of round trips from which a peer is in another region. It exceeds a link's jitter.
	FarMargin = 50 * time.Millisecond
)

// Pool holds the entry nodes and sessions of one client.
type Pool struct {
	// ReceivedBytes counts the bodies of all responses.
	ReceivedBytes atomic.Uint64
	// Lifetime, if set, lets probes outlive their query, so that far and dead peers are measured too.
	Lifetime context.Context
	// OnProbe, if set, is called after each probe.
	OnProbe func(peer *Peer, isLive bool)
	// SendProbe sends the request of a probe. It defaults to SendPing.
	SendProbe func(context.Context, *Peer) error
	// WideProbeCount spare peers are probed if no distance is known. The default is below the SDK's,
	// because native clients also fall back during an overload, and each probe opens a connection.
	WideProbeCount int
	// ProbesFirst makes the request to a peer of unknown distance wait for a probe, and reuse its connection. That costs
	// a round trip, and leaves no lookups queued at the entry nodes of a mesh that is paused or overloaded.
	// Such probes run in pairs, and a late pair is replaced by one with twice the timeout.
	ProbesFirst bool

	mutex       sync.Mutex
	peers       []*Peer
	bannedUntil map[string]time.Time
	downlink    downlink
	operations  map[*Operation]struct{}
	budget      retry.Budget
	// promptStartTime is the latest start of a query that has finished within maxDeferral.
	promptStartTime time.Time
	// lastConnectionTime is the latest result of Operation.findLastConnectionTime that has started a request.
	lastConnectionTime time.Time
	// lateProbeCount probes have been canceled since the last answer to one.
	lateProbeCount int
}

// NewPool returns a pool that reaches entryURLs through client.
func NewPool(entryURLs []string, client *http.Client) *Pool {
	// A redirect would let an entry node aim the client at any other host.
	client = new(*client)
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	pool := &Pool{SendProbe: SendPing, WideProbeCount: witnessCount, bannedUntil: map[string]time.Time{}, operations: map[*Operation]struct{}{}}
	pool.downlink = downlink{latency: initialLatency, bytesPerSecond: initialBytesPerSecond}
	for _, index := range rand.Perm(len(entryURLs)) {
		pool.peers = append(pool.peers, &Peer{Connection: httpConnection{client, entryURLs[index]}, URL: entryURLs[index]})
	}
	return pool
}

// AddSession adds an open connection, which running queries use too.
func (p *Pool) AddSession(url string, connection Connection) *Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := &Peer{Connection: connection, URL: url, isSession: true}
	p.peers = append(p.peers, peer)
	p.notifyQueries()
	return peer
}

// RemoveSession reverses AddSession.
func (p *Pool) RemoveSession(session *Peer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers = slices.DeleteFunc(p.peers, func(peer *Peer) bool { return peer == session })
}

// RankPeers returns the peers that are not banned, best first.
func (p *Pool) RankPeers() (ranked []*Peer) {
	p.update(func() { ranked = p.rankPeers(time.Now()) })
	return ranked
}

// rankPeers requires p.mutex. Near sessions precede entry nodes, which all clients share.
func (p *Pool) rankPeers(now time.Time) []*Peer {
	entryDelay := silenceTimeout
	for _, peer := range p.peers {
		if !peer.isSession && peer.roundTrip > 0 && !peer.isSilent(now) && !peer.demotedUntil.After(now) {
			entryDelay = min(entryDelay, scaleDuration(peer.roundTrip, peer.countRoundTrips(now)))
		}
	}
	listCriteria := func(peer *Peer) (criteria [4]time.Duration) {
		if peer.isSilent(now) {
			criteria[0] = 1
		}
		if !peer.isSession || peer.roundTrip > entryDelay+FarMargin {
			criteria[2] = 1
		}
		criteria[1], criteria[3] = max(peer.demotedUntil.Sub(now), 0), cmp.Or(peer.roundTrip, silenceTimeout)*time.Duration(1+peer.activeCount)
		return criteria
	}
	ranked := slices.DeleteFunc(slices.Clone(p.peers), func(peer *Peer) bool { return p.bannedUntil[peer.URL].After(now) })
	slices.SortStableFunc(ranked, func(a, b *Peer) int {
		criteriaA, criteriaB := listCriteria(a), listCriteria(b)
		return slices.Compare(criteriaA[:], criteriaB[:])
	})
	return ranked
}

// CountPeers returns the number of entry nodes and sessions, banned ones included.
func (p *Pool) CountPeers() (count int) {
	p.update(func() { count = len(p.peers) })
	return count
}

// IsUnreachable reports whether the latest request to every peer has failed since startTime, and none is in progress.
func (p *Pool) IsUnreachable(startTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !slices.ContainsFunc(p.peers, func(peer *Peer) bool {
		return peer.failureCount == 0 || peer.failedAt.Before(startTime) || peer.activeCount > 0
	})
}

// PeerStatus is a snapshot of a peer's recent behavior.
type PeerStatus struct {
	// FailureCount counts consecutive failures.
	FailureCount int
	// RoundTrip is 0 until it has been measured.
	RoundTrip time.Duration
	// IsConnected is true if the peer answers on an open connection.
	IsConnected bool
}

// GetStatus returns the status of peer.
func (p *Pool) GetStatus(peer *Peer) (status PeerStatus) {
	now := time.Now()
	p.update(func() {
		status = PeerStatus{peer.failureCount, peer.roundTrip, peer.countRoundTrips(now) == 1 && !peer.isSilent(now)}
	})
	return status
}

// RecordFailure demotes peer.
func (p *Pool) RecordFailure(peer *Peer) { p.update(peer.recordFailure) }

// ProbePeer starts to measure the round trip to peer, unless it is known to be live.
func (p *Pool) ProbePeer(ctx context.Context, peer *Peer) {
	p.update(func() { p.probePeer(ctx, peer, time.Now()) })
}

// ProbePeerAgain is ProbePeer, even if peer is known to be live.
func (p *Pool) ProbePeerAgain(ctx context.Context, peer *Peer) {
	p.update(func() { p.probePeer(ctx, peer, time.Now().Add(2*livenessTime)) })
}

// probePeer requires p.mutex. A probe tells a dead peer from one that is fetching.
func (p *Pool) probePeer(ctx context.Context, peer *Peer, startTime time.Time) {
	if now := time.Now(); !peer.isProbed() && !peer.isLive(startTime) {
		peer.probeDeadline = now.Add(peer.getTimeout(now))
		parent := cmp.Or(p.Lifetime, ctx)
		ctx, cancel := context.WithTimeout(parent, silenceTimeout)
		if peer.cancelProbe = cancel; p.ProbesFirst && peer.roundTrip == 0 {
			ctx = p.startFirstProbe(ctx, peer, now)
		}
		go func(roundTripCount float64) {
			defer cancel()
			p.runProbe(parent, ctx, peer, now, roundTripCount)
		}(peer.countRoundTrips(now))
	}
}

// SendPing requests an empty response from peer.
func SendPing(ctx context.Context, peer *Peer) error {
	_, err := peer.SendRequest(ctx, Request{Path: "/v1/ping", SizeLimit: MaxControlSize})
	return err
}

func (p *Pool) runProbe(parent, ctx context.Context, peer *Peer, startTime time.Time, roundTripCount float64) {
	err := p.SendProbe(ctx, peer)
	isLive := false
	p.update(func() {
		if now := time.Now(); err == nil {
			peer.lastReceived, p.lateProbeCount = now, 0
			peer.recordRoundTrip(scaleDuration(now.Sub(startTime), 1/roundTripCount))
		} else if parent.Err() == nil || peer.isSilent(now) && !peer.isLive(startTime) {
			peer.recordFailure()
		}
		peer.probeDeadline, peer.connectDeadline, peer.cancelProbe, isLive = time.Time{}, time.Time{}, nil, peer.isLive(startTime)
		p.notifyQueries()
	})
	if p.OnProbe != nil && parent.Err() == nil {
		p.OnProbe(peer, isLive)
	}
}

// notifyQueries is for a new session, the end of a probe and the start of a response. It requires p.mutex.
func (p *Pool) notifyQueries() {
	for o := range p.operations {
		o.wake()
	}
}

func (p *Pool) update(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action()
}
