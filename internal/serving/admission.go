package serving

import (
	"cmp"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// A reader that requests no range for readerTimeout has finished, or uses other holders.
	readerTimeout = 150 * time.Millisecond
	// maxReaderTime is the most that one reader counts for. After that long, other holders help it.
	maxReaderTime = 200 * time.Millisecond
	// A requester that has waited is admitted to a backlog that is longer by
	// 1/waitDivisor of its wait, so the oldest requests get the capacity that becomes free.
	waitDivisor = 16
	// Readers that together use less than maxSlowReaderUtilization are limited by their own links, and delay nobody.
	maxSlowReaderUtilization = 0.7
)

// reader is a host that has been offered a payload.
type reader struct {
	// remainingTime is the send time of the bytes that it has yet to request.
	remainingTime time.Duration
	activeTime    time.Time
	isValidated   bool
	// requestedTime is the send time of the bytes that it has requested since startTime.
	requestedTime time.Duration
	startTime     time.Time
}

// computeUtilization returns the share of the uplink that r uses, once it has read for readerTimeout.
func (r reader) computeUtilization(now time.Time) (utilization float64, isMeasured bool) {
	if elapsed := now.Sub(r.startTime); r.requestedTime > 0 && elapsed > readerTimeout {
		return r.requestedTime.Seconds() / elapsed.Seconds(), true
	}
	return 0, false
}

// admission measures the uplink time that a node has promised. The uplink's own
// queue shows a burst a round trip too late, and receivers keep it short at any
// load. It does no I/O and is safe for concurrent use. The zero value is ready to use.
type admission struct {
	mutex   sync.Mutex
	readers map[netip.AddrPort]reader
}

// requester is the sender of a Get.
type requester struct {
	address     netip.AddrPort
	isValidated bool
}

// admitReader reports whether to offer a payload that occupies the uplink for
// sendTime. queueTime is the uplink's backlog, and waitTime how long holders have turned the requester away.
func (a *admission) admitReader(from requester, sendTime, queueTime, waitTime time.Duration, now time.Time) (backlog time.Duration, isAdmitted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.readers, func(_ netip.AddrPort, other reader) bool { return now.Sub(other.activeTime) > readerTimeout })
	host, backlog := wire.GetSenderKey(from.address), queueTime
	var measuredBacklog time.Duration
	var utilizationSum float64
	for otherHost, other := range a.readers {
		// Forged addresses cannot displace a validated one.
		if otherHost != host && (other.isValidated || !from.isValidated) {
			promisedTime := min(other.remainingTime, sendTime, maxReaderTime)
			backlog += promisedTime
			if utilization, isMeasured := other.computeUtilization(now); isMeasured {
				measuredBacklog, utilizationSum = measuredBacklog+promisedTime, utilizationSum+utilization
			}
		}
	}
	if utilizationSum < maxSlowReaderUtilization {
		backlog -= measuredBacklog
	}
	if backlog > min(wire.BusyBacklog+waitTime/waitDivisor, wire.MaxBacklog) {
		return backlog, false
	}
	if a.readers == nil {
		a.readers = make(map[netip.AddrPort]reader)
	}
	a.readers[host] = reader{remainingTime: sendTime, activeTime: now, isValidated: from.isValidated}
	return backlog, true
}

// observeRange moves sendTime from what was promised to address to the uplink's queue.
func (a *admission) observeRange(address netip.AddrPort, sendTime time.Duration, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	host := wire.GetSenderKey(address)
	if admitted, exists := a.readers[host]; exists {
		a.readers[host] = reader{max(0, admitted.remainingTime-sendTime), now, true, admitted.requestedTime + sendTime, cmp.Or(admitted.startTime, now)}
	}
}
