package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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
	// inquiryTimeSlice is how long a task continues with further records before offers get their turn.
	inquiryTimeSlice = 5 * time.Second
)

// inquirer learns which records one partner holds, within a task. Its methods take the mutex themselves.
type inquirer struct {
	recipient
	repairer *Repairer
}

func (r *Repairer) newInquirer(peer recipient) inquirer {
	return inquirer{recipient: peer, repairer: r}
}

// runInquiries asks the peer what the plans need to know from it.
func (q inquirer) runInquiries(ctx context.Context) error {
	endTime := time.Now().Add(inquiryTimeSlice)
	distances, hasMore := q.selectInquiries()
	// The feed keeps the answers current, and shows whether the peer compares ranges. An inventory reads it anyway.
	if len(distances) > wire.MaxInventoryCount && !q.isFeedCurrent() {
		if err := q.readChanges(ctx); err != nil {
			return err
		}
		distances, hasMore = q.selectInquiries()
	}
	for {
		if len(distances) > wire.MaxInventoryCount && q.canCompareRanges() {
			var err error
			if distances, err = q.compareHoldings(ctx, distances); err != nil {
				return err
			}
		}
		if err := q.queryHoldings(ctx, distances); err != nil || !hasMore || time.Now().After(endTime) {
			return err
		}
		distances, hasMore = q.selectInquiries()
	}
}

func (q inquirer) isFeedCurrent() bool {
	q.repairer.mutex.Lock()
	defer q.repairer.mutex.Unlock()
	return !q.partner.feed.readTime.IsZero() && !q.partner.hasUnreadChanges(true)
}

func (q inquirer) canCompareRanges() bool {
	q.repairer.mutex.Lock()
	defer q.repairer.mutex.Unlock()
	return q.partner.feed.occupancy != nil
}

// selectInquiries starts with the records that the peer has never answered for. They count as
// copies meanwhile, so a peer must not evade them while it answers for others.
func (q inquirer) selectInquiries() (distances []uint64, hasMore bool) {
	q.repairer.mutex.Lock()
	defer q.repairer.mutex.Unlock()
	limit := maxTaskSize
	if q.partner.feed.occupancy != nil {
		limit = wire.MaxComparedCount
	}
	for _, isRepeated := range []bool{false, true} {
		start := len(distances)
		for _, listed := range q.repairer.pages.pages {
			answers := listed.findHoldings(q.partner)
			if answers == nil || answers.inquiries == 0 {
				continue
			}
			if q.repairer.applyOccupancy(listed, answers) {
				q.repairer.invalidatePage(listed)
			}
			for slot := range answers.inquiries.listSlots() {
				if answers.known.hasSlot(slot) == isRepeated {
					distances = append(distances, listed.records[slot].distance)
				}
			}
			if len(distances) > limit {
				slices.Sort(distances[start:])
				return distances[:start+findPrefixBoundary(distances[start:limit+1])], true
			}
		}
	}
	return distances, false
}

// queryHoldings asks which of the records at distances the peer holds.
func (q inquirer) queryHoldings(ctx context.Context, distances []uint64) error {
	for batch := range slices.Chunk(distances, wire.MaxInventoryCount) {
		positions := make([]uint64, len(batch))
		for index, distance := range batch {
			positions[index] = q.repairer.Self.Position ^ distance
		}
		reply, err := q.exchangeInventory(ctx, positions)
		if err != nil {
			return err
		}
		var claimed, missing []uint64
		for index, distance := range batch {
			if reply.IsHeld[index] {
				claimed = append(claimed, distance)
			} else {
				missing = append(missing, distance)
			}
		}
		if err := q.recordClaims(ctx, reply.Status, claimed, missing); err != nil {
			return err
		}
	}
	return nil
}

// recordClaims stores the answers of a reply with the given status, once a sample of the claims has passed.
func (q inquirer) recordClaims(ctx context.Context, status wire.Status, claimed, missing []uint64) error {
	claimed, missing = q.repairer.excludeSharedPositions(claimed, missing)
	if err := q.checkClaims(ctx, claimed, status.Epoch); err != nil {
		return err
	}
	q.repairer.recordHoldings(q.recipient, status, slices.Concat(claimed, missing), func(index int) placement.Holding {
		return convertToHolding(index < len(claimed))
	})
	return nil
}

func convertToHolding(isHeld bool) placement.Holding {
	if isHeld {
		return placement.HoldingHeld
	}
	return placement.HoldingMissing
}

// checkClaims challenges a sample of the records that the peer has claimed in epoch, if a spot check is due.
// An honest peer that has lost one since shows another epoch or a smaller radius.
func (q inquirer) checkClaims(ctx context.Context, claimed []uint64, epoch uint32) error {
	q.repairer.mutex.Lock()
	isDue := time.Now().After(q.partner.nextSpotCheck)
	q.repairer.mutex.Unlock()
	if !isDue {
		return nil
	}
	var sample []replication.Item
	for _, index := range rand.Perm(len(claimed)) {
		if entries := q.repairer.listEntries(claimed[index]); len(entries) == 1 {
			sample = append(sample, q.repairer.Archive.NewItem(entries[0]))
		}
		if len(sample) == spotCheckCount {
			break
		}
	}
	if len(sample) == 0 {
		return nil
	}
	result, err := replication.Challenge(ctx, q.repairer.Endpoint, q.Contact, sample)
	if err != nil {
		return err
	}
	for index, outcome := range result.Outcomes {
		id, status := sample[index].Describe().ID, result.Status
		if outcome == replication.OutcomeDeclined && status.Epoch == epoch && !status.Flags.Has(wire.FlagLeaving) &&
			id.Position()^q.Position <= status.Radius {
			return fmt.Errorf("%w: the peer claimed record %v and cannot prove it", record.ErrInvalidConfirmation, id)
		}
	}
	// A new epoch or wire.FlagSyncing excuses the peer, but its claims count only once it has proved one.
	if !slices.Contains(result.Outcomes, replication.OutcomeConfirmed) &&
		(slices.Contains(result.Outcomes, replication.OutcomeDeclined) || result.Status.Flags.Has(wire.FlagSyncing)) {
		return fmt.Errorf("the peer proved none of %d sampled records", len(sample))
	}
	q.repairer.mutex.Lock()
	defer q.repairer.mutex.Unlock()
	q.partner.nextSpotCheck = time.Now().Add(spotCheckInterval/2 + rand.N(spotCheckInterval))
	return nil
}
