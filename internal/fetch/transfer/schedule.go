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
	pace  pace
}

func (p *creditPlan) getFirstBurstSize() int {
	if p.pace.burstLength == 0 {
		return p.size
	}
	return p.pace.burstLength * p.holder.chunkSize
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

// planLayoutCredit prefers the best holder that paces. Holders that do not pace take turns: if their own
// uplinks are the limit, that leaves no queue, and so reveals the downlink's spare capacity.
func (e *Engine) planLayoutCredit(l *layout, now time.Time) (best creditPlan, exists bool) {
	active := l.selectActiveHolders(&e.downlink.controller)
	for index, holder := range l.holders {
		isOutranked := exists && (best.holder.canPace() || !holder.pacedUntil.Before(best.holder.pacedUntil))
		if isOutranked || e.findPacedCredit(holder.uplink) != nil {
			continue
		}
		competitors := active
		if index >= len(active) {
			competitors = nil
		}
		var plan creditPlan
		if holder.canPace() {
			plan = e.planPacedCredit(holder, competitors, now)
		} else {
			plan = e.planShortCredit(holder, competitors, now)
		}
		if plan.size > 0 && e.isHolderReady(holder, plan.getFirstBurstSize(), now) {
			best, exists = plan, true
		}
	}
	return best, exists
}

// planShortCredit plans one burst. The holder competes with the active ones for new parts, unless there are none.
func (e *Engine) planShortCredit(holder *Holder, active []*Holder, now time.Time) creditPlan {
	maxSize := holder.getBurstSize()
	if holder.isContended {
		maxSize = int(float64(maxSize) / wire.ContendedShare) // The holder spreads a credit over its turns, and each costs it CPU time.
	}
	maxSize = min(maxSize, e.downlink.getBurstSize())
	minSize := maxSize / 2
	if now.Before(e.downlink.confirmationTime) {
		minSize = min(maxSize, minParityChunks*e.chunkSize) - 1 // The remainder of a split part would have no parity.
	}
	plan := creditPlan{holder: holder, size: holder.unrequested.getSize()}
	var suppliers [maxHolderCount]supplier
	for index, other := range active {
		suppliers[index] = e.estimateSupplier(other, now)
	}
	plan.addParts(suppliers[:len(active)], minSize)
	if plan.size = min(plan.size, maxSize); plan.size == 0 {
		plan.trial = holder.planTrial(maxSize)
		plan.size = plan.trial.getSize()
	}
	return plan
}

// planPacedCredit is like planShortCredit for any number of bursts. It splits a part only if that is very long.
func (e *Engine) planPacedCredit(holder *Holder, active []*Holder, now time.Time) creditPlan {
	plan := creditPlan{holder: holder, size: holder.unrequested.getSize()}
	allowed, exists := e.computeOffer(holder)
	if e.isWorthWaiting(holder.layout, now) {
		e.scheduleAdvance(holder.Download, e.downlink.confirmationTime)
		exists = false
	}
	if !exists {
		if plan.size > e.downlink.getBurstSize() {
			plan.size = 0
		}
		return plan
	}
	var suppliers [maxHolderCount]supplier
	spareRate := allowed.spareRate
	for index, other := range active {
		suppliers[index] = e.estimateSupplier(other, now)
		if other == holder {
			// Others assume no higher rate for it, so two holders cannot both leave a part to the other.
			suppliers[index].rate = max(allowed.rate, min(holder.rate, allowed.rate+allowed.spareRate))
		} else if e.findPacedCredit(other.uplink) == nil {
			suppliers[index].rate = min(other.rate, spareRate)
			spareRate -= suppliers[index].rate
			if suppliers[index].rate*minShareDivisor < e.downlink.rate && spareRate == 0 {
				suppliers[index].rate = lowestRate
			}
		}
	}
	targetSize := allowed.size
	maxSize := min(targetSize*5/4, (wire.MaxCreditSize/e.chunkSize-1)*e.chunkSize)
	plan.addParts(suppliers[:len(active)], min(targetSize, maxSize*7/8))
	plan.size = min(plan.size, max(maxSize, allowed.burstLength*e.chunkSize))
	if plan.size > allowed.burstLength*e.chunkSize {
		plan.pace = allowed.pace
	}
	return plan
}

// isWorthWaiting reports whether the first credit of l would end sooner after the other replies of its wave. Those
// confirm the downlink's rate, and bring a further holder in about half of the cases.
func (e *Engine) isWorthWaiting(l *layout, now time.Time) bool {
	waitTime := e.downlink.confirmationTime.Sub(now)
	if waitTime <= 0 {
		return false
	}
	var holderRate float64
	for _, holder := range l.holders {
		holderRate += holder.rate
	}
	size := min(l.getSize()-l.grantedSize, wire.MaxCreditSize)
	currentTime := computeSendTime(size, min(e.downlink.rate, holderRate))
	confirmedTime := computeSendTime(size, min(e.downlink.startRate, holderRate))
	return waitTime+(confirmedTime+computeSendTime(size, e.downlink.startRate))/2 < currentTime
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
			(holder.getLatency() < l.holders[index-1].getLatency()+burstDuration || remainingTime > recruitRoundTrips*holder.getLatency())
		if (!isUseful || index >= sufficientHolderCount || holder.getRank() > l.holders[0].getRank()) && l.isCovered(l.holders[:index]) {
			return l.holders[:index]
		}
		rate, previousRate = rate+max(holder.rate, holder.pairRate), rate
	}
	return l.holders
}

// supplier is an active holder, with the time until it could deliver the first byte of a
// further part, and its rate from then on.
type supplier struct {
	holder   *Holder
	busyTime time.Duration
	rate     float64
}

func (e *Engine) estimateSupplier(h *Holder, now time.Time) supplier {
	result := supplier{holder: h, rate: h.rate}
	for _, open := range h.bursts {
		startDelay := open.sendTime.Add(h.getLatency()).Sub(now)
		result.busyTime = max(result.busyTime, startDelay) + h.computeDuration(open.openSize)
	}
	if paced := e.findPacedCredit(h.uplink); paced != nil {
		result.rate = paced.getReservedRate()
		result.busyTime = max(result.busyTime, paced.getEndTime().Sub(now)+h.getLatency())
	}
	otherSize := (h.holderCount - 1) * h.getBurstSize() // Each other download from this peer needs a burst or more.
	result.busyTime = max(result.busyTime, h.getLatency()) + h.computeDuration(h.unrequested.getSize()+otherSize)
	return result
}

// addParts gives each unassigned part in turn to the supplier that would
// complete it first. It keeps those of the plan's holder, until they exceed minSize bytes.
func (p *creditPlan) addParts(suppliers []supplier, minSize int) {
	l := p.holder.layout
	for l.firstUnassigned < len(l.parts) && !l.parts[l.order[l.firstUnassigned]].isUnassigned() {
		l.firstUnassigned++
	}
	for _, partIndex := range l.order[l.firstUnassigned:] {
		if p.size > minSize || len(suppliers) == 0 {
			return
		}
		if !l.parts[partIndex].isUnassigned() {
			continue
		}
		var best *supplier
		var bestSize int
		var bestTime time.Duration
		for index, candidate := range suppliers {
			if candidate.holder.missingParts.Contains(partIndex) {
				continue
			}
			size := candidate.holder.missing.countOverlap(l.parts[partIndex].span)
			if endTime := candidate.busyTime + computeSendTime(size, candidate.rate); best == nil || endTime < bestTime {
				best, bestSize, bestTime = &suppliers[index], size, endTime
			}
		}
		if best == nil {
			continue
		}
		best.busyTime = bestTime
		if best.holder == p.holder {
			p.partIndexes, p.size = append(p.partIndexes, partIndex), p.size+bestSize
		}
	}
}

func (e *Engine) grantCredit(plan creditPlan, now time.Time) {
	holder := plan.holder
	for _, index := range plan.partIndexes {
		holder.assignPart(index)
	}
	credit := &Credit{Holder: holder, spans: plan.trial, pace: plan.pace}
	if credit.spans == nil {
		credit.spans = limitSpans(holder.unrequested, plan.size)
	}
	if credit.pace.burstLength != 1 && e.needsParity(holder, credit.spans.getSize()) {
		credit.parity.sum = make([]byte, e.chunkSize)
	}
	holder.lostSize = 0
	e.openCredit(credit, now)
	e.sendCredit(credit)
}
