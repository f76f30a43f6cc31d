package gatewayclient

import "time"

// These are the constants of sdk/js/src/mesh/downlink.ts, which gives their reasons.
const (
	initialLatency        = 200 * time.Millisecond
	minHedgeDelay         = 150 * time.Millisecond
	maxDeferral           = 1200 * time.Millisecond
	initialBytesPerSecond = 200_000
	rateDecay             = 0.75
)

// downlink is what the queries of one pool have measured. The mutex of the pool guards it.
type downlink struct {
	latency time.Duration
	// bytesPerSecond is the recent peak of all streamCount arriving responses together.
	bytesPerSecond          float64
	streamCount, windowSize int
	windowStart             time.Time
}

func (d *downlink) getHedgeDelay() time.Duration { return max(2*d.latency, minHedgeDelay) }

func (d *downlink) getTransferTime(size int) time.Duration {
	return scaleDuration(time.Second, float64(size)/d.bytesPerSecond)
}

// canWaitBehind reports whether a request of startedAt can wait behind another. A much earlier one cannot, or steady traffic would defer it forever.
func (d *downlink) canWaitBehind(startedAt, otherStartedAt time.Time) bool {
	return otherStartedAt.Sub(startedAt) <= d.getHedgeDelay()
}

// recordBytes lowers the rate only while a response continues, because an idle link shows nothing.
func (d *downlink) recordBytes(byteCount int, isContinued bool, now time.Time) {
	if now.Sub(d.windowStart) >= d.getHedgeDelay() {
		if d.windowStart, d.windowSize = now, 0; isContinued {
			d.bytesPerSecond *= rateDecay
		}
	}
	d.windowSize += byteCount
	d.bytesPerSecond = max(d.bytesPerSecond, float64(d.windowSize)/d.getHedgeDelay().Seconds())
}
