package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A holder is removed after maxFailureCount failures without a verified part.
	maxFailureCount = 3
	// maxHolderCount exceeds the widest wave of a lookup.
	maxHolderCount = 64
	// A holder loses its parts if another would deliver them outpaceFactor times sooner.
	outpaceFactor = 2
)

// Holder is a peer that has announced a payload.
type Holder struct {
	Download *Download

	*uplink
	layout    *layout
	roundTrip roundTripEstimator
	backlog   time.Duration
	// replyDelay is by how much its reply to the lookup has taken longer than a credit.
	replyDelay time.Duration
	// missingParts are those that it does not have yet.
	missingParts wire.PartSet

	// missing is what has not arrived from this holder. unrequested is the
	// subset that lies in its assigned parts and is not in flight.
	missing, unrequested spanSet
	// lostSize of the unrequested bytes were requested before.
	lostSize int
	// buffers has the incomplete parts by index. They grow as bytes arrive, because sizes are claims.
	buffers map[int][]byte
	// assignedSize is the size of the parts that it is expected to complete.
	assignedSize int

	bursts      []*burst // In flight, oldest first.
	openSize    int      // The sum of that of all bursts, released or not.
	gaps        []gap    // Oldest first.
	lastArrival time.Time

	// The latest lostBurstCount bursts, sent from firstLossTime to lastLossTime, have lost most of their bytes.
	firstLossTime, lastLossTime  time.Time
	lostBurstCount, failureCount int
	// isStalled is true from a failure until a credit arrives.
	isStalled bool
	// isProven is true once a segment from it has verified.
	isProven, isRemoved bool
	isContended         bool
	// retryTime is the earliest for its next credit.
	retryTime time.Time
}

func (e *Engine) addHolder(now time.Time, found HolderFound) {
	d, h := found.Download, found.Holder
	if d.sequence == 0 {
		e.downloadCount++
		d.sequence, d.QueueTime = e.downloadCount, cmp.Or(d.QueueTime, now.Add(e.downlink.computeDuration(found.Layout.GetSize())))
		e.downloads = insertDownload(e.downloads, d)
	}
	if len(d.holders) == maxHolderCount {
		e.removeHolder(slices.MaxFunc(d.holders, func(a, b *Holder) int { return a.getRank() - b.getRank() }))
	}
	*h = Holder{
		Download: d, layout: d.findLayout(found.ID, found.Layout), backlog: found.Backlog, retryTime: found.NotBefore, buffers: make(map[int][]byte),
		uplink:    e.acquireUplink(found.Timing),
		roundTrip: newRoundTripEstimator(e.downlink.getBaseRoundTrip(found.Timing), found.Timing.RoundTrip),
	}
	if h.isContended = found.IsContended; h.isContended {
		// The holder's scheduler divides its uplink. A window for twice the share uses what other readers leave.
		h.rate = min(h.rate, 2*wire.ContendedShare*assumedUplinkRate)
		h.minRate, h.minBurstSize = h.rate, 0
		e.downlink.rate = max(e.downlink.rate, min(e.downlink.startRate, e.downlink.rememberedRate))
	}
	whole := span{0, h.layout.getSize()}
	h.missing.addSpan(whole)
	d.holders, h.layout.holders = append(d.holders, h), append(h.layout.holders, h)
	h.setMissingParts(found.Layout.MissingParts)
	e.storeBytes(h, 0, found.Prefix)
	if found.Pushed == nil {
		return
	}
	pushed := span{len(found.Prefix), len(found.Prefix) + found.PushedSize}
	for index := range h.layout.splitSpan(pushed) {
		if h.layout.parts[index].isUnassigned() {
			h.assignPart(index)
		}
	}
	*found.Pushed = Credit{Holder: h, spans: spanSet{pushed}}
	e.openCredit(found.Pushed, now.Add(-found.Timing.RoundTrip))
}

// isContentionLikely reports whether a delay or loss of h is due to its other readers. Chunks
// that arrive slower than a share of a typical uplink may instead show a narrow downlink.
func (e *Engine) isContentionLikely(h *Holder) bool {
	return h.isContended && e.downlink.getCapacity() > maxPairRate*wire.ContendedShare
}

// getRank orders holders by reliability, best first.
func (h *Holder) getRank() int {
	if !h.hasNeededPart() {
		return 2 * maxFailureCount
	}
	if h.isDoubtful() {
		return h.failureCount + maxFailureCount - 1
	}
	return h.failureCount
}

// isDoubtful reports whether the holder is unproven, in a download where most such holders were false.
func (h *Holder) isDoubtful() bool {
	return !h.isProven && h.Download.falseCount > h.Download.provenCount+1
}

func (h *Holder) isReliable() bool {
	return !h.isStalled && !h.isDoubtful() && h.hasNeededPart()
}

// getLatency returns the time from a credit to its first chunk at an otherwise idle holder.
func (h *Holder) getLatency() time.Duration {
	return h.roundTrip.base + h.backlog
}

// getWindowRoundTrip returns the round trip that the holder's own window covers.
func (h *Holder) getWindowRoundTrip() time.Duration {
	base := h.roundTrip.base
	switch {
	case h.Download.Purpose == wire.PurposeBulk:
		// A holder serves other reads first, which adds a delay that no lower rate would remove.
		return min(h.roundTrip.smoothed, base+2*queueTarget)
	case !h.isProven:
		// A forger wastes its first window, so that has half of the headroom, unless a short path keeps it small.
		return max(base-queueTarget/2, min(base, queueTarget))
	default:
		return base
	}
}

func (h *Holder) assignPart(index int) {
	assigned := &h.layout.parts[index]
	assigned.assignee = h
	h.assignedSize += assigned.getSize()
	h.requeueSpan(assigned.span)
}

// requeueSpan adds the missing bytes of requeued that lie in assigned parts to unrequested.
func (h *Holder) requeueSpan(requeued span) {
	for index, inPart := range h.layout.splitSpan(requeued) {
		if h.layout.parts[index].assignee == h {
			for _, missing := range h.missing {
				h.unrequested.addSpan(missing.intersect(inPart))
			}
		}
	}
}

// storeBytes copies data from offset on into the holder's parts, and emits those that it completes.
func (e *Engine) storeBytes(h *Holder, offset int, data []byte) {
	for index, inPart := range h.layout.splitSpan(span{offset, offset + len(data)}) {
		target := &h.layout.parts[index]
		if target.isVerified || h.missing.countOverlap(inPart) == 0 {
			continue
		}
		buffer, end := h.buffers[index], inPart.end-target.start
		if end > len(buffer) {
			buffer = slices.Grow(buffer, min(end+h.openSize, target.getSize())-len(buffer))[:end]
			h.buffers[index] = buffer
		}
		copy(buffer[inPart.start-target.start:end], data[inPart.start-offset:])
		h.missing.removeSpan(inPart)
		h.unrequested.removeSpan(inPart)
		if h.missing.countOverlap(target.span) == 0 {
			delete(h.buffers, index)
			target.unassign()
			target.suppliers = append(target.suppliers, h)
			e.addAction(VerifyPart{h, index, buffer})
		}
	}
}

func (h *Holder) completePart(index int) {
	completed := &h.layout.parts[index]
	if index > 0 && slices.Contains(completed.suppliers, h) {
		if !h.isProven {
			h.Download.provenCount++
		}
		h.failureCount, h.isProven = 0, true
	}
	completed.unassign()
	completed.isVerified, completed.suppliers = true, nil
	for _, other := range h.layout.holders {
		delete(other.buffers, index)
	}
}

// isOutpaced reports whether an idle holder would deliver this one's parts much sooner.
func (h *Holder) isOutpaced(downlink *controller) bool {
	remainingSize := min(h.openSize+h.unrequested.getSize(), h.assignedSize)
	rate := max(h.rate, h.getPeakRate())
	if rate*sufficientHolderCount > downlink.rate {
		rate *= float64(max(downlink.inFlight, 1)) / float64(max(h.inFlight, 1)) // It may be only its share of the downlink.
	}
	remainingTime := time.Duration(float64(remainingSize) / rate * float64(time.Second))
	return slices.ContainsFunc(h.layout.holders, func(other *Holder) bool {
		sendTime := other.computeDuration(h.assignedSize)
		// The downlink's rate may be low only because of h.
		sendTime = min(max(sendTime, downlink.computeDuration(h.assignedSize)), 2*outpaceFactor*sendTime)
		return other.assignedSize == 0 && len(other.missingParts) == 0 && other.getRank() <= h.getRank() && !other.isStalled && remainingTime > outpaceFactor*(other.getLatency()+sendTime)+queueTarget
	})
}

// failHolder offers the holder's parts to all holders again. It keeps the bytes that it has sent.
func (e *Engine) failHolder(h *Holder) {
	e.releaseParts(h)
	e.addAction(CancelCredits{h})
	e.addAction(ReportStall{h})
	h.failureCount++
	h.lostBurstCount, h.isStalled = 0, true
	h.countIfFalse()
	for _, other := range h.layout.holders {
		if !other.isStalled {
			other.rate = max(other.rate, other.pairRate) // Its rate may have been its share beside h.
		}
	}
	e.downlink.isStarting = e.downlink.isStarting || !h.isProven // Its delays and losses may have lowered the estimate.
}

func (h *Holder) countIfFalse() {
	if !h.isProven {
		h.Download.falseCount++
	}
}

func (e *Engine) releaseParts(h *Holder) {
	for index := range h.layout.parts {
		if released := &h.layout.parts[index]; released.assignee == h {
			released.unassign()
		}
	}
	if paced := e.findPacedCredit(h.uplink); paced != nil && paced.Holder == h {
		e.abandonCredit(paced)
	}
	for len(h.bursts) > 0 {
		e.abandonCredit(h.bursts[0].credit)
	}
	h.gaps, h.layout.firstUnassigned = nil, 0
}

func (e *Engine) removeHolder(h *Holder) {
	if h.isRemoved {
		return
	}
	if h.openSize > minBurstChunks*e.chunkSize {
		e.addAction(CancelCredits{h})
	}
	e.releaseParts(h)
	isRemoved := func(other *Holder) bool { return other == h }
	for index := range h.layout.parts {
		h.layout.parts[index].suppliers = slices.DeleteFunc(h.layout.parts[index].suppliers, isRemoved)
	}
	h.Download.holders, h.layout.holders = slices.DeleteFunc(h.Download.holders, isRemoved), slices.DeleteFunc(h.layout.holders, isRemoved)
	h.isRemoved, h.buffers = true, nil
	e.releaseUplink(h.uplink)
	e.addAction(ReportRemoval{h})
}
