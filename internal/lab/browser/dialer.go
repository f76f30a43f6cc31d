package browser

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
)

// Chromium starts one handshake of a page at a time. While others count, it first waits 0.5 to 1.5 times
// baseHandshakeDelay, doubled for each further one. A failed handshake counts for handshakePenalty more.
const baseHandshakeDelay = 10 * time.Millisecond

// holderPenalty is that of sdk/js/src/mesh/dialer.ts, which gives its reason.
const holderPenalty = 5 * time.Minute

// dialer opens the sessions of one page, with the delays of Chromium.
type dialer struct {
	transport *quic.Transport

	mutex        sync.Mutex
	pendingCount int
	// startTime is that of the latest handshake. It may be in the future.
	startTime    time.Time
	failureTimes []time.Time
	// penaltyEndTimes has the holders that have failed or stalled.
	penaltyEndTimes map[netip.AddrPort]time.Time
}

func (d *dialer) penalizeHolder(holder gateway.Holder) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.penaltyEndTimes[holder.Address] = time.Now().Add(holderPenalty)
}

func (d *dialer) isPenalized(holder gateway.Holder) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Now().Before(d.penaltyEndTimes[holder.Address])
}

// openSession is dialSession.
func (d *dialer) openSession(ctx context.Context, node gateway.Holder, firstPath string) (session, error) {
	time.Sleep(d.scheduleHandshake())
	opened, err := dialSession(ctx, d.transport, node, firstPath)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pendingCount--
	if err != nil {
		d.failureTimes = append(d.failureTimes, time.Now())
	}
	return opened, err
}

func (d *dialer) scheduleHandshake() time.Duration {
	failureCount := d.countFailures()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.startTime = time.Now().Add(max(time.Until(d.startTime), 0))
	if count := d.pendingCount + failureCount; count > 0 {
		delay := baseHandshakeDelay << (count - 1)
		d.startTime = d.startTime.Add(delay/2 + rand.N(delay))
	}
	d.pendingCount++
	return time.Until(d.startTime)
}

// countFailures returns the failed handshakes that still count.
func (d *dialer) countFailures() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failureTimes = slices.DeleteFunc(d.failureTimes, func(failureTime time.Time) bool {
		return time.Since(failureTime) >= handshakePenalty
	})
	return len(d.failureTimes)
}

// countDelayingHandshakes returns the handshakes that would delay a new one.
func (d *dialer) countDelayingHandshakes() int {
	failureCount := d.countFailures()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pendingCount + failureCount
}
