package client

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// retryInterval is how often a client that prefers HTTPS races UDP from the
	// start of a fetch, and how often any client asks an entry node for contacts.
	retryInterval = time.Minute
	// maxBulkFetchCount is half of the concurrent requests that a gateway admits from one host.
	maxBulkFetchCount = 16
	// maxTrialCount keeps a client of an overloaded mesh from repeating all of its fetches at the entry nodes.
	maxTrialCount = 8
)

// fallback is the state of a client's HTTPS route.
type fallback struct {
	// entries is nil if the network has no entry nodes.
	entries *gatewayclient.Pool
	// ownHTTPClient is nil if the caller has supplied one.
	ownHTTPClient *http.Client
	bulkFetches   *semaphore.Weighted
	// trials limits the fetches that try HTTPS before it is known that UDP is blocked.
	trials *semaphore.Weighted
	// block is nil unless UDP has appeared to be blocked.
	block                 atomic.Pointer[udpBlock]
	udpRetries, peerQuery intervalGate
}

// udpBlock has the socket's counters at the time when UDP appeared to be blocked.
type udpBlock struct {
	receivedBytes, conclusiveReplies uint64
	// isPartial is true if short datagrams did arrive.
	isPartial bool
}

// intervalGate opens once per retryInterval of the wall clock, which advances during a suspension.
type intervalGate struct {
	lastUnixTime atomic.Int64
}

func (g *intervalGate) claimTurn() bool {
	last := g.lastUnixTime.Load()
	return time.Since(time.Unix(last, 0)).Abs() >= retryInterval && g.lastUnixTime.CompareAndSwap(last, time.Now().Unix())
}

func (f *fallback) initialize(lifetime context.Context, entryURLs []string, httpClient *http.Client) {
	if len(entryURLs) == 0 {
		return
	}
	if httpClient == nil {
		httpClient = gatewayclient.NewHTTPClientUntil(lifetime)
		f.ownHTTPClient = httpClient
	}
	f.entries, f.bulkFetches = gatewayclient.NewPool(entryURLs, httpClient), semaphore.NewWeighted(maxBulkFetchCount)
	f.trials, f.entries.ProbesFirst = semaphore.NewWeighted(maxTrialCount), true
}

func (f *fallback) countReceivedBytes() uint64 {
	if f.entries == nil {
		return 0
	}
	return f.entries.ReceivedBytes.Load()
}

// completePeerQuery lets the next fetch try the new contacts, or else ask again.
func (f *fallback) completePeerQuery(hasContacts bool) {
	if hasContacts {
		f.udpRetries.lastUnixTime.Store(0)
	} else {
		f.peerQuery.lastUnixTime.Store(0)
	}
}

func (f *fallback) closeConnections() {
	if f.ownHTTPClient != nil {
		f.ownHTTPClient.CloseIdleConnections()
	}
}

// isUDPBlocked turns false with any datagram, even one that arrives after a near entry node has won the race.
// After a partial block, that takes a datagram of full size, or a fetch over UDP.
func (c *Client) isUDPBlocked() bool {
	block, counters := c.fallback.block.Load(), &c.socket.counters
	return block != nil && block.conclusiveReplies == counters.ConclusiveReplies.Load() && (block.isPartial || block.receivedBytes == counters.ReceivedBytes.Load())
}

func (c *Client) markUDPBlocked(isPartial bool) {
	if counters := &c.socket.counters; !c.isUDPBlocked() {
		c.fallback.block.Store(&udpBlock{counters.ReceivedBytes.Load(), counters.ConclusiveReplies.Load(), isPartial})
	}
}

func (c *Client) fetchOverHTTPS(ctx context.Context, request fetch.Request) (*fetch.Result, error) {
	if request.Purpose == wire.PurposeBulk {
		if err := c.fallback.bulkFetches.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		defer c.fallback.bulkFetches.Release(1)
	}
	return c.fetcher.FetchFromEntries(ctx, c.fallback.entries, request)
}
