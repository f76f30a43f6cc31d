package slots

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file lets the owners of a new block start it into its slot. Its nodes would otherwise need a lookup, and could
// only poll until an owner has the block.

const (
	// Each owner starts announceCount fills. 17 owners thus start about 50, although some nodes are slow or down.
	announceCount = 8
	// Anybody can announce a block, so a fill takes only maxAnnouncementCount sources from announcements.
	maxAnnouncementCount = 4
)

// announceBlock tells near nodes of the slot of stored that this node serves it, if it is one of the newest blocks.
// A node that keeps no slot has too little uplink for that.
func (k *Keeper) announceBlock(stored *record.Record) {
	if k.GetStart() == 0 || stored.Number+wire.SlotCount < k.node.GetState().Checkpoint().BlockCount() {
		return
	}
	peers, _ := k.node.Table.SelectSlotPeers(wire.GetBlockSlot(stored.Number), stored.Number, announceCount, time.Now())
	message := &wire.AnnounceBlock{Hash: ledger.HashHeader(stored.Header), PublicKey: k.node.PublicKey}
	requester := k.node.Endpoint.WithCause(transport.CauseFill)
	for _, peer := range peers {
		go func() {
			// The search of each fill makes up for a lost announcement.
			timeouts := []time.Duration{roundInterval}
			_ = requester.ExchangeWithTimeouts(context.Background(), peer.Contact, message, new(wire.SlotOffer), 0, timeouts)
		}()
	}
}

// ServeAnnouncement answers message, which is that of the validated request, and adds its sender to the block's fill.
// The block's checkpoint may arrive up to wire.MaxSlotWait later.
func (k *Keeper) ServeAnnouncement(ctx context.Context, request *transport.Request, message *wire.AnnounceBlock) {
	request.Reply(new(wire.SlotOffer))
	ctx, cancel := context.WithTimeout(ctx, wire.MaxSlotWait)
	defer cancel()
	id := content.BlockID(message.Hash)
	k.blockAdded.WaitUntil(ctx, func() bool {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		found := k.window.findBlock(id)
		if found != nil && found.sources != nil && found.sources.announcementCount.Add(1) <= maxAnnouncementCount {
			found.sources.addContacts(false, wire.NewContact(message.PublicKey, request.From))
		}
		return found != nil
	})
}
