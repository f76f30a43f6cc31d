package transport

import (
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// trackedAddressCount bounds the limiter's memory. An address near its limit
// sends too often to be evicted.
const trackedAddressCount = 4096

// AddressLimiter limits the rate of events per IPv4 address or IPv6 /64. It is
// safe for concurrent use.
type AddressLimiter struct {
	eventsPerSecond rate.Limit
	burst           int
	includePrivate  bool

	mutex    sync.Mutex
	limiters *simplelru.LRU[netip.Prefix, *rate.Limiter]
}

// NewAddressLimiter returns a limiter that exempts loopback and private
// addresses unless includePrivate is set.
func NewAddressLimiter(eventsPerSecond rate.Limit, burst int, includePrivate bool) *AddressLimiter {
	return &AddressLimiter{
		eventsPerSecond: eventsPerSecond, burst: burst, includePrivate: includePrivate,
		limiters: newLRU[netip.Prefix, *rate.Limiter](trackedAddressCount),
	}
}

// Allow reports whether address may cause one more event at now.
func (l *AddressLimiter) Allow(address netip.Addr, now time.Time) bool {
	if !l.includePrivate && !wire.IsPublic(address) {
		return true
	}
	host := wire.GetHostPrefix(address)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limiter, ok := l.limiters.Get(host)
	if !ok {
		limiter = rate.NewLimiter(l.eventsPerSecond, l.burst)
		l.limiters.Add(host, limiter)
	}
	return limiter.AllowN(now, 1)
}
