package quicstream

import (
	"slices"
	"time"
)

const (
	// The floor is recomputed stepsPerRoundTrip times in a round trip, so that it can double in each.
	stepsPerRoundTrip = 4
	// maxStepCount covers 4 round trips, which outlast the recovery from a loss, and soon forget a former link.
	maxStepCount = 4 * stepsPerRoundTrip
	// queueDelay is the queue that the floor allows. It covers jitter and delayed acknowledgments, and fits a buffer of 50 ms.
	queueDelay = 35 * time.Millisecond
	// While the rate rises by minGrowth in a round trip and no queue forms, the floor is startupGain times the delivered bytes.
	minGrowth   = 1.15
	startupGain = 2.0
	// Above maxLossShare, the floor itself probably overflows a short queue or a policer. A weak radio loses 2 to 3%.
	maxLossShare = 0.08
)

// sendProgress is the state of a connection's sender at one time. The byte counts are cumulative.
type sendProgress struct {
	time                          time.Time
	ackedBytes, lostBytes         int64
	minRoundTrip, latestRoundTrip time.Duration
}

type progressStep struct {
	sendProgress
	// deliveryRate is the acknowledged bytes per second during the round trip that ends with this step.
	deliveryRate float64
}

// windowFloor computes the least congestion window of a connection: the bytes that its path has recently
// delivered in a round trip with a short queue. Neither a radio's loss nor its jitter then limits
// the rate, while a loss behind a long queue still lowers the window, as in TCP Westwood.
// It does no I/O, and is not safe for concurrent use. See journal/page-throughput.md.
type windowFloor struct {
	// steps are the latest ones, oldest first.
	steps []progressStep
	size  int64
}

// updateSize returns the floor in bytes. It is 0 at first, and under heavy loss.
func (f *windowFloor) updateSize(progress sendProgress) int64 {
	count := len(f.steps)
	if count == 0 {
		f.steps = append(f.steps, progressStep{sendProgress: progress})
		return 0
	}
	if progress.time.Sub(f.steps[count-1].time) <= progress.latestRoundTrip/stepsPerRoundTrip {
		return f.size
	}
	previous := f.steps[max(count-stepsPerRoundTrip, 0)]
	elapsed := max(progress.time.Sub(previous.time), progress.minRoundTrip)
	newest := progressStep{progress, float64(progress.ackedBytes-previous.ackedBytes) / elapsed.Seconds()}
	if count == maxStepCount {
		f.steps = slices.Delete(f.steps, 0, 1)
	}
	f.steps = append(f.steps, newest)
	f.size = f.computeSize(newest, previous)
	return f.size
}

// computeSize takes the newest step, and that of one round trip before.
func (f *windowFloor) computeSize(newest, previous progressStep) int64 {
	lostBytes := newest.lostBytes - f.steps[0].lostBytes
	ackedBytes := newest.ackedBytes - f.steps[0].ackedBytes
	if float64(lostBytes) > maxLossShare*float64(lostBytes+ackedBytes) {
		return 0
	}
	var maxRate float64
	for _, step := range f.steps {
		maxRate = max(maxRate, step.deliveryRate)
	}
	targetRoundTrip := newest.minRoundTrip + queueDelay
	size := maxRate * targetRoundTrip.Seconds()
	if newest.latestRoundTrip < targetRoundTrip && newest.deliveryRate >= minGrowth*previous.deliveryRate {
		size = max(size, startupGain*newest.deliveryRate*newest.latestRoundTrip.Seconds())
	}
	return int64(size)
}
