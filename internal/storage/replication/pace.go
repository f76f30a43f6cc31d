package replication

import (
	"context"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// A receiver aborts a transfer that takes 5 s for paceSampleSize bytes. See transport.EnforceProgress.
const (
	paceSampleSize = 16 << 10
	// slowSampleTime is half of the receiver's timeout, because its samples begin at other offsets.
	slowSampleTime = 2500 * time.Millisecond
	// A transfer within fastSampleTime can lose half of its rate without becoming slow.
	fastSampleTime = time.Second
	// A sender from LimitRate writes one packet at a time, at 6 kB/s. That is nearly twice the receiver's minimum.
	limitedGrantSize, limitedGrantInterval = 1080, 180 * time.Millisecond
)

// Pace describes the slowest paceSampleSize bytes of a transfer. It is zero if nothing was sent.
type Pace struct {
	// sampleTime includes throttleTime, the wait for the sender's own throttle.
	sampleTime, throttleTime time.Duration
	hasContent               bool
}

// IsSlow reports whether the transfer came near the receiver's timeout.
func (p Pace) IsSlow() bool { return p.sampleTime >= slowSampleTime }

// IsFast reports whether the transfer leaves room for a concurrent one.
func (p Pace) IsFast() bool { return p.hasContent && p.sampleTime < fastSampleTime }

// IsThrottled reports whether the sender's own throttle made the transfer slow.
func (p Pace) IsThrottled() bool { return p.IsSlow() && p.throttleTime > p.sampleTime/2 }

// LimitRate returns a copy of s without bursts. A link with a short queue drops most of a
// new connection's first window, and the receiver can time out before that is retransmitted.
func (s Sender) LimitRate() *Sender {
	if throttle := s.UrgentThrottle; throttle != nil {
		s.Throttle, s.UrgentThrottle = func(ctx context.Context, to netip.AddrPort, byteCount int) (int, error) {
			if !timing.Sleep(ctx, limitedGrantInterval) {
				return 0, ctx.Err()
			}
			return throttle(ctx, to, min(byteCount, limitedGrantSize))
		}, nil
	}
	return &s
}

// paceMeter measures one transfer between the calls of its throttle.
type paceMeter struct {
	sender  *Sender
	slowest Pace
	// The remaining fields describe the current sample.
	startTime    time.Time
	throttleTime time.Duration
	byteCount    int
}

// awaitGrant implements transport.Throttle.
func (m *paceMeter) awaitGrant(ctx context.Context, to netip.AddrPort, byteCount int) (grantedCount int, err error) {
	if m.byteCount == 0 || m.byteCount >= paceSampleSize {
		m.finishSample()
	}
	throttle, callTime := m.sender.Throttle, time.Now()
	if m.sender.UrgentThrottle != nil && callTime.Sub(m.startTime) >= fastSampleTime {
		throttle = m.sender.UrgentThrottle
	}
	grantedCount, err = throttle(ctx, to, byteCount)
	m.throttleTime, m.byteCount = m.throttleTime+time.Since(callTime), m.byteCount+grantedCount
	return grantedCount, err
}

// finishSample starts the next sample, and returns the pace so far.
func (m *paceMeter) finishSample() Pace {
	if elapsed := time.Since(m.startTime); m.byteCount > 0 && elapsed >= m.slowest.sampleTime {
		m.slowest = Pace{elapsed, m.throttleTime, true}
	}
	m.startTime, m.throttleTime, m.byteCount = time.Now(), 0, 0
	return m.slowest
}

// getThrottle returns nil if the sender has no throttle.
func (m *paceMeter) getThrottle() transport.Throttle {
	if m.sender.Throttle == nil {
		return nil
	}
	return m.awaitGrant
}
