package repair

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file tells package handoff about the node's copies and their other holders.

// challengeSize records are read from a slow disk before a request is repeated.
const challengeSize = 8

// ListCopies yields the node's copies as last planned, nearest first. The loop body must not call the Repairer.
func (r *Repairer) ListCopies() iter.Seq[placement.Copy] {
	return func(yield func(placement.Copy) bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		now := time.Now()
		for tracked := range r.pages.listRecords() {
			held := placement.Copy{Distance: tracked.distance, Size: int64(tracked.size), Rank: int(tracked.rank), Age: math.MaxInt64}
			if !tracked.isInherited {
				held.Age = now.Sub(r.pages.decodeTime(tracked.arrivalTime))
			}
			if !yield(held) {
				return
			}
		}
	}
}

// PlanHandOff makes repair give the records beyond radius to other owners, at once
// and as if the node were gone. It returns how far that has come, nearest first.
func (r *Repairer) PlanHandOff(radius uint64) (departures []placement.Departure) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handOffRadius = radius
	if r.Archive.GetUsage().Reach <= radius {
		return nil
	}
	for tracked := range r.pages.listRecords() {
		if tracked.distance > radius {
			if _, isStored := r.Archive.Find(r.Self.Position ^ tracked.distance); isStored {
				departures = append(departures, placement.Departure{Distance: tracked.distance, Readiness: tracked.readiness})
			}
		}
	}
	return departures
}

// HolderCheck is the challenges that show whether records are saved without the node.
type HolderCheck struct {
	// IDs are the records that enough other nodes are believed to hold.
	IDs []content.ID

	repairer *Repairer
	records  map[content.ID]*checkedRecord
}

type checkedRecord struct {
	item replication.Item
	// unaskedHolders are closest first.
	unaskedHolders []recipient
	confirmedCount int
}

// PlanHolderCheck lists the other holders of each record at distances.
func (r *Repairer) PlanHolderCheck(distances []uint64) *HolderCheck {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	check := &HolderCheck{repairer: r, records: make(map[content.ID]*checkedRecord)}
	for _, distance := range distances {
		if holders := r.listOtherHolders(distance); len(holders) >= network.SavedCopies {
			for _, entry := range r.listEntries(distance) {
				check.IDs = append(check.IDs, entry.ID)
				check.records[entry.ID] = &checkedRecord{item: r.Archive.NewItem(entry), unaskedHolders: slices.Clone(holders)}
			}
		}
	}
	return check
}

func (r *Repairer) listOtherHolders(distance uint64) (holders []recipient) {
	neighborhood := r.replanRecord(distance)
	if neighborhood == nil {
		// The next pass explores the record's region again.
		if found, slot := r.pages.findRecord(distance); slot >= 0 {
			found.records[slot].remotePlanTime, found.dueTime, r.nextPassTime = 0, time.Time{}, time.Time{}
		}
		return nil
	}
	for _, index := range neighborhood.plan.Holders {
		if known := neighborhood.partners[index]; known != nil {
			holders = append(holders, known.getRecipient())
		}
	}
	return holders
}

// CollectConfirmations returns the records for which network.SavedCopies holders sign a storage
// proof now. It asks the closest holders, and the next closest for each one that fails.
func (c *HolderCheck) CollectConfirmations(ctx context.Context) []content.ID {
	for itemsByHolder := c.takeRound(); len(itemsByHolder) > 0; itemsByHolder = c.takeRound() {
		var challenges sync.WaitGroup
		var mutex sync.Mutex
		for holder, items := range itemsByHolder {
			challenges.Go(func() {
				confirmed, err := c.repairer.challengeHolder(ctx, holder, items)
				c.repairer.recordResult(ctx, holder, taskChallenge, err)
				mutex.Lock()
				defer mutex.Unlock()
				for _, id := range confirmed {
					c.records[id].confirmedCount++
				}
			})
		}
		challenges.Wait()
	}
	return slices.DeleteFunc(slices.Clone(c.IDs), func(id content.ID) bool { return c.records[id].confirmedCount < network.SavedCopies })
}

// takeRound assigns each missing confirmation to an unasked holder, unless the record has too few of them.
func (c *HolderCheck) takeRound() map[recipient][]replication.Item {
	itemsByHolder := make(map[recipient][]replication.Item)
	for _, checked := range c.records {
		if missingCount := network.SavedCopies - checked.confirmedCount; missingCount <= len(checked.unaskedHolders) {
			for _, holder := range checked.unaskedHolders[:missingCount] {
				itemsByHolder[holder] = append(itemsByHolder[holder], checked.item)
			}
			checked.unaskedHolders = checked.unaskedHolders[missingCount:]
		}
	}
	return itemsByHolder
}

func (r *Repairer) challengeHolder(ctx context.Context, holder recipient, items []replication.Item) (confirmed []content.ID, err error) {
	for batch := range slices.Chunk(items, challengeSize) {
		result, err := replication.Challenge(ctx, r.Endpoint, holder.Contact, batch)
		if err != nil {
			return confirmed, err
		}
		r.recordOutcomes(holder, batch, result, placement.HoldingMissing, placement.HoldingUnknown)
		for index, outcome := range result.Outcomes {
			if outcome == replication.OutcomeConfirmed {
				confirmed = append(confirmed, batch[index].Describe().ID)
			}
		}
	}
	return confirmed, nil
}
