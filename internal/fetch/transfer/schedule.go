package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// creditPlan is a credit that only the downlink has yet to allow.
type creditPlan struct {
	holder *Holder
	size   int
	// partIndexes are the parts to assign to the holder first.
	partIndexes []int
	// trial, if set, is requested instead of assigned parts.
	trial spanSet
}

// planCredit returns the next credit of d. Its layouts get equal shares of the
// downlink, because any of them may be false.
func (e *Engine) planCredit(d *Download, now time.Time) (plan creditPlan, exists bool) {
	slices.SortStableFunc(d.layouts, func(a, b *layout) int { return a.grantedSize - b.grantedSize })
	for _, candidate := range d.layouts {
		if len(candidate.holders) == 0 {
			continue
		}
		if resumeTime := d.getResumeTime(candidate, now); now.Before(resumeTime) {
			e.scheduleAdvance(d, resumeTime)
		} else if plan, exists = e.planLayoutCredit(candidate, now); exists {
			break
		}
	}
	return plan, exists
}

// getResumeTime lets a smaller layout with at least as many holders go first,
// for as long as a holder of deferred would need for it twice. An inflated size
// then wastes little, and an understated one delays little.
func (d *Download) getResumeTime(deferred *layout, now time.Time) (resumeTime time.Time) {
	for _, other := range d.layouts {
		if other.getSize() >= deferred.getSize() || other.countReliableHolders() < max(deferred.countReliableHolders(), 1) {
			continue
		}
		holder := deferred.holders[0]
		if end := cmp.Or(other.startTime, now).Add(outpaceFactor * (holder.roundTrip.smoothed + holder.computeDuration(other.getSize()))); end.After(resumeTime) {
			resumeTime = end
		}
	}
	return resumeTime
}

// planLayoutCredit lets the holders take turns. If their own uplinks are the
// limit, that leaves no queue, and so reveals the downlink's spare capacity.
func (e *Engine) planLayoutCredit(l *layout, now time.Time) (best creditPlan, exists bool) {
	active := l.selectActiveHolders(&e.downlink.controller)
	for index, holder := range l.holders {
		if exists && !holder.pacedUntil.Before(best.holder.pacedUntil) {
			continue
		}
		maxSize := holder.getCreditSize()
		if holder.isContended {
			maxSize = int(float64(maxSize) / wire.ContendedShare) // The holder spreads a credit over its turns, and each costs it CPU time.
		}
		maxSize = min(maxSize, e.downlink.getCreditSize())
		plan := creditPlan{holder: holder, size: holder.unrequested.getSize()}
		if index < len(active) && now.Before(e.downlink.confirmationTime) {
			plan.addParts(active, min(maxSize, minParityChunks*e.chunkSize)-1) // The remainder of a split part would have no parity.
		} else if index < len(active) {
			plan.addParts(active, maxSize/2)
		}
		if plan.size = min(plan.size, maxSize); plan.size == 0 {
			plan.trial = holder.planTrial(maxSize)
			plan.size = plan.trial.getSize()
		}
		if plan.size > 0 && e.isHolderReady(holder, plan.size, now) {
			best, exists = plan, true
		}
	}
	return best, exists
}

// planTrial returns the bytes with which a doubtful holder can prove itself: the
// smallest missing part, and at first one chunk of it. All of them race for that
// part, so a crowd of false holders cannot occupy a download in turns.
func (h *Holder) planTrial(maxSize int) (spans spanSet) {
	if !h.isDoubtful() || h.failureCount > 0 || h.openSize > 0 || h.layout.countReliableHolders() > 0 {
		return nil
	}
	var smallest span
	for index, candidate := range h.layout.parts {
		if !candidate.isVerified && !h.missingParts.Contains(index) && (smallest.getSize() == 0 || candidate.getSize() < smallest.getSize()) {
			if smallest = candidate.span; index == 0 {
				break // No segment verifies without the manifest.
			}
		}
	}
	for _, missing := range h.missing {
		spans.addSpan(missing.intersect(smallest))
	}
	if h.lastArrival.IsZero() {
		maxSize = h.chunkSize
	}
	return limitSpans(spans, maxSize)
}

// limitSpans returns the first bytes of spans that one credit of up to maxSize bytes can request.
func limitSpans(spans spanSet, maxSize int) spanSet {
	return spans[:min(len(spans), wire.MaxSpanCount)].appendSlice(nil, 0, maxSize)
}

func (e *Engine) isHolderReady(h *Holder, size int, now time.Time) bool {
	grantTime, hasRoom := h.getGrantTime(now, size)
	if h.retryTime.After(grantTime) {
		grantTime = h.retryTime
	}
	if now.Before(grantTime) {
		e.scheduleAdvance(h.Download, grantTime)
		return false
	}
	if !hasRoom {
		h.blocked = insertDownload(h.blocked, h.Download)
	}
	return hasRoom
}

// selectActiveHolders sorts the holders, best first, and returns those that get
// new parts: the nearest ones of the best rank that together fill the downlink.
// Chunks from a farther one would only arrive later, and collide with theirs. The downlink
// may only seem full, so one more joins if it is equally near or the transfer is long.
func (l *layout) selectActiveHolders(downlink *controller) []*Holder {
	slices.SortStableFunc(l.holders, func(a, b *Holder) int {
		return cmp.Or(a.getRank()-b.getRank(), cmp.Compare(a.getLatency(), b.getLatency()))
	})
	var rate, previousRate float64
	remainingTime := downlink.computeDuration(l.getSize() - l.grantedSize)
	for index, holder := range l.holders {
		isUseful := rate*rateTolerance < downlink.rate || previousRate*rateTolerance < downlink.rate &&
			(holder.getLatency() < l.holders[index-1].getLatency()+creditDuration || remainingTime > recruitRoundTrips*holder.getLatency())
		if (!isUseful || index >= sufficientHolderCount || holder.getRank() > l.holders[0].getRank()) && l.isCovered(l.holders[:index]) {
			return l.holders[:index]
		}
		rate, previousRate = rate+max(holder.rate, holder.pairRate), rate
	}
	return l.holders
}

// addParts gives each unassigned part in turn to the active holder that would
// complete it first. It keeps those of the plan's holder, until they exceed minSize bytes.
func (p *creditPlan) addParts(active []*Holder, minSize int) {
	l := p.holder.layout
	for l.firstUnassigned < len(l.parts) && !l.parts[l.order[l.firstUnassigned]].isUnassigned() {
		l.firstUnassigned++
	}
	var busyTimes [maxHolderCount]time.Duration
	for index, holder := range active {
		busyTimes[index] = holder.estimateBusyTime()
	}
	for _, partIndex := range l.order[l.firstUnassigned:] {
		if p.size > minSize {
			return
		}
		if !l.parts[partIndex].isUnassigned() {
			continue
		}
		bestIndex, bestSize, bestTime := -1, 0, time.Duration(0)
		for index, holder := range active {
			if holder.missingParts.Contains(partIndex) {
				continue
			}
			size := holder.missing.countOverlap(l.parts[partIndex].span)
			if endTime := busyTimes[index] + holder.computeDuration(size); bestIndex < 0 || endTime < bestTime {
				bestIndex, bestSize, bestTime = index, size, endTime
			}
		}
		if bestIndex < 0 {
			continue
		}
		busyTimes[bestIndex] = bestTime
		if active[bestIndex] == p.holder {
			p.partIndexes, p.size = append(p.partIndexes, partIndex), p.size+bestSize
		}
	}
}

// estimateBusyTime returns the time until the holder could deliver the first byte of a further part.
func (h *Holder) estimateBusyTime() time.Duration {
	var busyTime time.Duration
	for _, credit := range h.credits {
		busyTime = max(busyTime, credit.sendTime.Add(h.getLatency()).Sub(h.Download.advanceTime)) + h.computeDuration(credit.openSize)
	}
	otherSize := (h.holderCount - 1) * h.getCreditSize() // Each other download from this peer needs a credit or more.
	return max(busyTime, h.getLatency()) + h.computeDuration(h.unrequested.getSize()+otherSize)
}

func (e *Engine) grantCredit(plan creditPlan, now time.Time) {
	holder, credit := plan.holder, new(Credit)
	for _, index := range plan.partIndexes {
		holder.assignPart(index)
	}
	spans := plan.trial
	if spans == nil {
		spans = limitSpans(holder.unrequested, plan.size)
	}
	e.openCredit(credit, holder, spans, now)
	if e.needsParity(credit, holder.lostSize > 0) {
		credit.parity.sum = make([]byte, e.chunkSize)
	}
	holder.lostSize = 0
	e.sendCredit(credit)
}
