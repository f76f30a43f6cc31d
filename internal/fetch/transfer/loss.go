package transfer

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// maxReplyDelay covers a disk read and scheduling at the holder, like RFC 9002's max_ack_delay.
	maxReplyDelay = 25 * time.Millisecond
	// RFC 9002 starts the variation at half of the first sample, so the first timeout
	// takes 3 round trips. A fetch has few samples, and a false timeout costs only
	// duplicates, so it starts at 1/initialVariationDivisor.
	initialVariationDivisor = 16
	// At 3% loss, minLostBurstCount bursts in a row are lost once in 37,000.
	minLostBurstCount = 3
)

// roundTripEstimator is that of RFC 9002, section 5.
type roundTripEstimator struct {
	// base is the round trip without queues.
	base, smoothed, variation time.Duration
}

func newRoundTripEstimator(base, sample time.Duration) roundTripEstimator {
	return roundTripEstimator{base: base, smoothed: sample, variation: sample / initialVariationDivisor}
}

func (r *roundTripEstimator) addSample(sample time.Duration) {
	r.base = min(r.base, sample)
	sample = min(sample, r.base+maxQueueDelay)
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
}

// gap is the chunks [first, end) of a burst, which a later chunk has overtaken.
type gap struct {
	burst         *burst
	first, end    int
	overtakenTime time.Time
}

// markOvertaken notes the chunks that the holder should have sent before chunk
// index of arrived, and reports whether there are new ones.
func (h *Holder) markOvertaken(now time.Time, arrived *burst, index int) (hasNewGap bool) {
	if arrived.openSize == 0 {
		return false
	}
	for _, earlier := range h.bursts {
		end := len(earlier.chunks)
		if earlier == arrived {
			end = index
		}
		if earlier.nextIndex < end {
			h.gaps = append(h.gaps, gap{earlier, earlier.nextIndex, end, now})
			earlier.nextIndex, earlier.overtakenTime, hasNewGap = end, now, true
		}
		if earlier == arrived {
			break
		}
	}
	arrived.nextIndex = max(arrived.nextIndex, index+1)
	return hasNewGap
}

// getDueTime returns when the next chunk is expected. The holder must have a burst in flight.
func (h *Holder) getDueTime() time.Time {
	if dueTime := h.bursts[0].sendTime.Add(h.roundTrip.smoothed); dueTime.After(h.lastArrival) {
		return dueTime
	}
	return h.lastArrival
}

// computeMargin returns how long after its due time a chunk times out.
func (h *Holder) computeMargin() time.Duration {
	margin := 4*h.roundTrip.variation + maxReplyDelay + h.computeDuration(h.chunkSize)
	if h.Download.Purpose != wire.PurposeInteractive {
		margin += margin + h.roundTrip.smoothed // The holder serves other reads first.
	}
	return margin<<h.failureCount + h.backlog
}

// detectLosses gives up the chunks that were overtaken or have timed out.
func (e *Engine) detectLosses(h *Holder, now time.Time) {
	for ; len(h.gaps) > 0; h.gaps = h.gaps[1:] {
		oldest := h.gaps[0]
		if deadline := oldest.overtakenTime.Add(e.downlink.reorderWindow); now.Before(deadline) {
			e.scheduleAdvance(h.Download, deadline)
			break
		}
		size := e.abandonChunks(oldest.burst, oldest.first, oldest.end)
		if e.reportLoss(now, h, size); size > 0 && h.Download.Purpose == wire.PurposeBulk {
			e.bulk.observeLoss(now, &e.downlink)
		}
	}
	for len(h.bursts) > 0 {
		if deadline := e.computeTimeout(h); now.Before(deadline) {
			e.scheduleAdvance(h.Download, deadline)
			break
		}
		e.abandonOverdueBurst(h, now)
	}
	if paced := e.findPacedCredit(h.uplink); paced != nil && len(h.bursts) == 0 && paced.releasedCount < len(paced.bursts) {
		next := paced.bursts[paced.releasedCount]
		e.scheduleAdvance(h.Download, next.sendTime.Add(h.roundTrip.smoothed+h.computeMargin()))
	}
	if h.hasPersistentLoss() {
		e.failHolder(h)
	}
}

// abandonOverdueBurst gives up the oldest burst of h, and its whole credit if the request was probably lost.
func (e *Engine) abandonOverdueBurst(h *Holder, now time.Time) {
	overdue := h.bursts[0]
	e.reportLoss(now, h, e.abandonChunks(overdue, 0, len(overdue.chunks)))
	if credit := overdue.credit; len(credit.bursts) > 1 && credit.receivedCount == 0 {
		lostBurstCount := h.lostBurstCount
		e.abandonCredit(credit)
		h.lostBurstCount = lostBurstCount + 1 // A second such loss in a row is persistent.
		if !h.hasPersistentLoss() {
			e.addAction(CancelCredits{h})
		}
	}
}

// hasPersistentLoss follows RFC 9002's persistent congestion: one lost request or
// overflow cannot span a round trip. A holder that has shown nothing gets only one chance.
func (h *Holder) hasPersistentLoss() bool {
	if h.lostBurstCount == 0 {
		return false
	}
	duration := h.lastLossTime.Sub(h.firstLossTime)
	return h.lostBurstCount >= minLostBurstCount && duration >= h.roundTrip.base ||
		(!h.isReliable() || h.lastArrival.IsZero()) && (len(h.bursts) == 0 || duration >= queueTarget)
}

// computeTimeout returns when the oldest burst of h times out. That waits while
// its chunks may be in the downlink's queue, behind those of other holders.
func (e *Engine) computeTimeout(h *Holder) time.Time {
	dueTime, margin := h.getDueTime(), h.computeMargin()
	if h.isStalled && slices.ContainsFunc(h.Download.holders, func(other *Holder) bool { return other.failureCount == 0 }) {
		dueTime, margin = h.bursts[0].sendTime.Add(h.roundTrip.base), burstDuration+maxReplyDelay // It was asked again only for lack of another.
	}
	timeout := dueTime.Add(max(margin, e.catchUpEnd.Sub(dueTime)))
	if e.downlink.drainedTime.After(dueTime) {
		return timeout
	}
	return timeout.Add(min(max(e.downlink.getIdleTime().Sub(timeout), 0), maxQueueDelay))
}

// abandonChunks makes those of the chunks [first, end) that are in flight requestable again, and returns their size.
func (e *Engine) abandonChunks(abandoned *burst, first, end int) (size int) {
	for index := first; index < end; index++ {
		if abandoned.chunks[index] != chunkInFlight {
			continue
		}
		abandoned.chunks[index] = chunkLost
		for _, lost := range abandoned.appendChunkSpans(nil, index) {
			abandoned.credit.Holder.requeueSpan(lost)
			size += lost.getSize()
		}
	}
	if size > 0 {
		abandoned.lostSize += size
		abandoned.credit.Holder.lostSize += size
		e.settleBytes(abandoned, size)
	}
	return size
}

// reportLoss informs the controllers. A holder that has never sent a chunk says nothing
// about any link, and a stalled one nothing about the downlink.
func (e *Engine) reportLoss(now time.Time, h *Holder, size int) {
	if size == 0 || h.lastArrival.IsZero() {
		return
	}
	if h.observeLoss(now, size); h.isStalled || e.isContentionLikely(h) || e.isSlowerThanOthers(h) {
		return
	}
	e.downlink.observeLostChunk(now, size)
}
