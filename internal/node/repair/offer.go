package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// Up to maxConcurrentOffers peers are offered records at once, which fills the repair share of an uplink.
	maxConcurrentOffers = 6
	// maxSlowFailureCount consecutive slow failures include offers that ran alone. One peer is excluded before it causes that many.
	maxSlowFailureCount = maxConcurrentOffers + 2
	// refusalBackoff gives other peers their turn after a paced batch that stored nothing.
	refusalBackoff = 4 * time.Second
	// offerTimeSlice is how long one peer is served before priorities are decided again.
	offerTimeSlice = 5 * time.Second
	// maxPostponement is how long a peer may answer offers with "retry" alone before that counts as declining.
	maxPostponement = time.Minute
	// firstPacedOrder puts paced offers after all others.
	firstPacedOrder = math.MaxUint8 + 1
)

var errThrottled = errors.New("the node's own upload limit delayed the offer")

// getOfferOrder returns the sort key of a record's offers: unpaced ones first, and then the fewest copies.
// The former count only known holders, because unasked owners would hide a last copy.
func (p *page) getOfferOrder(slot int) int {
	if p.unpaced.hasSlot(slot) {
		return int(p.records[slot].holderCount)
	}
	return firstPacedOrder + int(p.records[slot].copyCount)
}

// dispatchOffers starts the offers that the limits allow, in the given order. The caller holds the mutex.
func (r *Repairer) dispatchOffers(ctx context.Context, current *pass, offering []*partner, demands map[*partner]*demand) {
	for _, known := range offering {
		isPaced := demands[known].offerOrder >= firstPacedOrder
		if batchTime := r.pacer.getNextBatchTime(); isPaced && current.now.Before(batchTime) {
			advanceDeadline(&current.nextTime, batchTime)
			return
		}
		if isPaced && current.IsCutOff && liveness.IsEndpointLate(r.Endpoint) {
			advanceDeadline(&current.nextTime, current.now) // An overload can make a node take its peers for lost.
			return
		}
		if r.offerCount.Load() >= r.offerLimit || isPaced && !r.admitPacedOffer(current) {
			return
		}
		r.offerCount.Add(1)
		queue := r.queueOffers(known, demands[known].offerOrder)
		r.startTask(ctx, known, taskOffer, func(peer recipient) error {
			defer r.finishOffer(known, current.now)
			return r.sendOffers(ctx, peer, queue, isPaced, current.repairRate)
		})
		if isPaced {
			return
		}
	}
}

// finishOffer frees the slot of an offer task, and charges known for the task and the pass that started it.
func (r *Repairer) finishOffer(known *partner, startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known.offerSeconds.AddValue((time.Since(startTime) + passInterval).Seconds(), time.Now())
	r.offerCount.Add(-1)
}

// queueOffers returns the distances of the records to offer to known, from
// firstOrder on. They are all paced or all unpaced. The caller holds the mutex.
func (r *Repairer) queueOffers(known *partner, firstOrder int) (queue []uint64) {
	orders := make(map[uint64]int)
	// A selection is bounded, so the neediest records get their own.
	for _, isFirst := range []bool{true, false} {
		queue = append(queue, r.selectRecords(known, func(listed *page, h *holdings) (selected slotSet) {
			for slot := range h.offers.listSlots() {
				if order := listed.getOfferOrder(slot); (order == firstOrder) == isFirst && order/firstPacedOrder == firstOrder/firstPacedOrder {
					selected, orders[listed.records[slot].distance] = selected|1<<slot, order
				}
			}
			return selected
		})...)
	}
	// Holders shuffle their offers, so that they send different records at the same time.
	routing.SampleSlice(queue, 0)
	slices.SortFunc(queue, func(a, b uint64) int { return cmp.Compare(orders[a], orders[b]) })
	return queue
}

// sendOffers offers the peer the records of queue in batches, for one time slice.
// Paced batches are charged at repairRate, and end once they are a pass ahead of it.
func (r *Repairer) sendOffers(ctx context.Context, peer recipient, queue []uint64, isPaced bool, repairRate float64) error {
	for end := time.Now().Add(offerTimeSlice); len(queue) > 0 && time.Now().Before(end); {
		// Another holder may have delivered them. An inventory costs far less than
		// an offer, which makes both sides read and hash every record.
		checked := queue[:min(len(queue), wire.MaxInventoryCount, wire.MaxOfferCount)]
		if err := r.newInquirer(peer).queryHoldings(ctx, checked); err != nil {
			return err
		}
		// The inventory's answer may be the first contact after an outage of the link, so this check follows it.
		if r.Table.IsLinkSettling(time.Now()) {
			break
		}
		items, size, takenCount := r.takeBatch(peer, checked)
		if queue = queue[takenCount:]; len(items) == 0 {
			continue
		}
		refund := func() {}
		if isPaced {
			refund = r.pacer.chargeBatch(size, repairRate, &peer.partner.path, time.Now())
		}
		result, err := r.selectSender().Offer(ctx, peer.Contact, r.Archive.GetState(), items, false)
		isAccepted := slices.Contains(result.Outcomes, replication.OutcomeConfirmed)
		if !isAccepted {
			refund() // A peer that takes nothing must not delay the others.
		}
		r.adjustOfferLimit(result.Pace, err)
		if err != nil && result.Pace.IsThrottled() {
			return fmt.Errorf("%w: %w", errThrottled, err)
		} else if err != nil {
			return err
		}
		r.recordOutcomes(peer, items, result, placement.HoldingDeclined, r.recordBatch(peer.partner, result, isPaced))
		if isPaced && (!isAccepted || time.Until(r.pacer.getNextBatchTime()) > passInterval) {
			break
		}
	}
	return nil
}

// selectSender limits the rate of one offer after each maxSlowFailureCount.
func (r *Repairer) selectSender() *replication.Sender {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.slowFailureCount < maxSlowFailureCount {
		return r.Sender
	}
	r.slowFailureCount = 0
	return r.Sender.LimitRate()
}

// adjustOfferLimit keeps concurrent offers from dividing the uplink into rates at which their receivers abort them.
func (r *Repairer) adjustOfferLimit(pace replication.Pace, offerErr error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if offerErr == nil && pace != (replication.Pace{}) {
		r.slowFailureCount = 0
	}
	switch {
	case offerErr != nil && pace.IsSlow():
		r.slowFailureCount++
		r.offerLimit = max(r.offerLimit/2, 1)
	case offerErr == nil && pace.IsFast():
		r.offerLimit = min(r.offerLimit+1, maxConcurrentOffers)
	}
}

// takeBatch returns the leading records of queue that the peer is still due and
// that fit one offer, their size, and how much of queue that used. If the peer is due
// any last copy of queue, the other records are left to a later task.
func (r *Repairer) takeBatch(peer recipient, queue []uint64) (items []replication.Item, size int64, takenCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasLastCopy := slices.ContainsFunc(queue, func(distance uint64) bool {
		neighborhood, offerIndex := r.findOffer(peer, distance)
		return offerIndex >= 0 && r.isLastCopy(&neighborhood.plan, distance)
	})
	sizeLimit := int64(replication.MaxBatchSize)
	if hasLastCopy {
		// A peer stores nothing while its batch is arriving. With this share, concurrent offers carry mostly different
		// last copies, and together take as long as one full batch. A slow uplink's only offer keeps the full size.
		sizeLimit /= int64(r.offerLimit)
	}
	for queueIndex, distance := range queue {
		entries := r.listEntries(distance)
		neighborhood, offerIndex := r.findOffer(peer, distance)
		if len(entries) == 0 || offerIndex < 0 || hasLastCopy && !r.isLastCopy(&neighborhood.plan, distance) {
			continue
		}
		if len(items) > 0 && (size+entries[0].Size > sizeLimit || len(items)+len(entries) > wire.MaxOfferCount) {
			return items, size, queueIndex
		}
		isSaved, isCovered := r.isSaved(&neighborhood.plan, distance), r.Self.Position^distance^peer.Position <= peer.partner.Status.Radius
		ranking := wire.OfferItem{Rank: neighborhood.plan.OfferRanks[offerIndex], IsSaved: isSaved, IsLastResort: !isSaved && !isCovered}
		found, slot := r.pages.findRecord(distance)
		restoredCount := r.getPeakHolderCount(&found.records[slot])
		if r.GetSummary().IsCutOff {
			restoredCount = min(restoredCount, placement.LastCopyGoal)
		}
		copyCount := r.countCopies(&neighborhood.plan, distance)
		ranking.IsRestoring = neighborhood.IsRestoringOffer(&neighborhood.plan, offerIndex, copyCount, restoredCount)
		answers := found.ensureHoldings(peer.partner)
		if answers.restoring &^= 1 << slot; ranking.IsRestoring {
			answers.restoring |= 1 << slot
		}
		for _, entry := range entries {
			items, size = append(items, replication.QualifyItem(r.Archive.NewOfferItem(entry), ranking)), size+entry.Size
		}
	}
	return items, size, len(queue)
}

// findOffer plans the record at distance, and returns the index of peer in the plan's offers, or -1.
func (r *Repairer) findOffer(peer recipient, distance uint64) (neighborhood *region, offerIndex int) {
	if neighborhood = r.replanRecord(distance); neighborhood == nil {
		return nil, -1
	}
	isPeer := func(index int) bool { return neighborhood.partners[index] == peer.partner }
	return neighborhood, slices.IndexFunc(neighborhood.plan.Offers, isPeer)
}

// isLastCopy reports whether the record at distance has no other known copy than the node's own.
func (r *Repairer) isLastCopy(plan *placement.Plan, distance uint64) bool {
	return r.countCopies(plan, distance)-len(plan.Inquiries) < placement.LastCopyGoal
}

// recordBatch accounts for an answered offer, and returns the holding of the records that the peer postponed.
func (r *Repairer) recordBatch(known *partner, result replication.Result, isPaced bool) placement.Holding {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, isAccepted := time.Now(), slices.Contains(result.Outcomes, replication.OutcomeConfirmed)
	if isPaced && !isAccepted {
		known.retryTime = now.Add(refusalBackoff)
	}
	if isAccepted || !slices.Contains(result.Outcomes, replication.OutcomeRetry) {
		known.postponedSince = time.Time{}
	} else if known.postponedSince = cmp.Or(known.postponedSince, now); known.isPostponementOverdue(now) {
		return placement.HoldingDeclined
	}
	return placement.HoldingUnknown
}

// recordOutcomes stores the result of an offer or a challenge, with the given holdings for declined and postponed records.
func (r *Repairer) recordOutcomes(peer recipient, items []replication.Item, result replication.Result, declined, postponed placement.Holding) {
	distances := make([]uint64, len(items))
	for index, item := range items {
		distances[index] = r.Self.Position ^ item.Describe().ID.Position()
	}
	byOutcome := [...]placement.Holding{
		replication.OutcomeRetry: postponed, replication.OutcomeConfirmed: placement.HoldingHeld, replication.OutcomeDeclined: declined,
	}
	outcomes := make(map[uint64]replication.Outcome, len(items))
	for index, distance := range distances {
		if other, isShared := outcomes[distance]; !isShared || other == replication.OutcomeConfirmed {
			outcomes[distance] = result.Outcomes[index]
		}
	}
	r.recordHoldings(peer, result.Status, distances, func(index int) placement.Holding { return byOutcome[outcomes[distances[index]]] })
}
