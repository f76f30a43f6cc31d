package transfer

import (
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// queueTarget is the queue that a controller builds at its bottleneck. It
	// bridges jitter and reveals spare capacity, and fits a 50 ms buffer.
	queueTarget = 30 * time.Millisecond
	// A burst occupies the bottleneck for burstDuration. Shorter ones would cost more wakeups.
	burstDuration  = queueTarget / 2
	minBurstChunks = 2
	// minInterval makes a measurement span several credits. A slow link gets up to four, to collect minTrainCount chunks.
	minInterval = 3 * burstDuration
	// A train exceeds the granularity of timers and of receive offload. It has
	// minTrainCount datagrams, unless they take longer than a credit.
	minTrainDuration = 4 * time.Millisecond
	minTrainCount    = 12
	// Two short measurements of one link differ by up to the factor rateTolerance.
	rateTolerance = 1.2
	// Losing over 1 in overflowLossRatio bytes, and more than a minimal credit,
	// means that a queue overflows. Less is the random loss of a radio link.
	overflowLossRatio = 8
	// A queue under emptyQueueDelay is jitter. The headroom grows once minClearCount
	// intervals, which span the time from a grant to its effect, have had no other.
	emptyQueueDelay = 5 * time.Millisecond
	minClearCount   = 3
	// minGrowthFactor exceeds the error of the mean rate of an interval.
	minGrowthFactor = 1.05
	// drainDuration spans the backoff of a lookup and its next round. drainSize holds the replies of two holders.
	drainDuration = 2 * time.Second
	drainSize     = 8000
	// lowestRate, in bytes per second, is below that of any usable link.
	lowestRate = 2500
)

// controller estimates the rate of one bottleneck from arrivals, and paces the
// credits that cross it. Sizes and rates count payload bytes.
//
// The window is the rate times the round trip and some headroom. If the
// bottleneck is faster than estimated, the headroom raises the arrival rate. If
// not, it becomes a queue, and the arrival rate behind a queue is the bottleneck's.
type controller struct {
	chunkSize     int
	rate, minRate float64
	// minBurstSize keeps the delays of a peer that lacks CPU from multiplying its requests.
	minBurstSize int
	// roundTrip is the mean of the bytes in flight, without queues.
	roundTrip, headroom time.Duration
	// renoWindow is the window that TCP Reno would have. It is the lower bound,
	// so that a competing flow that fills the queue cannot starve this one.
	renoWindow float64
	// Losses until recoveryEnd belong to the window that was last halved.
	recoveryEnd time.Time
	// Until drainEnd, the headroom is drainSize smaller, so that a short buffer has room for replies of several datagrams.
	drainEnd time.Time
	// isStarting is true until the first sign of congestion.
	isStarting bool
	// clearCount consecutive intervals were limited by the controller, and yet had no queue.
	clearCount int

	// The rate has been within rateTolerance of stableRate since the arrival at stableTime.
	stableRate float64
	stableTime time.Time

	// inFlight bytes are due to have been sent, and deliveredSize have arrived.
	inFlight, deliveredSize int
	// pacedUntil is when the granted bytes are paid for at the pacing rate.
	pacedUntil time.Time

	arrivalTime        time.Time
	train              trainMeter
	interval, previous interval
	// maxPeakRate is the highest peakRate of all intervals.
	maxPeakRate float64
}

// interval accumulates the arrivals of about half a round trip.
type interval struct {
	start                 time.Time
	arrivedSize, lostSize int
	minDelay              time.Duration
	// wasLimiting is true if the controller has held a credit back.
	wasLimiting, hasOverflow bool
	// wasIdle is true if a datagram was not yet waiting when the previous one arrived.
	wasIdle  bool
	peakRate float64
}

func newController(chunkSize int, rate float64) controller {
	return controller{chunkSize: chunkSize, rate: rate, minRate: lowestRate, headroom: queueTarget, renoWindow: float64(minBurstChunks * chunkSize), isStarting: true}
}

// computeSize returns the bytes that cross the bottleneck in duration.
func (c *controller) computeSize(duration time.Duration) int {
	return int(c.rate * duration.Seconds())
}

// computeDuration is the inverse of computeSize.
func (c *controller) computeDuration(size int) time.Duration {
	return computeSendTime(size, c.rate)
}

func computeSendTime(size int, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}

func (c *controller) getBurstSize() int {
	if c.computeSize(queueTarget) < minBurstChunks*c.chunkSize {
		return max(c.chunkSize, c.minBurstSize)
	}
	return min(max(max(c.computeSize(burstDuration), c.minBurstSize)/c.chunkSize, minBurstChunks), wire.MaxCreditSize/c.chunkSize-1) * c.chunkSize
}

func (c *controller) getWindow() int {
	// A datagram that takes longer than a credit should needs that much more of the buffer itself.
	reserve := min(max(c.computeDuration(c.chunkSize)-burstDuration, 0), burstDuration)
	if c.arrivalTime.Before(c.drainEnd) {
		reserve = min(c.computeDuration(drainSize), c.headroom)
	}
	return max(c.computeSize(c.roundTrip+c.headroom-reserve), int(c.renoWindow))
}

// computePacingDelay spreads a window, apart from half a credit, over a round trip.
func (c *controller) computePacingDelay(size int) time.Duration {
	return c.roundTrip * time.Duration(size) / time.Duration(max(c.getWindow()-c.getBurstSize()/2, c.getBurstSize()))
}

// computeCreditRate returns the rate at which bursts fill the window within duration. roundTrip applies if nothing is in flight.
func (c *controller) computeCreditRate(duration, roundTrip time.Duration) float64 {
	if c.inFlight == 0 {
		c.roundTrip = roundTrip
	}
	room := c.getWindow() - c.getBurstSize()/2 - max(c.inFlight, c.computeSize(c.roundTrip))
	return max(c.rate+float64(room)/duration.Seconds(), c.rate/2)
}

// getStableDuration returns for how long arrivals have confirmed the rate.
func (c *controller) getStableDuration() time.Duration {
	if !c.isNearStableRate() {
		return 0
	}
	return min(c.arrivalTime.Sub(c.stableTime), 2*c.computeDuration(c.deliveredSize))
}

func (c *controller) isNearStableRate() bool {
	return max(c.rate, c.stableRate) <= min(c.rate, c.stableRate)*rateTolerance
}

// getGrantTime returns when pacing allows a credit of size bytes, unless the window is full.
func (c *controller) getGrantTime(now time.Time, size int) (grantTime time.Time, hasRoom bool) {
	if hasRoom = c.inFlight == 0 || c.inFlight+size <= c.getWindow(); hasRoom {
		grantTime = c.pacedUntil.Add(-c.computePacingDelay(c.getBurstSize()*3/2 - size))
	}
	c.interval.wasLimiting = c.interval.wasLimiting || !hasRoom || now.Before(grantTime)
	return grantTime, hasRoom
}

func (c *controller) addBurst(now time.Time, size int, roundTrip time.Duration) {
	c.inFlight += size
	c.roundTrip += (roundTrip - c.roundTrip) * time.Duration(size) / time.Duration(c.inFlight)
	c.pacedUntil = now.Add(max(0, c.pacedUntil.Sub(now)) + c.computePacingDelay(size))
}

// observeArrival measures a datagram of size bytes that has waited for delay in queues.
func (c *controller) observeArrival(now time.Time, size int, delay time.Duration) {
	if c.inFlight+2*c.getBurstSize() >= int(c.renoWindow) {
		c.renoWindow += float64(size*c.chunkSize) / float64(c.getWindow())
	}
	c.deliveredSize += size
	current := &c.interval
	current.wasIdle, c.arrivalTime = current.wasIdle || now.Sub(c.arrivalTime) > delay+c.computeDuration(size), now
	current.peakRate = max(current.peakRate, c.train.addArrival(now, size))
	c.maxPeakRate = max(c.maxPeakRate, current.peakRate)
	if c.isStarting && current.peakRate > c.rate*rateTolerance {
		c.rate = current.peakRate
	}
	if !c.isNearStableRate() {
		c.stableRate = c.rate
		c.stableTime = now
	}
	current.arrivedSize, current.minDelay = current.arrivedSize+size, min(current.minDelay, delay)
	if !current.start.IsZero() {
		elapsed := now.Sub(current.start)
		if elapsed < max(minInterval, c.roundTrip/2) || elapsed < 4*minInterval && current.arrivedSize < minTrainCount*c.chunkSize {
			return
		}
		c.updateRate(float64(current.arrivedSize) / elapsed.Seconds())
	}
	c.previous, c.interval = c.interval, interval{start: now, minDelay: math.MaxInt64}
}

// updateRate ends an interval. A low arrivalRate without a lasting queue shows
// only a lack of demand, or delays elsewhere that the headroom must cover.
func (c *controller) updateRate(arrivalRate float64) {
	if c.interval.minDelay > 2*c.headroom {
		c.stableTime = c.arrivalTime
	}
	if c.isStarting {
		c.renoWindow = max(c.renoWindow, arrivalRate*c.roundTrip.Seconds()/2)
	}
	switch excessDelay := c.interval.minDelay - (queueTarget - burstDuration); {
	case excessDelay > 0 && !c.interval.wasIdle:
		c.rate, c.isStarting, c.clearCount = arrivalRate, false, 0
		c.headroom = max(c.headroom*7/8-excessDelay, queueTarget)
	case !c.interval.wasLimiting || c.interval.hasOverflow || c.interval.minDelay > emptyQueueDelay:
		c.clearCount = 0
	case arrivalRate*rateTolerance > c.interval.peakRate && arrivalRate < c.rate*minGrowthFactor && !c.mayHideCapacity():
		c.headroom = max(c.headroom*7/8, queueTarget) // The link is never idle, so the round trips hide a queue.
	default:
		if c.clearCount++; c.clearCount >= minClearCount {
			c.headroom = min(c.headroom*3/2, c.roundTrip+queueTarget)
		}
	}
	c.rate = max(c.rate, arrivalRate, c.minRate)
}

// mayHideCapacity reports whether the rate has fallen so far below the link's peak that a burst is one chunk. Such
// bursts arrive evenly at any capacity.
func (c *controller) mayHideCapacity() bool {
	return c.getBurstSize() == c.chunkSize && 2*c.rate < c.maxPeakRate
}

// getPeakRate returns the rate of the fastest recent train of datagrams, or 0.
func (c *controller) getPeakRate() float64 {
	return max(c.interval.peakRate, c.previous.peakRate)
}

// observeLoss counts size lost bytes, and reports whether a queue overflows. The
// datagrams that pass such a queue arrive at the bottleneck's rate.
func (c *controller) observeLoss(now time.Time, size int) (isOverflow bool) {
	current, minBurstSize := &c.interval, minBurstChunks*c.chunkSize
	if now.After(c.recoveryEnd) {
		c.recoveryEnd = now.Add(c.roundTrip + min(max(c.previous.minDelay, 0), maxQueueDelay))
		c.renoWindow = max(c.renoWindow/2, float64(minBurstSize))
	}
	current.lostSize += size
	if (current.lostSize-minBurstSize)*overflowLossRatio <= current.lostSize+current.arrivedSize || c.getPeakRate() == 0 {
		return false
	}
	if !current.hasOverflow && c.rate < c.getPeakRate()*rateTolerance {
		c.pacedUntil = now.Add(max(0, c.pacedUntil.Sub(now)) + burstDuration) // The buffer has no room for the headroom.
	}
	current.hasOverflow = true
	c.rate, c.headroom, c.isStarting = max(min(c.rate, c.getPeakRate()), c.minRate), queueTarget, false
	return true
}

// trainMeter measures the arrival rate over a few milliseconds, so that one
// burst shows the bottleneck's rate even if the mean demand is far lower.
type trainMeter struct {
	start        time.Time
	size, count  int
	previousRate float64
}

// addArrival returns a rate, or 0. It is the lower of two consecutive samples,
// because datagrams that waited for a descheduled reader inflate one.
func (m *trainMeter) addArrival(now time.Time, size int) float64 {
	m.size, m.count = m.size+size, m.count+1
	elapsed := now.Sub(m.start)
	if elapsed < minTrainDuration || m.count < minTrainCount && elapsed < burstDuration {
		return 0
	}
	previousRate, rate := m.previousRate, float64(m.size)/elapsed.Seconds()
	if m.start.IsZero() {
		rate = 0
	}
	*m = trainMeter{start: now, previousRate: rate}
	return min(previousRate, rate)
}
