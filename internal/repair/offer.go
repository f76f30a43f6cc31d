package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// maxConcurrentOffers peers are offered records at once, which fills the repair share of an uplink.
	maxConcurrentOffers = 6
	// refusalBackoff gives other peers their turn after a paced batch that stored nothing.
	refusalBackoff = 4 * time.Second
	// offerTimeSlice is how long one peer is served before priorities are decided again.
	offerTimeSlice = 5 * time.Second
)

type offer struct {
	entry             store.Entry
	copyCount         int
	isUrgent, isPaced bool
}

// orderOffers sorts the offers by their copies, fewest first. If any is not
// paced, it leaves the paced ones to a later pass.
func (w *peerWork) orderOffers() {
	if slices.ContainsFunc(w.offers, func(next offer) bool { return !next.isPaced }) {
		w.offers = slices.DeleteFunc(w.offers, func(next offer) bool { return next.isPaced })
	}
	// Holders shuffle their offers, so that they send different records at the same time.
	routing.SampleSlice(w.offers, 0)
	slices.SortStableFunc(w.offers, func(a, b offer) int { return cmp.Compare(a.copyCount, b.copyCount) })
}

// dispatchOffers starts the offers that the limits allow, fewest copies first.
// The caller holds the partners' mutex.
func (r *Repairer) dispatchOffers(ctx context.Context, current *pass, offering []*peerWork) {
	for _, work := range offering {
		work.orderOffers()
	}
	slices.SortFunc(offering, func(a, b *peerWork) int { return cmp.Compare(a.offers[0].copyCount, b.offers[0].copyCount) })
	hasPacedBatch := false
	for _, work := range offering {
		isPaced := work.offers[0].isPaced
		if r.offerCount.Load() == maxConcurrentOffers || isPaced && (hasPacedBatch || current.now.Before(r.pacer.getNextBatchTime())) {
			continue
		}
		hasPacedBatch = hasPacedBatch || isPaced
		r.offerCount.Add(1)
		r.startTask(ctx, work, func(ctx context.Context, work *peerWork) error { return r.sendOffers(ctx, work, current.repairRate) })
	}
}

// sendOffers offers the peer its records in batches, for one time slice. Paced
// offers end after one batch, which is charged at repairRate.
func (r *Repairer) sendOffers(ctx context.Context, work *peerWork, repairRate float64) error {
	defer r.offerCount.Add(-1)
	for queue, end := work.offers, time.Now().Add(offerTimeSlice); len(queue) > 0 && time.Now().Before(end); {
		checkedCount := min(len(queue), wire.MaxInventoryCount)
		missing, err := r.dropDelivered(ctx, work, queue[:checkedCount])
		if err != nil {
			return err
		}
		batch, size := takeBatch(missing)
		queue = slices.Concat(missing[len(batch):], queue[checkedCount:])
		if len(batch) == 0 {
			continue
		}
		first := missing[0]
		var refund func()
		if first.isPaced {
			refund, queue = r.pacer.chargeBatch(size, repairRate, &work.partner.path, time.Now()), nil
		}
		result, err := r.Sender.Offer(ctx, work.peer, r.Archive.GetState(), r.newItems(batch), first.isUrgent)
		if first.isPaced && !slices.Contains(result.Outcomes, replication.OutcomeConfirmed) {
			// A peer that takes nothing must not delay the others.
			refund()
			r.partners.postponeTasks(work.partner, refusalBackoff)
		}
		if err != nil {
			return err
		}
		refusal := placement.HoldingDeclined
		if first.isUrgent {
			refusal = placement.HoldingDeclinedUrgent
		}
		r.recordOutcomes(work, batch, result, refusal)
	}
	return nil
}

// dropDelivered removes the records of queue that another holder has
// delivered since the plan. An inventory costs far less than an offer, which
// makes both sides read and hash every record.
func (r *Repairer) dropDelivered(ctx context.Context, work *peerWork, queue []offer) ([]offer, error) {
	work.inquiries = nil
	for _, next := range queue {
		work.inquiries = append(work.inquiries, next.entry)
	}
	if err := r.queryHoldings(ctx, work); err != nil {
		return nil, err
	}
	r.partners.mutex.Lock()
	defer r.partners.mutex.Unlock()
	return slices.DeleteFunc(queue, func(next offer) bool { return r.partners.isHeldBy(work.partner, next.entry) }), nil
}

// takeBatch returns the leading records of queue that fit one offer, and their size.
func takeBatch(queue []offer) (batch []store.Entry, size int64) {
	for _, next := range queue {
		if len(batch) > 0 && (size+next.entry.Size > replication.MaxBatchSize || len(batch) == wire.MaxOfferCount || next.isUrgent != queue[0].isUrgent) {
			break
		}
		batch, size = append(batch, next.entry), size+next.entry.Size
	}
	return batch, size
}
