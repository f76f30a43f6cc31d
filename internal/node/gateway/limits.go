package gateway

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// fetchesPerSecond is about what a 20 Mbit/s link carries in typical pieces. A
	// request counts as a fetch unless it hits the cache or joins another fetch.
	fetchesPerSecond = 200
	// maxFetchCount bounds the fetches that browsers can make a node run at once.
	maxFetchCount = 128
	// hostShare leaves three quarters of the fetches and buffers to other hosts.
	hostShare = 4
	// burstSeconds admits the requests of a page load at once.
	burstSeconds = 4
	// maxOpenRequests bounds the memory of long polls, and separately that of other requests.
	// Only an entry node can reach it, because maxConnections sessions carry under 8,000 requests.
	maxOpenRequests = 100_000
	// maxOpenRequestsPerHost admits the tabs behind one carrier address. Their heads take 0.4 s of 100 Mbit/s.
	maxOpenRequestsPerHost = 4096
	// maxBufferedBytes bounds the responses that wait for the uplink. One response
	// reserves at most maxReservedBytes, so that the largest piece can be served.
	maxBufferedBytes = 24 << 20
	maxReservedBytes = 16 << 20
	// minReservedBytes bounds the number of waiting responses at 512, a quarter of the uplink's queue.
	minReservedBytes = maxBufferedBytes / 512
	// maxQueuedBroadcasts heads are 30 ms of a 5 Mbit/s uplink. The others wait outside
	// its queue, so that a new block does not delay the node's replies.
	maxQueuedBroadcasts = 16
	// A survey of copies sends about 60 datagrams, so it has its own limit.
	surveysPerSecond = 2
	// maxConnections leaves half of the node's QUIC connections to other nodes.
	maxConnections = 256
)

// limits bounds the work of a gateway. The limits per host apply to public addresses only.
type limits struct {
	hostFetchRate                                   *transport.AddressLimiter
	fetchRate, surveys                              *rate.Limiter
	longPolls, openRequests, fetches, bufferedBytes *budget
	connections, broadcasts                         *semaphore.Weighted
	lookups                                         *lookupGate
}

func newLimits() *limits {
	return &limits{
		hostFetchRate: transport.NewAddressLimiter(fetchesPerSecond/hostShare, burstSeconds*fetchesPerSecond/hostShare, false),
		fetchRate:     rate.NewLimiter(fetchesPerSecond, burstSeconds*fetchesPerSecond),
		surveys:       rate.NewLimiter(surveysPerSecond, burstSeconds*surveysPerSecond),
		longPolls:     newBudget(maxOpenRequests, maxOpenRequestsPerHost),
		openRequests:  newBudget(maxOpenRequests, maxOpenRequestsPerHost),
		fetches:       newBudget(maxFetchCount, maxFetchCount/hostShare),
		bufferedBytes: newBudget(maxBufferedBytes, maxBufferedBytes/hostShare),
		lookups:       newLookupGate(),
		connections:   semaphore.NewWeighted(maxConnections),
		broadcasts:    semaphore.NewWeighted(maxQueuedBroadcasts),
	}
}

// admitFetch reports whether client may start a fetch. If so, release l.fetches after it.
func (l *limits) admitFetch(client netip.Addr, now time.Time) bool {
	if !l.fetches.tryAcquire(client, 1) {
		return false
	}
	if !l.hostFetchRate.Allow(client, now) || !l.fetchRate.AllowN(now, 1) {
		l.fetches.release(client, 1)
		return false
	}
	return true
}

// limitBroadcast lets at most maxQueuedBroadcasts callers wait for throttle at once.
func (l *limits) limitBroadcast(throttle transport.Throttle) transport.Throttle {
	return func(ctx context.Context, to netip.AddrPort, byteCount int) (int, error) {
		if err := l.broadcasts.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer l.broadcasts.Release(1)
		return throttle(ctx, to, byteCount)
	}
}

// budget is an amount of which a public host may hold hostLimit, or else one acquisition.
type budget struct {
	capacity, hostLimit int

	mutex      sync.Mutex
	used       int
	usedByHost map[netip.Prefix]int
}

func newBudget(capacity, hostLimit int) *budget {
	return &budget{capacity: capacity, hostLimit: hostLimit, usedByHost: make(map[netip.Prefix]int)}
}

func (b *budget) tryAcquire(client netip.Addr, amount int) bool {
	host := wire.GetHostPrefix(client)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if held := b.usedByHost[host]; b.used+amount > b.capacity || wire.IsPublic(client) && held > 0 && held+amount > b.hostLimit {
		return false
	}
	b.used += amount
	b.usedByHost[host] += amount
	return true
}

func (b *budget) release(client netip.Addr, amount int) {
	host := wire.GetHostPrefix(client)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.used -= amount
	if b.usedByHost[host] -= amount; b.usedByHost[host] == 0 {
		delete(b.usedByHost, host)
	}
}
