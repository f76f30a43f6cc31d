package transport

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// targetRequestAge replaces maxRequestAge while a queue is standing.
	targetRequestAge = 20 * time.Millisecond
	// standingTime is how long a queue must be served without becoming empty to be standing. It is CoDel's interval.
	standingTime = 100 * time.Millisecond
	// maxQueuedRequests bounds the memory of a queue to 1.4 MB.
	maxQueuedRequests = 1024
)

// queuedRequest is a request datagram on which no cryptography has been spent.
type queuedRequest struct {
	buffer      [MaxDatagramSize]byte
	length      int
	header      requestHeader
	from        netip.AddrPort
	arrivalTime time.Time
	// isWithinShare is false if the sender has exceeded hostRequestRate.
	isWithinShare  bool
	previous, next *queuedRequest
}

var queuedRequests = sync.Pool{New: func() any { return new(queuedRequest) }}

// ageLimits are the ages beyond which a request is stale, in each state of its queue.
type ageLimits struct {
	transient, standing time.Duration
}

// requestQueue is a FIFO queue that drops stale requests. A burst or a
// scheduling delay gives a queue that service empties. Lasting overload gives a
// standing queue, which adds delay and no throughput. It is not safe for concurrent use.
type requestQueue struct {
	first, last *queuedRequest
	length      int
	// busyTime is the service time since the queue was last empty, up to updateTime.
	busyTime   time.Duration
	updateTime time.Time
}

// addRequest reports whether the queue was full, and dropped its oldest request.
func (q *requestQueue) addRequest(request *queuedRequest, now time.Time) (wasFull bool) {
	if wasFull = q.length == maxQueuedRequests; wasFull {
		queuedRequests.Put(q.removeFirst())
	}
	if q.length == 0 {
		*q = requestQueue{first: request, updateTime: now}
	} else {
		q.last.next, request.previous = request, q.last
	}
	q.last = request
	q.length++
	return wasFull
}

func (q *requestQueue) removeFirst() *queuedRequest {
	removed := q.first
	if q.first, removed.next = removed.next, nil; q.first != nil {
		q.first.previous = nil
	}
	q.length--
	return removed
}

func (q *requestQueue) removeLast() *queuedRequest {
	if q.length == 1 {
		return q.removeFirst()
	}
	removed := q.last
	q.last, removed.previous = removed.previous, nil
	q.last.next = nil
	q.length--
	return removed
}

// dropStale returns the number of requests that it dropped.
func (q *requestQueue) dropStale(limits ageLimits, now time.Time) (droppedCount int) {
	// One long step is a scheduling delay, and says nothing about the load.
	q.busyTime, q.updateTime = q.busyTime+min(now.Sub(q.updateTime), targetRequestAge), now
	for ; q.length > 0; droppedCount++ {
		maxAge := limits.transient
		// The last request delays no other, so dropping it early would only leave the node idle.
		if q.busyTime >= standingTime && q.length > 1 {
			maxAge = limits.standing
		}
		if now.Sub(q.first.arrivalTime) <= maxAge {
			break
		}
		queuedRequests.Put(q.removeFirst())
	}
	return droppedCount
}
