package uplink

import (
	"math"
	"time"
)

const (
	// initialRate is 20 Mbit/s, the uplink assumed of a volunteer who gave no limit.
	initialRate = 20_000_000 / 8
	// minRate is 1 Mbit/s. A node keeps it beside any other traffic, so that it still answers and repairs.
	minRate = 1_000_000 / 8

	// Beside the owner's traffic, the traffic that yields keeps yieldingShare. A longer route looks the same, so it is not 0.
	yieldingShare = 0.25

	// delayThreshold is the queue delay that counts as congestion. It exceeds one batch and usual jitter.
	delayThreshold = 15 * time.Millisecond
	// headroomFactor keeps the rate below the measured capacity after congestion.
	headroomFactor = 0.93
	// Each further congested sample in a row may multiply the capacity by one more
	// decreaseFactor, down to minDecreaseFactor. The first changes nothing, because a stalled host looks the same.
	decreaseFactor, minDecreaseFactor = 0.75, 0.4
	// drainTime is the time in which a reduced rate should empty the link's queue.
	drainTime = 200 * time.Millisecond
	// Each sample at full rate with no queue raises the capacity by a gain. The gain is
	// minGain after congestion, and grows by gainFactor per sample, to maxGain in about 5 s.
	minGain, maxGain, gainFactor = 0.002, 0.25, 1.045
	// recoveryDoublingTime returns a reduced capacity to its initial value, for a
	// node with too little load to notice that the other traffic has ended. A link that
	// is really slow must learn that again each time, at the cost of a reader's latency.
	recoveryDoublingTime = 20 * time.Minute
	// The first congested sample, and one in pausePeriod after it, is tested with a pause. So many span a round trip.
	pausePeriod = 6
)

// estimator learns the rate at which a node can send without a queue on its
// link, from samples of that queue's delay. Rates are in bytes per second.
type estimator struct {
	ceiling, initial float64
	capacity, gain   float64
	// The rate is capacity times drainFactor until drainEnd.
	drainFactor float64
	drainEnd    time.Time

	recoveredAt time.Time
	planner     probePlanner

	// previous is the latest probe that gave a sample, and previousDelay that sample.
	previous       mark
	previousDelay  time.Duration
	congestedCount int
	// externalDelay is the part of a sample that a pause does not remove: a longer route, or the queue of the owner's traffic.
	externalDelay time.Duration
}

// newEstimator returns an estimator that starts at ceiling, or has none for 0.
func newEstimator(ceiling float64, now time.Time) estimator {
	e := estimator{ceiling: ceiling, initial: ceiling, gain: maxGain, recoveredAt: now, planner: newProbePlanner()}
	if ceiling == 0 {
		e.ceiling, e.initial = math.Inf(1), initialRate
	}
	e.capacity = e.initial
	return e
}

func (e *estimator) getRate(now time.Time) float64 {
	if elapsed := now.Sub(e.recoveredAt); elapsed >= time.Second {
		e.recoveredAt = now
		e.capacity = max(e.capacity, min(e.initial, e.capacity*math.Exp2(elapsed.Seconds()/recoveryDoublingTime.Seconds())))
	}
	if now.Before(e.drainEnd) {
		return e.clampRate(e.capacity * e.drainFactor)
	}
	return e.capacity
}

// getYieldingRate returns the rate of the traffic that yields to the owner's.
func (e *estimator) getYieldingRate(now time.Time) float64 {
	if e.externalDelay > delayThreshold {
		return e.clampRate(yieldingShare * e.getRate(now))
	}
	return e.getRate(now)
}

// limitInitialRate also lowers the rate to which the estimate returns by itself.
func (e *estimator) limitInitialRate(rate float64) {
	e.initial = min(e.initial, e.clampRate(rate))
	e.capacity = min(e.capacity, e.initial)
	e.gain = minGain
}

func (e *estimator) clampRate(rate float64) float64 {
	return min(max(rate, minRate), e.ceiling)
}

// addSample takes the queue delay that sampled met. Only traffic that fills the rate, and
// only a delay that a pause removes, can show that the rate is too high.
func (e *estimator) addSample(now time.Time, sampled *probe, delay time.Duration) {
	if !sampled.time.After(e.previous.time) {
		return
	}
	if delay < e.externalDelay || sampled.followsPause && (delay-e.previousDelay).Abs() < delayThreshold/2 {
		e.externalDelay = delay
	}
	isCongested := delay-e.externalDelay > delayThreshold
	switch {
	case isCongested && !sampled.isSaturated() || sampled.countRecentBytes(historyTime) < minProbedBytes:
	case isCongested:
		if e.congestedCount > 0 {
			e.reduceRate(now, sampled, delay)
		}
		e.planner.needsPause = e.planner.needsPause || e.congestedCount%pausePeriod == 0
		e.congestedCount++
	case sampled.isSaturated() && e.capacity < e.ceiling:
		e.capacity = e.clampRate(max(e.capacity, sampled.rate*(1+e.gain)))
		e.gain = min(e.gain*gainFactor, maxGain)
		e.congestedCount = 0
	default:
		e.congestedCount = 0
	}
	e.planner.isUrgent = e.congestedCount > 0 && sampled.isSaturated()
	if e.congestedCount == 0 {
		e.drainEnd = now
	}
	e.previous, e.previousDelay = sampled.mark, delay
}

// reduceRate finds the slowest link that has only delay of queue after what was
// sent. Other traffic makes that an underestimate, so the node yields to it.
// Loss makes it the rate of sending, which then falls with each drain.
func (e *estimator) reduceRate(now time.Time, sampled *probe, delay time.Duration) {
	measured := sampled.computeRateSince(e.previous, delay-e.previousDelay)
	delay -= e.externalDelay
	for _, earlier := range sampled.history {
		measured = max(measured, sampled.computeRateSince(earlier, delay))
	}
	lowest := e.capacity * max(math.Pow(decreaseFactor, float64(e.congestedCount)), minDecreaseFactor)
	e.capacity, e.gain = e.clampRate(min(max(headroomFactor*measured, lowest), e.capacity)), minGain
	e.drainFactor, e.drainEnd = drainTime.Seconds()/(drainTime+delay).Seconds(), now.Add(drainTime)
}
