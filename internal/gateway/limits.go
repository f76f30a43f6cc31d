package gateway

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// totalRequestsPerSecond is about what a 20 Mbit/s uplink carries in typical pieces.
	totalRequestsPerSecond = 200
	// hostShare leaves three quarters of each request limit to other hosts.
	hostShare = 4
	// burstSeconds admits the requests of a page load at once.
	burstSeconds = 4
	// maxActiveRequests bounds the fetches that browsers can make a node run.
	maxActiveRequests = 128
	// maxBufferedBytes bounds the responses that wait for the uplink. One response
	// reserves at most maxReservedBytes, so that the largest piece can be served.
	maxBufferedBytes = 24 << 20
	maxReservedBytes = 16 << 20
	// A survey of copies sends about 60 datagrams, so it has its own limit.
	surveysPerSecond = 2
	// maxConnections leaves half of the node's QUIC connections to other nodes.
	maxConnections = 256
)

// limits bounds the work of a gateway. The limits per host apply to public addresses only.
type limits struct {
	hostRate                   *transport.AddressLimiter
	totalRate, surveys         *rate.Limiter
	bufferedBytes, connections *semaphore.Weighted

	mutex        sync.Mutex
	activeCount  int
	activeByHost map[netip.Prefix]int
}

func newLimits() *limits {
	return &limits{
		hostRate:      transport.NewAddressLimiter(totalRequestsPerSecond/hostShare, burstSeconds*totalRequestsPerSecond/hostShare, false),
		totalRate:     rate.NewLimiter(totalRequestsPerSecond, burstSeconds*totalRequestsPerSecond),
		surveys:       rate.NewLimiter(surveysPerSecond, burstSeconds*surveysPerSecond),
		bufferedBytes: semaphore.NewWeighted(maxBufferedBytes),
		connections:   semaphore.NewWeighted(maxConnections),
		activeByHost:  make(map[netip.Prefix]int),
	}
}

// admitRequest reports whether client may start a request. If so, call releaseRequest after it.
func (l *limits) admitRequest(client netip.Addr, now time.Time) bool {
	host := wire.GetHostPrefix(client)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount >= maxActiveRequests || wire.IsPublic(client) && l.activeByHost[host] >= maxActiveRequests/hostShare ||
		!l.hostRate.Allow(client, now) || !l.totalRate.AllowN(now, 1) {
		return false
	}
	l.activeCount++
	l.activeByHost[host]++
	return true
}

func (l *limits) releaseRequest(client netip.Addr) {
	host := wire.GetHostPrefix(client)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCount--
	l.activeByHost[host]--
	if l.activeByHost[host] == 0 {
		delete(l.activeByHost, host)
	}
}
