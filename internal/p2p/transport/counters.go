package transport

import (
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Cause is why a request is sent. It travels with the request, so new values go
// at the end. It is the requester's claim, and serves only as a label of metrics.
type Cause uint8

// The values of Cause. docs/metrics.md describes them.
const (
	CauseUnspecified Cause = iota
	CauseFirstWave
	CauseReferral
	CauseHedge
	CauseRetry
	CauseTransfer
	CauseFill
	CauseGateway
	CauseValidation
	CauseProbe
	CauseDiscovery
	CauseDeletion
	causeCount
)

func (c Cause) String() string {
	return [causeCount]string{"unspecified", "first_wave", "referral", "hedge", "retry", "transfer", "fill", "gateway", "validation", "probe", "discovery", "deletion"}[c]
}

// DropReason is why a request or a connection was not served.
type DropReason uint8

// The values of DropReason. docs/metrics.md describes them.
const (
	DropStale DropReason = iota
	DropQueueFull
	DropRateLimit
	DropQuota
	DropUplink
	DropBanned
	DropShed
	DropRedirected
	DropReasonCount
)

func (r DropReason) String() string {
	return [DropReasonCount]string{"stale", "queue_full", "rate_limit", "quota", "uplink", "banned", "shed", "redirected"}[r]
}

// RequestLabels selects one count of requests.
type RequestLabels struct {
	// Direction is "sent" or "received".
	Direction string
	// Type is the name of the message.
	Type  string
	Cause Cause
}

// Counters accumulate the traffic of one or more endpoints. The zero value is
// ready to use, and it is safe for concurrent use.
type Counters struct {
	// SentBytes and ReceivedBytes include IP and UDP headers.
	SentBytes, ReceivedBytes       atomic.Uint64
	SentRequests, ReceivedRequests atomic.Uint64
	// ConclusiveReplies are the authenticated fragments of full size, which show that the path carries payloads, and the signals that a peer is busy.
	ConclusiveReplies atomic.Uint64
	// MalformedMessages are oversized, truncated, undecryptable, or of another version or network.
	MalformedMessages atomic.Uint64
	// ForeignRequest is the latest request of this network with another protocol version, or nil.
	ForeignRequest atomic.Pointer[ForeignRequest]
	// DroppedRequests is the sum of DropsByReason.
	DroppedRequests atomic.Uint64
	DropsByReason   [DropReasonCount]atomic.Uint64

	mutex         sync.Mutex
	requestCounts []requestCount
}

// ForeignRequest describes an unauthenticated request of another protocol version.
type ForeignRequest struct {
	From    netip.AddrPort
	Version uint8
}

// requestKey is RequestLabels without strings, which each request would have to look up and hash.
type requestKey struct {
	messageType reflect.Type
	cause       Cause
	isSent      bool
}

type requestCount struct {
	requestKey
	count uint64
}

// AddDrops counts dropCount requests or connections that were not served.
func (c *Counters) AddDrops(reason DropReason, dropCount int) {
	c.DroppedRequests.Add(uint64(dropCount))
	c.DropsByReason[reason].Add(uint64(dropCount))
}

// AddReceivedRequest counts a request. A nil request is one for the time.
func (c *Counters) AddReceivedRequest(request wire.Request, cause Cause) {
	c.ReceivedRequests.Add(1)
	c.addRequest(requestKey{reflect.TypeOf(request), cause, false})
}

func (c *Counters) addSentRequest(messageType reflect.Type, cause Cause) {
	c.SentRequests.Add(1)
	c.addRequest(requestKey{messageType, cause, true})
}

func (k requestKey) getLabels() RequestLabels {
	labels := RequestLabels{"received", "Time", k.cause}
	if k.isSent {
		labels.Direction = "sent"
	}
	if k.messageType != nil {
		labels.Type = k.messageType.Elem().Name()
	}
	return labels
}

func (c *Counters) addRequest(key requestKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.requestCounts {
		if counted := &c.requestCounts[index]; counted.requestKey == key {
			counted.count++
			return
		}
	}
	c.requestCounts = append(c.requestCounts, requestCount{key, 1})
}

// GetRequestCounts returns the counts that are not zero.
func (c *Counters) GetRequestCounts() map[RequestLabels]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := make(map[RequestLabels]uint64, len(c.requestCounts))
	for _, counted := range c.requestCounts {
		counts[counted.getLabels()] = counted.count
	}
	return counts
}
