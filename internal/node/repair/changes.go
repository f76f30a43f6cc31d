package repair

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// changeFeed is how far the node has read a partner's log of changes. With it, a new status
// costs one request and the changed records. Without it, every answer is asked for again.
type changeFeed struct {
	// isOpen is false until the partner has sent wire.Changes, which an earlier release never does.
	isOpen bool
	cursor wire.ChangeCursor
	// epoch is the partner's at cursor.
	epoch uint32
	// isDue is true if the log may have grown although the epoch is unchanged.
	isDue bool
}

func (p *partner) hasUnreadChanges() bool {
	return p.feed.isOpen && (p.feed.isDue || p.feed.epoch != p.Status.Epoch)
}

// readChanges reads the peer's log to its end, or for about maxTaskSize records.
func (r *Repairer) readChanges(ctx context.Context, peer recipient) error {
	for range maxTaskSize / wire.MaxInventoryCount {
		if reply, err := r.exchangeInventory(ctx, peer, nil); err != nil || reply.Changes == nil || !reply.Changes.HasMore {
			return err
		}
	}
	return nil
}

// exchangeInventory asks the peer about positions, and applies the changes that its reply lists.
func (r *Repairer) exchangeInventory(ctx context.Context, peer recipient, positions []uint64) (*wire.InventoryReply, error) {
	r.mutex.Lock()
	request := &wire.Inventory{Positions: positions, Since: new(peer.partner.feed.cursor)}
	r.mutex.Unlock()
	reply, start := new(wire.InventoryReply), time.Now()
	if err := r.Endpoint.Exchange(ctx, peer.Contact, request, reply); err != nil {
		return nil, err
	}
	if len(reply.IsHeld) != len(positions) {
		return nil, fmt.Errorf("%w: %d answers for %d records", wire.ErrMalformed, len(reply.IsHeld), len(positions))
	}
	peer.partner.path.observeRoundTrip(time.Since(start))
	r.applyChanges(peer, reply.Status, reply.Changes)
	return reply, nil
}

// applyChanges marks the peer's answers that changes, which may be nil, has outdated.
func (r *Repairer) applyChanges(peer recipient, status wire.Status, changes *wire.Changes) {
	now := time.Now()
	peer.table.RecordAnswer(peer.Contact, status, now)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := peer.partner
	known.observeStatus(status, now)
	if known.feed.isOpen && (changes == nil || changes.HasGap) {
		known.versions.held++
		known.versions.missing++
		r.planned = inputs{} // The next pass plans everything, within the limit of replans.
	}
	if changes == nil {
		known.feed = changeFeed{}
		return
	}
	known.feed = changeFeed{isOpen: true, cursor: changes.Next, epoch: status.Epoch, isDue: changes.HasMore}
	for _, position := range changes.Positions {
		found, slot := r.pages.findRecord(r.Self.Position ^ position)
		if answers := found.findHoldings(known); slot >= 0 && answers != nil && answers.known.hasSlot(slot) {
			answers.stale |= 1 << slot
			found.dueTime, r.nextPassTime = time.Time{}, time.Time{}
		}
	}
}
