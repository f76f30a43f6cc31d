// Package uplink paces what a node sends, so that queues form in the node, where
// they can be ordered and measured, and not in its owner's modem.
//
// The scheduler divides the rate among priorities and hosts. The estimator learns
// that rate from the one-way delay of probes to three peers, the reflectors, and
// takes no input from requesters. Neither does I/O or reads a clock; Uplink drives
// them. Budget bounds the bytes of a calendar month.
package uplink

import (
	"context"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// usageHalfLife tells a sustained load from the burst after a new block.
	usageHalfLife = 8 * time.Second
	// Above maxSpareUtilization, a volunteer does no optional work.
	maxSpareUtilization = 0.4
	// maxShortReplySize holds an envelope and its referrals. A longer reply takes turns like a range.
	maxShortReplySize = 4 * transport.FragmentSize
	// A reply is dropped if its requester would time out first, at maxReplyBacklog.
	maxReplyBacklog = 3 * time.Second
	// Datagrams that bypass the queues leave a quarter of the rate to those that wait in them.
	maxReservedShare = 0.75
)

// Uplink is the sender of one node. It is safe for concurrent use.
type Uplink struct {
	prober prober

	mutex     sync.Mutex
	scheduler scheduler
	estimator estimator
	// reservations paces ReserveDatagram.
	reservations pacer
	// usage is the bytes recently sent at a priority above bulk.
	usage timing.DecayingSum
	// isSending is set while a goroutine sends batches. Having only one keeps their order.
	isSending bool
	timer     *time.Timer
}

// New returns the uplink of endpoint. It never exceeds ceiling bytes per second,
// unless that is 0. listPeers returns a random sample of live peers.
func New(ceiling int64, endpoint *transport.Endpoint, listPeers func() []wire.Contact) *Uplink {
	return &Uplink{
		prober:    prober{endpoint: endpoint, listPeers: listPeers, epoch: time.Now()},
		scheduler: scheduler{backgroundRate: float64(ceiling) * BackgroundPercent / 100},
		estimator: newEstimator(float64(ceiling), time.Now()), usage: timing.DecayingSum{HalfLife: usageHalfLife},
	}
}

// GetRate returns the current rate in bytes per second.
func (u *Uplink) GetRate() float64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.estimator.getRate(time.Now())
}

// GetPayloadRate is like GetRate, without the headers of the datagrams.
func (u *Uplink) GetPayloadRate() uint32 {
	return uint32(min(u.GetRate()*transport.FragmentSize/float64(transport.CountReplyBytes(transport.FragmentSize)), math.MaxUint32))
}

// HasSpareCapacity reports whether data above PriorityBulk has recently left most of the rate unused.
func (u *Uplink) HasSpareCapacity() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	return u.usage.GetRate(now) <= maxSpareUtilization*u.estimator.getRate(now)
}

// GetBacklog returns the time for which queued data would delay a new transfer to
// the host at to. Another host's data counts only up to its fair share.
func (u *Uplink) GetBacklog(to netip.AddrPort, priority Priority) time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	return u.scheduler.getBacklog(now, u.estimator.getRate(now), wire.GetSenderKey(to), priority)
}

// ReserveDatagram reports whether the caller may send byteCount bytes, packet headers
// included, at once and ahead of the queued data. If so, it counts them.
func (u *Uplink) ReserveDatagram(byteCount int) bool {
	u.mutex.Lock()
	now := time.Now()
	if u.reservations.dueTime.Sub(now) > batchTime {
		u.mutex.Unlock()
		return false
	}
	rate := u.estimator.getRate(now)
	u.reservations.addBytes(now, byteCount, maxReservedShare*rate)
	u.scheduler.total.addBytes(now, byteCount, rate)
	dueProbe := u.countBytes(now, PriorityReply, byteCount, byteCount)
	u.mutex.Unlock()
	u.sendProbe(dueProbe)
	return true
}

// ComputeSendTime returns the time that byteCount bytes occupy the uplink.
func (u *Uplink) ComputeSendTime(byteCount int) time.Duration {
	return computeSendTime(byteCount, u.GetRate())
}

// SendFragments queues data as the fragments from firstIndex on of the reply to request, which has
// fragmentCount in all. It does not block. The transfers of one address and priority leave in the order of the calls.
func (u *Uplink) SendFragments(request *transport.Request, priority Priority, firstIndex, fragmentCount int, data []byte) {
	u.submitTransfer(request.From, newReplyTransfer(request, priority, firstIndex, fragmentCount, data))
}

// SendRange is like SendFragments for a whole reply.
func (u *Uplink) SendRange(request *transport.Request, priority Priority, pacing Pacing, data []byte) {
	paced := newReplyTransfer(request, priority, 0, transport.CountFragments(len(data)), data)
	paced.pacing = pacing
	u.submitTransfer(request.From, paced)
}

func newReplyTransfer(request *transport.Request, priority Priority, firstIndex, fragmentCount int, data []byte) *transfer {
	return &transfer{priority: priority, size: len(data), message: request.Message, write: func(offset, size int) {
		request.ReplyFragments(firstIndex+offset/transport.FragmentSize, fragmentCount, data[offset:offset+size])
	}}
}

// CancelReplies discards what is queued for those requests from the address to that isCanceled selects.
func (u *Uplink) CancelReplies(to netip.AddrPort, priority Priority, isCanceled func(wire.Request) bool) {
	u.removeTransfers(to, priority, func(queued *transfer) bool { return queued.port == to.Port() && isCanceled(queued.message) })
}

// NewThrottle returns the throttle of the streams of priority. Their overhead per packet is about that of a reply.
func (u *Uplink) NewThrottle(priority Priority) transport.Throttle {
	return u.newThrottle(priority, false)
}

// NewBurstThrottle is NewThrottle with grants of streamBurstTime. They take less CPU, and delay other data by that time.
func (u *Uplink) NewBurstThrottle(priority Priority) transport.Throttle {
	return u.newThrottle(priority, true)
}

func (u *Uplink) newThrottle(priority Priority, isBurst bool) transport.Throttle {
	return func(ctx context.Context, to netip.AddrPort, byteCount int) (grantedCount int, err error) {
		granted := make(chan int, 1)
		waiting := &transfer{priority: priority, size: byteCount, isSingleBatch: true, isBurst: isBurst}
		waiting.write = func(_, size int) { granted <- size }
		u.submitTransfer(to, waiting)
		select {
		case grantedCount = <-granted:
		case <-ctx.Done():
			u.removeTransfers(to, priority, func(queued *transfer) bool { return queued == waiting })
		}
		return grantedCount, ctx.Err()
	}
}

// ScheduleReplies makes the Reply method of request go through the uplink. ReplyFragments stays direct.
func (u *Uplink) ScheduleReplies(request *transport.Request) {
	request.Replier = scheduledReplier{request.Replier, u, request}
}

type scheduledReplier struct {
	transport.Replier
	uplink  *Uplink
	request *transport.Request
}

func (r scheduledReplier) Reply(message any) {
	data, priority := wire.Encode(message), PriorityReply
	if !r.request.IsValidated && len(data) > r.request.ReplyLimit {
		r.RequireValidation() // The requester must not be charged for data that is never sent.
		return
	}
	if len(data) > maxShortReplySize {
		priority = PriorityInteractive
	}
	if r.uplink.GetBacklog(r.request.From, priority) <= maxReplyBacklog {
		r.uplink.SendFragments(r.request, priority, 0, transport.CountFragments(len(data)), data)
	}
}

func (u *Uplink) submitTransfer(to netip.AddrPort, submitted *transfer) {
	submitted.host, submitted.port = wire.GetSenderKey(to), to.Port()
	u.mutex.Lock()
	u.scheduler.addTransfer(submitted)
	u.mutex.Unlock()
	u.sendDueBatches()
}

func (u *Uplink) removeTransfers(to netip.AddrPort, priority Priority, isRemoved func(*transfer) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.scheduler.removeTransfers(wire.GetSenderKey(to), priority, isRemoved)
}

// sendDueBatches sends on the caller's goroutine, so an idle uplink adds no wakeup to a reply.
func (u *Uplink) sendDueBatches() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for !u.isSending {
		now := time.Now()
		u.scheduler.yieldingRate = u.estimator.getYieldingRate(now)
		due, delay := u.scheduler.takeBatch(now, u.estimator.getRate(now))
		if due.transfer == nil {
			u.setTimer(delay)
			return
		}
		dueProbe := u.countBytes(now, due.transfer.priority, transport.CountReplyBytes(due.size), due.transfer.size-due.offset)
		u.isSending = true
		u.mutex.Unlock()
		u.sendProbe(dueProbe) // It goes first, when a full queue has had time to make room for it.
		due.transfer.write(due.offset, due.size)
		u.mutex.Lock()
		u.isSending = false
	}
}

// countBytes requires u.mutex. It returns the probe to send before wireBytes of
// a transfer that has remainingSize left, or nil.
func (u *Uplink) countBytes(now time.Time, priority Priority, wireBytes, remainingSize int) *probe {
	if priority < PriorityBulk {
		u.usage.AddValue(float64(wireBytes), now)
	}
	dueProbe, needsPause := u.estimator.planner.addBatch(now, u.estimator.getRate(now), wireBytes, remainingSize)
	if needsPause {
		u.scheduler.total.addPause(now, pauseTime)
	}
	return dueProbe
}

// sendProbe does nothing if dueProbe is nil.
func (u *Uplink) sendProbe(dueProbe *probe) {
	if dueProbe != nil {
		u.prober.sendProbe(func(delay time.Duration) {
			u.mutex.Lock()
			defer u.mutex.Unlock()
			u.estimator.addSample(time.Now(), dueProbe, delay)
		})
	}
}

// setTimer requires u.mutex. A delay of 0 needs no timer.
func (u *Uplink) setTimer(delay time.Duration) {
	switch {
	case delay == 0:
	case u.timer == nil:
		u.timer = time.AfterFunc(delay, u.sendDueBatches)
	default:
		u.timer.Reset(delay)
	}
}
