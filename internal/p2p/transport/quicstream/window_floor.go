package quicstream

import (
	"slices"
	"time"
)

const (
	// The floor is recomputed stepsPerRoundTrip times in a round trip, so that it can grow in each.
	stepsPerRoundTrip = 4
	// maxStepCount covers 4 round trips, which outlast the recovery from a loss, and soon forget a former link.
	maxStepCount = 4 * stepsPerRoundTrip
	// The floor allows a queue of maxQueueDelay, or of one round trip if that is shorter. This excess raises
	// the rate until a link limits it, covers jitter and delayed acknowledgments, and fits a buffer of 50 ms.
	maxQueueDelay = 45 * time.Millisecond
	// Above maxLossShare, the floor itself probably overflows a short queue or a policer.
	// A weak radio loses 2%, and up to 8% by chance in 4 round trips.
	maxLossShare = 0.12
	// A path below maxNearRoundTrip has no cellular link. A browser's first sample is up to 15 ms too long.
	maxNearRoundTrip = 70 * time.Millisecond
	// Such a path starts at nearInitialRate bytes per second, which fills the median uplink at once.
	// Jitter ends quic-go's slow start early, so a smaller window would last for several round trips.
	nearInitialRate = 2_500_000
	// maxSharedInitialWindow applies if other new connections may share the downlink: three fill a wifi link at once.
	maxSharedInitialWindow = 80_000
	// cellularInitialWindow is half a round trip faster than quic-go's 38 kB, and fits a cellular link with a short
	// queue. It would overflow a weak link, whose round trip exceeds maxCellularRoundTrip.
	cellularInitialWindow = 60_000
	maxCellularRoundTrip  = 150 * time.Millisecond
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

// getInitialWindow returns the least window of a connection that has yet to send its first one, or else 0.
func (p sendProgress) getInitialWindow(isSoleSender bool) int64 {
	size := int64(cellularInitialWindow)
	if p.minRoundTrip < maxNearRoundTrip {
		size = int64(nearInitialRate * p.minRoundTrip.Seconds())
	}
	if !isSoleSender {
		size = min(size, maxSharedInitialWindow)
	}
	if p.minRoundTrip >= maxCellularRoundTrip || p.lostBytes > 0 || p.ackedBytes >= size/2 {
		return 0
	}
	return size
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
	elapsed := max(progress.time.Sub(previous.time), progress.minRoundTrip) // The first steps span less.
	newest := progressStep{progress, float64(progress.ackedBytes-previous.ackedBytes) / elapsed.Seconds()}
	if count == maxStepCount {
		f.steps = slices.Delete(f.steps, 0, 1)
	}
	f.steps = append(f.steps, newest)
	f.size = f.computeSize(newest)
	return f.size
}

func (f *windowFloor) computeSize(newest progressStep) int64 {
	lostBytes := newest.lostBytes - f.steps[0].lostBytes
	ackedBytes := newest.ackedBytes - f.steps[0].ackedBytes
	if float64(lostBytes) > maxLossShare*float64(lostBytes+ackedBytes) {
		return 0
	}
	var maxRate float64
	for _, step := range f.steps {
		maxRate = max(maxRate, step.deliveryRate)
	}
	roundTrip := newest.minRoundTrip + min(newest.minRoundTrip, maxQueueDelay)
	return int64(maxRate * roundTrip.Seconds())
}
