package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// spotCheckCount of a peer's claimed records are challenged when it first
	// claims them, and again about every spotCheckInterval. Challenging all of
	// them would read each disk 15 times over after every restart.
	spotCheckCount    = 2
	spotCheckInterval = 15 * time.Minute
)

// queryHoldings asks which of the records at distances the peer holds, and challenges a sample of its claims.
func (r *Repairer) queryHoldings(ctx context.Context, peer recipient, distances []uint64) error {
	for batch := range slices.Chunk(distances, wire.MaxInventoryCount) {
		positions := make([]uint64, len(batch))
		for index, distance := range batch {
			positions[index] = r.Self.Position ^ distance
		}
		reply, err := r.exchangeInventory(ctx, peer, positions)
		if err != nil {
			return err
		}
		for index, position := range positions {
			reply.IsHeld[index] = reply.IsHeld[index] && !r.isPositionShared(position)
		}
		if err := r.checkClaims(ctx, peer, positions, reply); err != nil {
			return err
		}
		r.recordHoldings(peer, reply.Status, batch, func(index int) placement.Holding {
			if reply.IsHeld[index] {
				return placement.HoldingHeld
			}
			return placement.HoldingMissing
		})
	}
	return nil
}

// checkClaims challenges a sample of the records that reply claims, if a spot check is due.
// An honest peer that has lost one since shows another epoch or a smaller radius.
func (r *Repairer) checkClaims(ctx context.Context, peer recipient, positions []uint64, reply *wire.InventoryReply) error {
	r.mutex.Lock()
	isDue := time.Now().After(peer.partner.nextSpotCheck)
	r.mutex.Unlock()
	if !isDue {
		return nil
	}
	var claimed []replication.Item
	for index, position := range positions {
		if entry, isStored := r.Archive.Find(position); isStored && reply.IsHeld[index] {
			claimed = append(claimed, r.Archive.NewItem(entry))
		}
	}
	sample := routing.SampleSlice(claimed, spotCheckCount)
	if len(sample) == 0 {
		return nil
	}
	result, err := replication.Challenge(ctx, r.Endpoint, peer.Contact, sample)
	if err != nil {
		return err
	}
	for index, outcome := range result.Outcomes {
		id, status := sample[index].Describe().ID, result.Status
		if outcome == replication.OutcomeDeclined && status.Epoch == reply.Status.Epoch && !status.Flags.Has(wire.FlagLeaving) &&
			id.Position()^peer.Position <= status.Radius {
			return fmt.Errorf("%w: the peer claimed record %v and cannot prove it", record.ErrInvalidConfirmation, id)
		}
	}
	// A new epoch or wire.FlagSyncing excuses the peer, but its claims count only once it has proved one.
	if !slices.Contains(result.Outcomes, replication.OutcomeConfirmed) &&
		(slices.Contains(result.Outcomes, replication.OutcomeDeclined) || result.Status.Flags.Has(wire.FlagSyncing)) {
		return fmt.Errorf("the peer proved none of %d sampled records", len(sample))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer.partner.nextSpotCheck = time.Now().Add(spotCheckInterval/2 + rand.N(spotCheckInterval))
	return nil
}
