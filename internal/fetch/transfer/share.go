package transfer

import "time"

// A TCP flow builds a queue that the controller would take for its own, and yield to entirely.

const (
	// defendedShare of the downlink's capacity is kept beside other flows. It leaves
	// them a third even if the capacity is overestimated by half.
	defendedShare = 0.4
	// gapSampleCount gaps span several batches of a radio link.
	gapSampleCount = 256
)

// gapMeter measures the capacity of a path. The chunks of a burst enter
// its queue together, so few datagrams of other flows come between them.
type gapMeter struct {
	// size bytes arrived in duration behind another chunk of their burst. Both sums decay.
	size     float64
	duration time.Duration
}

func (m *gapMeter) observeGap(size int, gap time.Duration) {
	m.size += float64(size) - m.size/gapSampleCount
	m.duration += gap - m.duration/gapSampleCount
}

// getCapacity returns an estimate that a slow or contended uplink can only lower, as does a lack of samples.
func (m *gapMeter) getCapacity() float64 {
	return m.size / (m.duration + burstDuration).Seconds()
}

// defendShare lets renoWindow grow as fast behind a long queue as it would without,
// up to defendedShare. A window of that size cannot sustain a queue by itself.
func (d *downlink) defendShare(size int, delay time.Duration) {
	if delay > queueTarget {
		d.renoWindow += float64(size) / 2
	}
	d.renoWindow = min(d.renoWindow, defendedShare*d.getCapacity()*(d.roundTrip+max(delay, d.previous.minDelay, 0)).Seconds())
}
