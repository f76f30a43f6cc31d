package transport

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// maxRequestAge is the wait after which a requester has repeated its request or asked another node.
	maxRequestAge = 500 * time.Millisecond
	// targetRequestAge replaces maxRequestAge while a queue is standing.
	targetRequestAge = 20 * time.Millisecond
	// standingTime is how long a queue must be served without becoming empty to be standing. It is CoDel's interval.
	standingTime = 100 * time.Millisecond
	// maxQueuedRequests bounds the memory of a queue to 2.9 MB.
	maxQueuedRequests = 2048
	// maxEstablishedRun requests of established sessions are followed by one handshake, so that they cannot lock out new wallets.
	maxEstablishedRun = 16
)

// queuedRequest is a request datagram on which no cryptography has been spent.
type queuedRequest struct {
	buffer      [MaxDatagramSize]byte
	length      int
	header      requestHeader
	from        netip.AddrPort
	arrivalTime time.Time
	next        *queuedRequest
}

var queuedRequests = sync.Pool{New: func() any { return new(queuedRequest) }}

// requestQueue is a FIFO queue that drops stale requests. A burst or a
// scheduling delay gives a queue that service empties, and its requests may be
// up to maxRequestAge old. Lasting overload gives a standing queue, which is cut
// to targetRequestAge. It is not safe for concurrent use.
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
		q.last.next = request
	}
	q.last = request
	q.length++
	return wasFull
}

func (q *requestQueue) removeFirst() *queuedRequest {
	removed := q.first
	q.first, removed.next = removed.next, nil
	q.length--
	return removed
}

// dropStale returns the number of requests that it dropped.
func (q *requestQueue) dropStale(now time.Time) (droppedCount int) {
	// One long step is a scheduling delay, and says nothing about the load.
	q.busyTime, q.updateTime = q.busyTime+min(now.Sub(q.updateTime), targetRequestAge), now
	for ; q.length > 0; droppedCount++ {
		// The last request delays no other, so dropping it early would only leave the node idle.
		isStanding := q.busyTime >= standingTime && q.length > 1
		if age := now.Sub(q.first.arrivalTime); age <= targetRequestAge || age <= maxRequestAge && !isStanding {
			break
		}
		queuedRequests.Put(q.removeFirst())
	}
	return droppedCount
}

// requestScheduler serves established sessions, which carry the running
// transfers and the probes of neighbors, before those that need a handshake.
type requestScheduler struct {
	established, handshakes requestQueue
	establishedRun          int
}

func (s *requestScheduler) isEmpty() bool {
	return s.established.length+s.handshakes.length == 0
}

// takeRequest returns a nil request if all were stale.
func (s *requestScheduler) takeRequest(now time.Time) (_ *queuedRequest, staleCount int) {
	staleCount = s.established.dropStale(now) + s.handshakes.dropStale(now)
	switch {
	case s.isEmpty():
		return nil, staleCount
	case s.handshakes.length == 0:
		return s.established.removeFirst(), staleCount
	case s.established.length > 0 && s.establishedRun < maxEstablishedRun:
		s.establishedRun++
		return s.established.removeFirst(), staleCount
	default:
		s.establishedRun = 0
		return s.handshakes.removeFirst(), staleCount
	}
}
