// Package link applies the link model of package netsim, and network partitions,
// to real sockets in real time, by wrapping a transport.Socket.
//
// The datagrams of one system call stay one system call, made when the last of
// them is due, so a datagram can be late by the batch's serialization time but is
// never early. A link that sets a queue, a downlink or an access network limits
// that error to maxBatchSpan. An idle Link has no running timer. A Driver and envelopes
// save CPU time, and leave the model unchanged.
//
// Link, Filter and their sockets are safe for concurrent use.
package link

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// maxBatchSpan is small beside the shortest queue and round trip of the field profile.
	maxBatchSpan = 2 * time.Millisecond
	// A batch of up to maxShortBatchCount packets is a reply whose spacing the receiver measures.
	maxShortBatchCount = 4
	maxShortBatchSpan  = 500 * time.Microsecond
)

// timer is the part of *time.Timer that a Link uses. The result of Reset is ignored.
type timer interface {
	Reset(delay time.Duration) bool
}

// Link is the link that all sockets of one process or client share.
type Link struct {
	// Impairer may be set before the first use. It has no effect on the zero netsim.Config.
	Impairer *Impairer

	config    netsim.Config
	epoch     time.Time
	batchSpan time.Duration
	// driver is nil unless it runs the timer.
	driver *Driver

	mutex   sync.Mutex
	host    *netsim.Host
	seeds   rand.PCG
	batches netsim.Timeline[*batch]
	// receiveTime is when the latest packet reached the downlink.
	receiveTime time.Duration
	// queuedBytes is the size of batches.
	queuedBytes int
	timer       timer
	// timerDue is the due time for which timer is running, or -1.
	timerDue time.Duration
	// isDelivering is true while deliverDue runs. A single goroutine preserves order.
	isDelivering bool
}

// New returns a Link whose random draws follow from seed.
func New(config netsim.Config, seed uint64) *Link {
	link := &Link{config: config, epoch: time.Now(), batchSpan: math.MaxInt64, host: netsim.NewHost(config, seed), timerDue: -1}
	link.seeds.Seed(seed, 1)
	if config.Queue != 0 || config.ShapesIngress() {
		link.batchSpan = maxBatchSpan
	}
	return link
}

// NewForProcess is like New, but the Link has a kernel timer and a goroutine for
// the life of the process. Each expiry of a runtime timer also wakes the runtime's
// monitor thread, which is a cost that a node on a real link does not have.
func NewForProcess(config netsim.Config, seed uint64) (link *Link, err error) {
	link = New(config, seed)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.timer, err = newKernelTimer(link.deliverDue)
	return link, err
}

// GetCounters returns the counters of both directions. The downlink counts the
// datagrams of sockets only if the link's Config.ShapesIngress.
func (l *Link) GetCounters() (uplink, downlink netsim.Counters) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.host.GetCounters()
}

// GetQueueDelays returns how long a packet would now wait for each direction.
func (l *Link) GetQueueDelays() (uplink, downlink time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.host.GetQueueDelays(time.Since(l.epoch))
}

// ForwardPacket passes a copy of an IP packet through the uplink of l and the
// downlink of destination, and then to deliver, which must not block or retain it.
// The addresses from and to select the regions.
func (l *Link) ForwardPacket(packet []byte, from, to netip.Addr, destination *Link, deliver func([]byte)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sendBatch(from, batch{data: packet, segmentSize: len(packet), peer: netip.AddrPortFrom(to, 0), deliver: func(sent *batch) {
		sent.deliver = func(received *batch) {
			deliver(received.data)
			received.free()
		}
		destination.receiveBatch(*sent, sent.dueTime)
		sent.free()
	}})
}

// sendBatch returns how often b.deliver will be called. It requires l.mutex.
func (l *Link) sendBatch(from netip.Addr, b batch) (runCount int) {
	now := time.Since(l.epoch)
	return l.scheduleBatch(b, func(size int) (time.Duration, bool) { return l.sendPacket(now, size, from, b.peer) })
}

// sendPacket requires l.mutex.
func (l *Link) sendPacket(now time.Duration, size int, from netip.Addr, to netip.AddrPort) (time.Duration, bool) {
	return l.Impairer.impairPacket(l.host.Send(now, size, from, to))
}

// receiveBatch counts from arrivalTime, so the delay of this process does not add to that of the downlink.
func (l *Link) receiveBatch(b batch, arrivalTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.receiveTime = max(l.receiveTime, arrivalTime.Sub(l.epoch))
	l.scheduleBatch(b, func(size int) (time.Duration, bool) { return l.host.Receive(l.receiveTime, size) })
}

// maxQueuedBytes bounds the memory of a link that has no rate limit. It permits
// 25 Gbit/s at a one-way delay of 40 ms.
const maxQueuedBytes = 128 << 20

// scheduleBatch requires l.mutex.
func (l *Link) scheduleBatch(b batch, pass func(size int) (time.Duration, bool)) (runCount int) {
	if l.queuedBytes >= maxQueuedBytes {
		return 0
	}
	defer l.updateTimer()
	return b.splitIntoRuns(l.batchSpan, pass, func(due time.Duration, run *batch) {
		l.queuedBytes += len(run.data)
		run.dueTime = l.epoch.Add(due)
		l.batches.Add(due, run)
	})
}

// updateTimer requires l.mutex.
func (l *Link) updateTimer() {
	due, exists := l.batches.GetNextTime()
	if l.isDelivering || !exists || due == l.timerDue {
		return
	}
	l.timerDue = due
	delay := due - time.Since(l.epoch)
	if l.timer == nil {
		l.timer = time.AfterFunc(delay, l.deliverDue)
	} else {
		l.timer.Reset(delay)
	}
}

func (l *Link) deliverDue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDelivering {
		return
	}
	l.isDelivering, l.timerDue = true, -1
	for {
		next, isDue := l.batches.PopDue(time.Since(l.epoch))
		if !isDue {
			break
		}
		l.queuedBytes -= len(next.data)
		l.mutex.Unlock()
		next.deliver(next)
		l.mutex.Lock()
	}
	l.isDelivering = false
	l.updateTimer()
}
