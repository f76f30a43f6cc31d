package repair

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// changeFeed is how far the node has read a partner's log of changes. With it, a new status
// costs one request and the changed records.
type changeFeed struct {
	cursor wire.ChangeCursor
	// readTime is when the request for cursor was sent, or zero before the first one.
	readTime time.Time
	// epoch is the partner's at cursor.
	epoch uint32
	// hasMore is true if the log continues after cursor.
	hasMore bool
	// mayHaveAdditions is true if the partner may have stored records since, which does not change its epoch.
	mayHaveAdditions bool
	// occupancy is current as of cursor. It is nil for a node of e161c7d, which answers no wire.CompareRanges either.
	occupancy *wire.OccupancyMap
}

// hasUnreadChanges reports whether the feed may contradict an answer. Additions can contradict only a negative one.
func (p *partner) hasUnreadChanges(hasNegativeAnswers bool) bool {
	feed := &p.feed
	isOutdated := feed.hasMore || feed.epoch != p.Status.Epoch || feed.mayHaveAdditions && hasNegativeAnswers
	return isOutdated && !feed.readTime.IsZero()
}

// readChanges reads the peer's log to its end, or for about maxTaskSize records.
func (q inquirer) readChanges(ctx context.Context) error {
	for range maxTaskSize / wire.MaxInventoryCount {
		if reply, err := q.exchangeInventory(ctx, nil); err != nil || !reply.Changes.HasMore {
			return err
		}
	}
	return nil
}

// exchangeInventory asks the peer about positions, and applies the changes that its reply lists.
func (q inquirer) exchangeInventory(ctx context.Context, positions []uint64) (*wire.InventoryReply, error) {
	q.repairer.mutex.Lock()
	request := &wire.Inventory{Positions: positions, Since: new(q.partner.feed.cursor)}
	q.repairer.mutex.Unlock()
	reply := new(wire.InventoryReply)
	sendTime := time.Now()
	if err := q.repairer.Endpoint.Exchange(ctx, q.Contact, request, reply); err != nil {
		return nil, err
	}
	if len(reply.IsHeld) != len(positions) {
		return nil, fmt.Errorf("%w: %d answers for %d records", wire.ErrMalformed, len(reply.IsHeld), len(positions))
	}
	if reply.Changes == nil {
		return nil, fmt.Errorf("%w: the reply to an inventory with a cursor has no changes", wire.ErrMalformed)
	}
	q.partner.path.observeRoundTrip(time.Since(sendTime))
	q.applyChanges(reply.Status, reply.Changes, sendTime)
	return reply, nil
}

// applyChanges updates or outdates the peer's answers for the records that changes lists.
func (q inquirer) applyChanges(status wire.Status, changes *wire.Changes, sendTime time.Time) {
	now := time.Now()
	q.table.RecordAnswer(q.Contact, status, now)
	q.repairer.mutex.Lock()
	defer q.repairer.mutex.Unlock()
	known := q.partner
	known.observeStatus(status, now)
	occupancy := known.feed.occupancy
	if changes.HasGap {
		occupancy = changes.Occupancy
	}
	if changes.HasGap && !known.feed.readTime.IsZero() {
		known.versions.log++
		q.repairer.planned = inputs{} // The next pass plans everything, within the limit of replans.
	}
	known.feed = changeFeed{
		cursor: changes.Next, readTime: sendTime, epoch: status.Epoch, hasMore: changes.HasMore, occupancy: occupancy,
	}
	for index, position := range changes.Positions {
		if occupancy != nil {
			occupancy.AddDistance(position ^ q.Position)
		}
		holding := placement.HoldingUnknown
		// A claim that is due for a spot check goes through an inquiry.
		if index < len(changes.IsHeld) && (!changes.IsHeld[index] || now.Before(known.nextSpotCheck)) {
			holding = convertToHolding(changes.IsHeld[index])
		}
		q.applyChange(position, holding)
	}
}

// applyChange sets the peer's answer for the record at position. HoldingUnknown makes the node ask again.
// The caller holds the mutex.
func (q inquirer) applyChange(position uint64, holding placement.Holding) {
	found, slot := q.repairer.pages.findRecord(q.repairer.Self.Position ^ position)
	answers := found.findHoldings(q.partner)
	if slot < 0 || answers == nil || !answers.known.hasSlot(slot) {
		return
	}
	if holding == placement.HoldingUnknown || found.shared.hasSlot(slot) {
		answers.stale |= 1 << slot
	} else if !answers.setHolding(slot, holding) {
		return
	}
	q.repairer.invalidatePage(found)
}

// applyOccupancy answers for the unasked records of listed that the partner's occupancy map excludes.
// A record must have arrived newRecordDelay before the feed was read, or its other copies may be newer than the map.
func (r *Repairer) applyOccupancy(listed *page, answers *holdings) (isChanged bool) {
	known := answers.partner
	if known.feed.occupancy == nil || known.hasUnreadChanges(true) || time.Since(known.feed.readTime) > refusalLifetime {
		return false
	}
	readTime := r.pages.encodeTime(known.feed.readTime)
	offset := r.Self.Position ^ known.Position
	for slot := range (listed.used &^ answers.known).listSlots() {
		tracked := &listed.records[slot]
		isOlder := tracked.arrivalTime.addDuration(newRecordDelay) <= readTime
		if isOlder && !known.feed.occupancy.MayHold(tracked.distance^offset) {
			isChanged = answers.setHolding(slot, placement.HoldingMissing)
		}
	}
	return isChanged
}
