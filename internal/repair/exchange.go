package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// spotCheckCount of a peer's claimed records are challenged when it first
	// claims them, and again about every spotCheckInterval. Challenging all of
	// them would read each disk 15 times over after every restart.
	spotCheckCount    = 2
	spotCheckInterval = 15 * time.Minute
	// A peer that answers pings but fails maxFailureCount tasks in a row is banned.
	maxFailureCount = 4
	failureBackoff  = 2 * time.Second
)

// peerWork is what one pass wants from one peer.
type peerWork struct {
	peer      wire.Contact
	table     *routing.Table
	partner   *partner
	inquiries []store.Entry
	offers    []offer
}

// dispatchWork starts a task for each idle peer that has work.
func (r *Repairer) dispatchWork(ctx context.Context, current *pass) {
	r.partners.mutex.Lock()
	defer r.partners.mutex.Unlock()
	var offering []*peerWork
	for _, work := range current.work {
		if len(work.offers) > 0 {
			current.scheduleNextPass(r.pacer.getNextBatchTime())
		}
		switch known := work.partner; {
		case known.isBusy || current.now.Before(known.retryTime):
		case len(work.inquiries) > 0:
			r.startTask(ctx, work, r.queryHoldings)
		case len(work.offers) > 0:
			offering = append(offering, work)
		case current.now.After(known.nextSpotCheck) && known.hasClaims():
			r.startTask(ctx, work, r.recheckClaims)
		}
	}
	r.dispatchOffers(ctx, current, offering)
}

// startTask runs task in the background. The caller holds the partners' mutex.
func (r *Repairer) startTask(ctx context.Context, work *peerWork, task func(context.Context, *peerWork) error) {
	work.partner.isBusy = true
	r.tasks.Go(func() {
		r.judgeResult(ctx, work, task(ctx, work))
		r.partners.mutex.Lock()
		defer r.partners.mutex.Unlock()
		work.partner.isBusy = false
	})
}

// judgeResult marks a peer that failed a task as down, or bans it if it lied or answers pings only.
func (r *Repairer) judgeResult(ctx context.Context, work *peerWork, err error) {
	if ctx.Err() != nil {
		return
	}
	if errors.Is(err, transport.ErrBusy) {
		r.partners.recordBusyReply(work.partner, work.inquiries, time.Now())
		return
	}
	hasLied := errors.Is(err, record.ErrInvalidConfirmation) || errors.Is(err, wire.ErrMalformed)
	if err != nil && !hasLied && !r.Prober.Probe(work.peer) {
		work.table.RecordFailure(work.peer, time.Now())
		return
	}
	r.partners.mutex.Lock()
	defer r.partners.mutex.Unlock()
	known := work.partner
	if err == nil {
		known.failureCount, known.busyReplyCount = 0, 0
		return
	}
	known.failureCount++
	known.retryTime = time.Now().Add(failureBackoff * time.Duration(known.failureCount))
	if hasLied || known.failureCount >= maxFailureCount {
		r.Reject(work.peer, err)
		work.table.Ban(work.peer, time.Now())
	}
}

// queryHoldings asks which records the peer holds, and challenges a sample of its claims.
func (r *Repairer) queryHoldings(ctx context.Context, work *peerWork) error {
	holdings := make(map[uint64]placement.Holding, len(work.inquiries))
	var claimed []store.Entry
	var status wire.Status
	for batch := range slices.Chunk(work.inquiries, wire.MaxInventoryCount) {
		start := time.Now()
		reply, err := r.askInventory(ctx, work.peer, batch)
		if err != nil || len(holdings) > 0 && reply.Status.Epoch != status.Epoch {
			return err
		}
		status = reply.Status
		work.partner.path.observeRoundTrip(time.Since(start))
		for index, entry := range batch {
			holdings[entry.ID.Position()] = placement.HoldingMissing
			if reply.IsHeld[index] {
				holdings[entry.ID.Position()], claimed = placement.HoldingHeld, append(claimed, entry)
			}
		}
	}
	if err := r.spotCheck(ctx, work, status.Epoch, claimed); err != nil {
		return err
	}
	r.recordReply(work, status, holdings)
	return nil
}

func (r *Repairer) askInventory(ctx context.Context, peer wire.Contact, entries []store.Entry) (*wire.InventoryReply, error) {
	inventory := new(wire.Inventory)
	for _, entry := range entries {
		inventory.Positions = append(inventory.Positions, entry.ID.Position())
	}
	var reply wire.InventoryReply
	if err := r.Endpoint.Exchange(ctx, peer, inventory, &reply); err != nil {
		return nil, err
	}
	if len(reply.IsHeld) != len(entries) {
		return nil, fmt.Errorf("%w: %d answers for %d records", wire.ErrMalformed, len(reply.IsHeld), len(entries))
	}
	return &reply, nil
}

// recheckClaims challenges a sample of the records that the peer is believed to hold.
func (r *Repairer) recheckClaims(ctx context.Context, work *peerWork) error {
	entries := r.Archive.List()
	r.partners.mutex.Lock()
	epoch := work.partner.epoch
	claimed := slices.DeleteFunc(entries, func(entry store.Entry) bool { return !r.partners.isHeldBy(work.partner, entry) })
	r.partners.mutex.Unlock()
	return r.spotCheck(ctx, work, epoch, claimed)
}

// spotCheck challenges a sample of the records that the peer claimed in epoch.
// An honest peer that has lost one since shows another epoch or a smaller radius.
func (r *Repairer) spotCheck(ctx context.Context, work *peerWork, epoch uint32, claimed []store.Entry) error {
	sample := routing.SampleSlice(claimed, spotCheckCount)
	r.partners.mutex.Lock()
	isDue := epoch != work.partner.epoch || time.Now().After(work.partner.nextSpotCheck)
	r.partners.mutex.Unlock()
	if len(sample) == 0 || !isDue {
		return nil
	}
	result, err := replication.Challenge(ctx, r.Endpoint, work.peer, r.newItems(sample))
	status := result.Status
	for index, outcome := range result.Outcomes {
		id := sample[index].ID
		if outcome == replication.OutcomeDeclined && status.Epoch == epoch && !status.Flags.Has(wire.FlagLeaving) &&
			id.Position()^work.peer.Position <= status.Radius {
			return fmt.Errorf("%w: the peer claimed record %v and cannot prove it", record.ErrInvalidConfirmation, id)
		}
	}
	if err == nil {
		r.partners.mutex.Lock()
		defer r.partners.mutex.Unlock()
		work.partner.nextSpotCheck = time.Now().Add(spotCheckInterval/2 + rand.N(spotCheckInterval))
	}
	return err
}

func (r *Repairer) newItems(entries []store.Entry) []replication.Item {
	items := make([]replication.Item, len(entries))
	for index, entry := range entries {
		items[index] = r.Archive.NewItem(entry)
	}
	return items
}

// recordOutcomes stores the result of an offer or a challenge. A declined record gets the holding refusal.
func (r *Repairer) recordOutcomes(work *peerWork, entries []store.Entry, result replication.Result, refusal placement.Holding) {
	holdings := make(map[uint64]placement.Holding, len(entries))
	for index, outcome := range result.Outcomes {
		switch position := entries[index].ID.Position(); outcome {
		case replication.OutcomeConfirmed:
			holdings[position] = placement.HoldingHeld
		case replication.OutcomeDeclined:
			holdings[position] = refusal
		case replication.OutcomeRetry:
			if r.partners.isStalling(work.partner, position) {
				holdings[position] = refusal
			}
		}
	}
	r.recordReply(work, result.Status, holdings)
}

func (r *Repairer) recordReply(work *peerWork, status wire.Status, holdings map[uint64]placement.Holding) {
	work.table.RecordAnswer(work.peer, status, time.Now())
	r.partners.recordHoldings(work.partner, status, holdings)
}
