package gatewayclient

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// demotionTime is how long a failed peer is asked last. It is about the QUIC idle timeout.
	demotionTime = 30 * time.Second
	// banTime outlasts a visit, and still lets a repaired entry node return.
	banTime = time.Hour
	// initialLatency is the assumed time to the first byte: about three round trips.
	initialLatency = 250 * time.Millisecond
	// A hedge follows after twice the mean latency. The upper bound leaves time for two hedges within 2 s.
	minHedgeDelay, maxHedgeDelay = 150 * time.Millisecond, 600 * time.Millisecond
	// latencySampleCount is the memory of the mean latency, as in RFC 6298.
	latencySampleCount = 8
)

// The tiers of peers, best first. Sessions precede entry nodes, which all clients share.
const (
	tierSession = iota
	tierAnsweredEntry
	tierUntriedEntry
)

// Peer is a connection and its recent behavior.
type Peer struct {
	Connection
	URL string

	// The mutex of the pool guards these fields.
	tier, activeCount, failureCount int
	demotedUntil                    time.Time
}

// Pool holds the entry nodes and sessions of one client.
type Pool struct {
	// ReceivedBytes counts the bodies of all responses.
	ReceivedBytes atomic.Uint64

	mutex       sync.Mutex
	peers       []*Peer
	bannedUntil map[string]time.Time
	latency     time.Duration
	// sessionAdded is closed and replaced by AddSession.
	sessionAdded chan struct{}
}

// NewPool returns a pool that reaches entryURLs through client.
func NewPool(entryURLs []string, client *http.Client) *Pool {
	// A redirect would let an entry node aim the client at any other host.
	client = new(*client)
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	pool := &Pool{bannedUntil: map[string]time.Time{}, latency: initialLatency, sessionAdded: make(chan struct{})}
	for _, index := range rand.Perm(len(entryURLs)) {
		pool.peers = append(pool.peers, &Peer{Connection: httpConnection{client, entryURLs[index]}, URL: entryURLs[index], tier: tierUntriedEntry})
	}
	return pool
}

// AddSession adds an open connection, which running queries use too.
func (p *Pool) AddSession(url string, connection Connection) *Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := &Peer{Connection: connection, URL: url, tier: tierSession}
	p.peers = append(p.peers, peer)
	close(p.sessionAdded)
	p.sessionAdded = make(chan struct{})
	return peer
}

// RemoveSession reverses AddSession.
func (p *Pool) RemoveSession(session *Peer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers = slices.DeleteFunc(p.peers, func(peer *Peer) bool { return peer == session })
}

// RankPeers returns the peers that are not banned, best first.
func (p *Pool) RankPeers() []*Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	ranked := slices.DeleteFunc(slices.Clone(p.peers), func(peer *Peer) bool { return p.bannedUntil[peer.URL].After(now) })
	slices.SortStableFunc(ranked, func(a, b *Peer) int {
		return cmp.Or(cmp.Compare(max(a.demotedUntil.Sub(now), 0), max(b.demotedUntil.Sub(now), 0)), a.tier-b.tier, a.activeCount-b.activeCount)
	})
	return ranked
}

// CountPeers returns the number of entry nodes and sessions, banned ones included.
func (p *Pool) CountPeers() (count int) {
	p.update(func() { count = len(p.peers) })
	return count
}

// IsUnreachable reports whether the latest request to every peer has failed, and none is in progress.
func (p *Pool) IsUnreachable() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !slices.ContainsFunc(p.peers, func(peer *Peer) bool { return peer.failureCount == 0 || peer.activeCount > 0 })
}

// GetFailureCount returns the number of consecutive failures of peer.
func (p *Pool) GetFailureCount(peer *Peer) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return peer.failureCount
}

// RecordFailure demotes peer. Concurrent requests that fail together count once.
func (p *Pool) RecordFailure(peer *Peer) {
	p.update(func() {
		if time.Now().After(peer.demotedUntil) {
			peer.failureCount++
		}
		peer.demotedUntil = time.Now().Add(demotionTime)
	})
}

func (p *Pool) recordAnswer(peer *Peer, status int, latency time.Duration) {
	p.update(func() {
		peer.tier, peer.failureCount, peer.demotedUntil = min(peer.tier, tierAnsweredEntry), 0, time.Time{}
		if status == http.StatusOK {
			p.latency += (min(latency, maxHedgeDelay) - p.latency) / latencySampleCount
		}
	})
}

func (p *Pool) update(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action()
}
