package transfer

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file handles the credits that a holder spreads over several bursts. Each reserves
// a share of the downlink's rate.

const (
	// A credit runs without feedback. It lasts a round trip, or stabilityFactor times as long as the downlink's
	// rate has been stable, and at most maxCreditDuration, for which it can delay a more urgent download.
	stabilityFactor   = 2
	maxCreditDuration = 400 * time.Millisecond
	// A share below 1/minShareDivisor of the downlink is not worth a request.
	minShareDivisor = 6
	// A credit is canceled if the bytes in flight exceed the window by truncationFactor while
	// minTruncatedCount bursts remain.
	truncationFactor  = 1.5
	minTruncatedCount = 3
	// Each byte that arrives allows confirmationFactor more to be requested beyond the first window.
	confirmationFactor = 8
)

// pace is the schedule of a credit: burstLength datagrams every interval.
type pace struct {
	burstLength int
	interval    time.Duration
	rate        float64
	// limiter is the controller that has set rate.
	limiter *controller
}

// offer is what the controllers allow the next credit of a holder.
type offer struct {
	pace
	duration time.Duration
	size     int
	// spareRate is what it leaves of the downlink.
	spareRate float64
}

// canPace reports whether h gets credits of several bursts. Range downloads must react to other flows sooner.
func (h *Holder) canPace() bool {
	return h.announcedRate > 0 && h.Download.Purpose != wire.PurposeBulk && h.isReliable()
}

func (c *controller) computeCreditDuration(roundTrip time.Duration) time.Duration {
	return min(max(stabilityFactor*c.getStableDuration(), roundTrip, minInterval), maxCreditDuration)
}

// computeOffer returns false if the paced credits of other holders leave too little of the downlink.
func (e *Engine) computeOffer(h *Holder) (_ offer, exists bool) {
	link := &e.downlink.controller
	duration := link.computeCreditDuration(h.roundTrip.base)
	totalRate := link.computeCreditRate(duration, h.getLatency())
	spareRate := totalRate
	for _, other := range e.pacedCredits {
		spareRate -= other.getReservedRate()
	}
	result := offer{pace: pace{rate: spareRate, limiter: link}, duration: duration}
	holderRate := min(h.computeCreditRate(duration, h.getWindowRoundTrip()), max(h.rate, h.announcedRate))
	if holderRate < spareRate {
		result.pace = pace{rate: holderRate, limiter: &h.controller}
		if h.rate*rateTolerance < h.announcedRate {
			result.duration = min(duration, h.computeCreditDuration(h.roundTrip.base))
		}
	} else if spareRate*minShareDivisor < totalRate {
		return offer{}, false
	}
	result.size = min(int(result.rate*result.duration.Seconds()), wire.MaxCreditSize)
	room := e.computeBlindRoom()
	if room < result.size/2 && link.inFlight > 0 {
		e.unconfirmed = insertDownload(e.unconfirmed, h.Download)
		return offer{}, false
	}
	result.size = min(result.size, room)
	result.spareRate = spareRate - result.rate
	burstSize := min(int(result.rate*burstDuration.Seconds()), h.getBurstSize(), link.getBurstSize())
	result.burstLength = max(burstSize/e.chunkSize, min(minBurstChunks, link.getBurstSize()/e.chunkSize))
	result.interval = computeSendTime(result.burstLength*e.chunkSize, result.rate).Truncate(time.Microsecond)
	return result, true
}

// computeBlindRoom returns how many more bytes may be requested before arrivals have confirmed the first estimate.
func (e *Engine) computeBlindRoom() int {
	room := e.downlink.getWindow() + confirmationFactor*e.downlink.deliveredSize - e.downlink.inFlight
	for _, credit := range e.pacedCredits {
		for _, unsent := range credit.bursts[credit.releasedCount:] {
			room -= unsent.size
		}
	}
	return room
}

// getReservedRate leaves to others what the holder has turned out not to deliver.
func (c *Credit) getReservedRate() float64 {
	return min(c.pace.rate, c.Holder.rate)
}

// getEndTime returns when a request would continue the bursts of c without a gap.
func (c *Credit) getEndTime() time.Time {
	last := c.bursts[len(c.bursts)-1]
	return last.sendTime.Add(computeSendTime(last.size, c.pace.rate))
}

// followLag moves b to the time at which its holder has sent it. A holder never catches
// up, so the later bursts move too.
func (b *burst) followLag(sendTime time.Time) {
	credit := b.credit
	if credit.pace.burstLength == 0 {
		return
	}
	shift := sendTime.Sub(b.sendTime)
	for _, later := range credit.bursts[slices.Index(credit.bursts, b):] {
		later.sendTime = later.sendTime.Add(shift)
	}
}

// measureHolder lowers the holder's rate if it has sent chunk index of c too late for the pace.
func (c *Credit) measureHolder(index int, sendTime time.Time) {
	holder := c.Holder
	size := float64((index + 1) * holder.chunkSize)
	elapsed := sendTime.Sub(c.bursts[0].sendTime)
	if c.pace.burstLength > 0 && (elapsed-burstDuration).Seconds() > size/c.pace.rate {
		holder.rate = max(size/elapsed.Seconds(), lowestRate)
		holder.isStarting = false
	}
}

// truncateIfTooFast cancels the bursts that h has yet to send, if the downlink has turned
// out to be much slower than assumed.
func (e *Engine) truncateIfTooFast(h *Holder) {
	credit := e.findPacedCredit(h.uplink)
	if credit == nil || credit.Holder != h || len(credit.bursts)-credit.releasedCount < minTruncatedCount {
		return
	}
	expectedSize := max(float64(e.downlink.inFlight), credit.pace.rate*e.downlink.roundTrip.Seconds())
	if expectedSize < truncationFactor*float64(e.downlink.getWindow()) {
		return
	}
	for _, unsent := range credit.bursts[credit.releasedCount:] {
		e.abandonChunks(unsent, 0, len(unsent.chunks))
	}
	e.endPacing(credit)
	e.addAction(CancelCredits{h})
}

// isDownlinkReserved reports whether the paced credits of other downloads than d leave too little for it.
func (e *Engine) isDownlinkReserved(d *Download) bool {
	spareRate := e.downlink.rate
	for _, credit := range e.pacedCredits {
		if credit.Holder.Download != d {
			spareRate -= credit.getReservedRate()
		}
	}
	return spareRate*minShareDivisor < e.downlink.rate
}

// advancePacedCredits releases the bursts that are due, and ends the reservations that are over.
func (e *Engine) advancePacedCredits(now time.Time) {
	for index := len(e.pacedCredits) - 1; index >= 0; index-- {
		credit := e.pacedCredits[index]
		for credit.releasedCount < len(credit.bursts) && !now.Before(credit.bursts[credit.releasedCount].sendTime) {
			e.releaseBurst(credit, credit.bursts[credit.releasedCount].sendTime)
		}
		if !now.Before(credit.getEndTime()) {
			e.endPacing(credit)
		}
	}
}

// endPacing offers the reservation of credit to all downloads.
func (e *Engine) endPacing(credit *Credit) {
	if index := slices.Index(e.pacedCredits, credit); index >= 0 {
		e.pacedCredits = slices.Delete(e.pacedCredits, index, index+1)
		e.waiting = append(e.waiting[:0], e.downloads...)
	}
}

// findPacedCredit returns the credit that the peer of link is pacing, or nil.
func (e *Engine) findPacedCredit(link *uplink) *Credit {
	for _, credit := range e.pacedCredits {
		if credit.Holder.uplink == link {
			return credit
		}
	}
	return nil
}

// getPacingDeadline returns when the next reservation ends, or zero.
func (e *Engine) getPacingDeadline() (deadline time.Time) {
	for _, credit := range e.pacedCredits {
		deadline = timing.GetEarlier(deadline, credit.getEndTime())
	}
	return deadline
}
