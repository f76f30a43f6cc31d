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

// observeGap measures the link's capacity. The chunks of a credit enter
// its queue together, so few datagrams of other flows come between them.
func (d *downlink) observeGap(size int, gap time.Duration) {
	d.gapSize += float64(size) - d.gapSize/gapSampleCount
	d.gapDuration += gap - d.gapDuration/gapSampleCount
}

// getCapacity returns an estimate that a slow or contended uplink can only lower.
func (d *downlink) getCapacity() float64 {
	return d.gapSize / (d.gapDuration + burstDuration).Seconds()
}

// defendShare lets renoWindow grow as fast behind a long queue as it would without,
// up to defendedShare. A window of that size cannot sustain a queue by itself.
func (d *downlink) defendShare(size int, delay time.Duration) {
	if delay > queueTarget {
		d.renoWindow += float64(size) / 2
	}
	d.renoWindow = min(d.renoWindow, defendedShare*d.getCapacity()*(d.roundTrip+max(delay, d.previous.minDelay, 0)).Seconds())
}
