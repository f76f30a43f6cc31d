package transport

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// uplinkBurst is sent without delay. It is 17 ms of a 20 Mbit/s link, which
	// is the longest that a short reply waits behind paced data.
	uplinkBurst = 42_000
	// BackgroundPercent is the share of the uplink that repair and state transfers may use.
	BackgroundPercent = 40
	// usageHalfLife tells a sustained load from the burst after a new block.
	usageHalfLife = 8 * time.Second
)

// Priority orders the users of an Uplink.
type Priority uint8

const (
	// PriorityRelief is for the cache fills that take load off a saturated node.
	PriorityRelief Priority = iota
	// PriorityInteractive is for the reads of wallets.
	PriorityInteractive
	// PriorityBulk is for range downloads.
	PriorityBulk
	priorityCount
)

// Uplink paces what a node sends, so that queues form in the node, where they
// can be ordered and measured, and not in the modem. It is safe for concurrent use.
type Uplink struct {
	bytesPerSecond int64
	total          *rate.Limiter
	background     *rate.Limiter
	scheduler

	usageMutex sync.Mutex
	// usage is the bytes recently sent at a priority above bulk.
	usage timing.DecayingSum
}

// NewUplink returns an uplink of the given rate, or an unlimited one for 0.
func NewUplink(bytesPerSecond int64) *Uplink {
	total, background := rate.Inf, rate.Inf
	if bytesPerSecond > 0 {
		total, background = rate.Limit(bytesPerSecond), rate.Limit(bytesPerSecond)*BackgroundPercent/100
	}
	return &Uplink{
		bytesPerSecond: bytesPerSecond, total: rate.NewLimiter(total, uplinkBurst), background: rate.NewLimiter(background, uplinkBurst),
		usage: timing.DecayingSum{HalfLife: usageHalfLife},
	}
}

// MeterReplies returns a Replier whose whole replies are sent at once, but
// count against the uplink's rate.
func (u *Uplink) MeterReplies(replier Replier) Replier {
	return meteredReplier{replier, u}
}

type meteredReplier struct {
	Replier
	uplink *Uplink
}

func (r meteredReplier) Reply(message any) {
	data := wire.Encode(message)
	byteCount := CountReplyBytes(len(data))
	r.uplink.total.ReserveN(time.Now(), min(byteCount, uplinkBurst))
	r.uplink.addUsage(byteCount)
	r.ReplyFragments(0, CountFragments(len(data)), data)
}

func (u *Uplink) addUsage(byteCount int) {
	u.usageMutex.Lock()
	defer u.usageMutex.Unlock()
	u.usage.AddValue(float64(byteCount), time.Now())
}

// GetUtilization returns the fraction of the rate that data other than bulk has recently taken.
func (u *Uplink) GetUtilization() float64 {
	u.usageMutex.Lock()
	defer u.usageMutex.Unlock()
	return u.usage.GetRate(time.Now()) / float64(u.total.Limit())
}

// GetBacklog returns the time needed to send what is queued at priority or above.
func (u *Uplink) GetBacklog(priority Priority) time.Duration {
	return u.ComputeSendTime(int(max(0, -u.total.Tokens())) + u.sumQueuedBytes(priority))
}

// ComputeSendTime returns the time that byteCount bytes occupy the uplink.
func (u *Uplink) ComputeSendTime(byteCount int) time.Duration {
	if u.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(int64(byteCount) * int64(time.Second) / u.bytesPerSecond)
}

// Wait blocks until at most uplinkBurst bytes may be sent at priority.
func (u *Uplink) Wait(ctx context.Context, priority Priority, byteCount int) (err error) {
	u.TakeTurn(priority, func(throttle Throttle) { err = throttle(ctx, byteCount) })
	return err
}

// TakeTurn waits for the senders ahead, and then gives send the uplink to
// itself. Finishing one transfer after another keeps each at full speed, so its
// receiver has no reason to hedge.
func (u *Uplink) TakeTurn(priority Priority, send func(Throttle)) {
	if u.bytesPerSecond > 0 {
		u.beginTurn(priority)
		defer u.endTurn()
	}
	send(func(ctx context.Context, byteCount int) error {
		err := u.total.WaitN(ctx, byteCount)
		if err == nil && priority != PriorityBulk {
			u.addUsage(byteCount)
		}
		return err
	})
}

// WaitBackground is the Throttle of QUIC streams.
func (u *Uplink) WaitBackground(ctx context.Context, byteCount int) error {
	byteCount = CountReplyBytes(byteCount) // QUIC's overhead per packet is about that of a reply.
	if err := u.background.WaitN(ctx, byteCount); err != nil {
		return err
	}
	return u.Wait(ctx, PriorityBulk, byteCount)
}
