package transfer

import (
	"slices"
	"time"
)

// A range download lasts, so it must share the downlink with the device's other
// traffic. In a long buffer the controller does that by itself, because any TCP
// flow builds more than queueTarget. This file handles short buffers.

const (
	// bulkYield shortens the downlink's queueTarget, which leaves most of a short buffer to others.
	bulkYield = queueTarget / 2
	// Below minBackoffLossRate, that suffices.
	minBackoffLossRate = 0.0015
	// A loss rate is measured over lossSampleCount losses. It counts as higher than
	// another beyond the factor lossRateTolerance, which chance exceeds in under 1% of measurements.
	lossSampleCount   = 12
	lossRateTolerance = 2.5
	// During a backoff, range downloads take backoffShare of the downlink.
	// backoffDuration is about the time in which CUBIC fills the rest.
	backoffShare    = 0.5
	backoffDuration = 10 * time.Second
	// maxSendDelay is the spread of round trips across continents.
	maxSendDelay = 250 * time.Millisecond
)

// bulkPolicy slows range downloads down while they cause loss. Loss that persists
// at the lower rate is the link's own, and no reason to stay slow.
type bulkPolicy struct {
	lossCount, chunkCount int
	// triggerLossRate started the latest backoff, and linkLossRate was measured during it.
	triggerLossRate, linkLossRate float64
	// Losses before measureTime were caused before the latest change of rate.
	backoffEnd, measureTime, pacedUntil time.Time

	// peakRate is the downlink's at the start of the backoff.
	peakRate float64

	// roundTrip is about the longest among recent holders.
	roundTrip time.Duration
	// delayed are the credits that wait for their sendTime, earliest first.
	delayed []*Credit
}

func (p *bulkPolicy) observeChunk(now time.Time) {
	if !p.backoffEnd.IsZero() && now.After(p.backoffEnd) {
		p.endBackoff()
	}
	if now.After(p.measureTime) {
		p.chunkCount++
	}
}

func (p *bulkPolicy) observeLoss(now time.Time, link *downlink) {
	if p.backoffEnd.IsZero() && link.headroom > 2*queueTarget {
		p.measureTime = now.Add(2 * (p.roundTrip + link.headroom)) // The controller overshoots once as it finds the rate.
	}
	if now.After(p.measureTime) {
		p.lossCount++
	}
	switch lossRate := p.getLossRate(); {
	case p.lossCount < lossSampleCount:
	case !p.backoffEnd.IsZero():
		if lossRate*lossRateTolerance > p.triggerLossRate {
			p.endBackoff()
		}
	case lossRate > max(p.linkLossRate*lossRateTolerance, minBackoffLossRate):
		p.triggerLossRate, p.backoffEnd, p.measureTime = lossRate, now.Add(backoffDuration), now.Add(2*(p.roundTrip+queueTarget))
		p.peakRate = max(link.getPeakRate(), link.getCapacity())
		fallthrough
	default:
		p.lossCount, p.chunkCount = 0, 0
	}
}

func (p *bulkPolicy) getLossRate() float64 {
	return float64(p.lossCount) / float64(p.lossCount+p.chunkCount+1)
}

func (p *bulkPolicy) endBackoff() {
	p.linkLossRate, p.backoffEnd, p.lossCount, p.chunkCount = p.getLossRate(), time.Time{}, 0, 0
}

// addCredit returns how long to delay a credit, so that those of near and far holders
// arrive in the order of their pacing. Otherwise their bursts would collide.
func (p *bulkPolicy) addCredit(now time.Time, size int, roundTrip time.Duration, link *downlink) time.Duration {
	if !p.backoffEnd.IsZero() {
		p.pacedUntil = now.Add(max(p.pacedUntil.Sub(now), -burstDuration) + time.Duration(float64(size)/(backoffShare*max(p.peakRate, link.rate))*float64(time.Second)))
	}
	decay := link.computeDuration(size) * maxSendDelay / backoffDuration
	p.roundTrip = max(p.roundTrip-decay, min(roundTrip, link.minRoundTrip+maxSendDelay))
	if delay := p.roundTrip - roundTrip; delay > burstDuration {
		return delay
	}
	return 0
}

// sendCredit sends credit at its sendTime.
func (e *Engine) sendCredit(credit *Credit) {
	index := len(e.bulk.delayed)
	for index > 0 && e.bulk.delayed[index-1].sendTime.After(credit.sendTime) {
		index--
	}
	e.bulk.delayed = slices.Insert(e.bulk.delayed, index, credit)
}

// sendDueCredits returns the sendTime of the next credit, or zero.
func (e *Engine) sendDueCredits(now time.Time) time.Time {
	for ; len(e.bulk.delayed) > 0; e.bulk.delayed = slices.Delete(e.bulk.delayed, 0, 1) {
		if credit := e.bulk.delayed[0]; now.Before(credit.sendTime) {
			return credit.sendTime
		} else if credit.isOpen() {
			e.addAction(SendCredit{credit})
		}
	}
	return time.Time{}
}
