package transport

import "time"

const (
	// maxRequestAge is the wait after which a requester has repeated its request or asked another node.
	maxRequestAge = 500 * time.Millisecond
	// sheddingRequestAge replaces targetRequestAge while the node sheds initial requests. That bounds the queue
	// too, and a dropped request would waste the work for an admitted job.
	sheddingRequestAge = 250 * time.Millisecond
	// maxPingAge is how long a prober accepts a reply. A late one restores a node that was paused.
	maxPingAge = 30 * time.Second
	// A public host's share is hostRequestRate requests per second, about a tenth of a core.
	hostRequestRate, hostRequestBurst = 300, 1000
)

// requestClass is what the cleartext of a request shows about it.
type requestClass int

const (
	// classPing keeps a node that sheds load from being taken for dead. It is
	// first, because a starved node's whole round can outlast a probe.
	classPing requestClass = iota
	// classEstablished carries the running transfers.
	classEstablished
	classHandshake
	classCount
)

// A class is served weight times in a round, so a flood in one class locks out no other.
var requestClasses = [classCount]struct {
	weight int
	limits ageLimits
}{
	classEstablished: {16, ageLimits{maxRequestAge, targetRequestAge}},
	classPing:        {8, ageLimits{maxPingAge, maxPingAge}}, // A dropped ping causes further ones.
	classHandshake:   {1, ageLimits{maxRequestAge, targetRequestAge}},
}

// roundRobin serves one queue for each class, by weight.
type roundRobin struct {
	queues [classCount]requestQueue
	// servedCounts are those of the current round.
	servedCounts [classCount]int
}

func (r *roundRobin) takeRequest(now time.Time) *queuedRequest {
	for range 2 {
		for class := range classCount {
			if r.queues[class].length > 0 && r.servedCounts[class] < requestClasses[class].weight {
				r.servedCounts[class]++
				// Behind a backlog of pings, every prober would time out and repeat its own.
				if queue := &r.queues[class]; class == classPing && now.Sub(queue.first.arrivalTime) > maxRequestAge {
					return queue.removeLast()
				}
				return r.queues[class].removeFirst()
			}
		}
		clear(r.servedCounts[:])
	}
	return nil
}

// requestScheduler orders the requests that wait for the CPU. Those beyond their host's
// share get the time that no other needs. A crowd behind one carrier address is thus
// served while capacity is free, and takes only one share when it is not.
type requestScheduler struct {
	withinShare, beyondShare roundRobin
	length                   int
}

func (s *requestScheduler) isEmpty() bool {
	return s.length == 0
}

// addRequest reports whether the queue was full, and dropped its oldest request.
func (s *requestScheduler) addRequest(request *queuedRequest, class requestClass, now time.Time) (wasFull bool) {
	queues := &s.beyondShare.queues
	if request.isWithinShare {
		queues = &s.withinShare.queues
	}
	if wasFull = queues[class].addRequest(request, now); !wasFull {
		s.length++
	}
	return wasFull
}

// dropStale returns the numbers of requests that it dropped.
func (s *requestScheduler) dropStale(isShedding bool, now time.Time) (withinShareCount, beyondShareCount int) {
	for class, settings := range requestClasses {
		beyondShareCount += s.beyondShare.queues[class].dropStale(settings.limits, now)
		if isShedding {
			settings.limits.standing = max(settings.limits.standing, sheddingRequestAge)
		}
		withinShareCount += s.withinShare.queues[class].dropStale(settings.limits, now)
	}
	s.length -= withinShareCount + beyondShareCount
	return withinShareCount, beyondShareCount
}

// takeRequest returns nil if no request waits.
func (s *requestScheduler) takeRequest(now time.Time) *queuedRequest {
	if s.isEmpty() {
		return nil
	}
	s.length--
	if request := s.withinShare.takeRequest(now); request != nil {
		return request
	}
	return s.beyondShare.takeRequest(now)
}
