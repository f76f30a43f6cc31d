package client

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// slotSeedCount nodes of a slot fill the first two waves of a request for buckets.
	slotSeedCount = 3
	// maxFailedSlotPeerCount is about the number of a slot's nodes that a client knows.
	maxFailedSlotPeerCount = 8
)

// slotPeers has the node of each slot that a wallet asks for buckets. A fetch ends with its first answer, before it
// can report a node as silent, so a wallet that watches an address would otherwise ask the same dead node for every
// 16th block. It is safe for concurrent use.
type slotPeers struct {
	mutex sync.Mutex
	slots [wire.SlotCount]struct {
		// preferred has sent the slot's last bucket, or has answered askSlot. It is the zero value if no node has.
		preferred wire.Contact
		// failed were asked first, and another node was faster. The latest is last.
		failed []wire.Contact
	}
}

// selectSeeds returns the nodes to ask first for a bucket of block number. known are nodes in or near its slot.
func (p *slotPeers) selectSeeds(number uint64, known []wire.Contact) (seeds []wire.Contact) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := &p.slots[wire.GetBlockSlot(number)]
	known = slices.Concat([]wire.Contact{slot.preferred}, known)
	// The index of a node that has not failed is -1.
	slices.SortStableFunc(known, func(a, b wire.Contact) int {
		return slices.Index(slot.failed, a) - slices.Index(slot.failed, b)
	})
	for _, peer := range known {
		if isInSlot(peer, number) && len(seeds) < slotSeedCount && !slices.Contains(seeds, peer) {
			seeds = append(seeds, peer)
		}
	}
	return seeds
}

// recordSender takes the node that has answered a request with seeds for block number. It is zero for an entry node.
func (p *slotPeers) recordSender(number uint64, seeds []wire.Contact, sender wire.Contact) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := &p.slots[wire.GetBlockSlot(number)]
	slot.preferred = wire.Contact{}
	if isInSlot(sender, number) {
		slot.preferred = sender
	}
	slot.failed = slices.DeleteFunc(slot.failed, func(peer wire.Contact) bool {
		return peer == sender || len(seeds) > 0 && peer == seeds[0]
	})
	if len(seeds) > 0 && seeds[0] != sender {
		slot.failed = append(slot.failed[max(len(slot.failed)+1-maxFailedSlotPeerCount, 0):], seeds[0])
	}
}

func (p *slotPeers) hasPreferred(number uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.slots[wire.GetBlockSlot(number)].preferred != wire.Contact{}
}

// askSlot is indexfetch.NodeReader.AskSlot, whose result becomes the preferred node of slot.
func (c *Client) askSlot(ctx context.Context, slot int, request wire.FindEntries, onEntries func([]index.Entry)) {
	c.tryDatagrams(ctx, func(ctx context.Context, requester transport.Requester) {
		if peer := c.index.nodes.AskSlot(ctx, requester, slot, request, onEntries); peer != (wire.Contact{}) {
			c.index.slotPeers.recordSender(uint64(slot), nil, peer)
		}
	})
}

// findSlotPeer looks for a live node with the runs from block first on, unless the slot of block number has a preferred
// one. That takes a tenth of the bytes of a lookup of the buckets.
func (c *Client) findSlotPeer(ctx context.Context, number, first uint64) {
	if number >= c.getSlotStart() && !c.index.slotPeers.hasPreferred(number) {
		c.askSlot(ctx, wire.GetBlockSlot(number), wire.FindEntries{FirstNumber: first}, func([]index.Entry) {})
	}
}

func isInSlot(peer wire.Contact, number uint64) bool {
	return peer != (wire.Contact{}) && wire.GetNodeSlot(peer.Position) == wire.GetBlockSlot(number)
}

// selectSlotSeeds returns nil unless the slots keep block number. prefix spreads the wallets over a slot's nodes.
func (c *Client) selectSlotSeeds(number uint64, prefix byte) []wire.Contact {
	if number < c.getSlotStart() {
		return nil
	}
	target := uint64(wire.GetBlockSlot(number))<<(64-wire.SlotBits) | uint64(prefix)<<(56-wire.SlotBits)
	var answered, reported []wire.Contact
	for _, near := range c.fetcher.ListNearPeers(c.fetcher.Now(), target) {
		switch {
		case !near.HasSlotBlock(number):
		case near.HasAnswered:
			answered = append(answered, near.Contact)
		default:
			reported = append(reported, near.Contact)
		}
	}
	known := slices.Concat(answered, reported, c.contacts.FindClosest(target, maxFailedSlotPeerCount))
	return slices.DeleteFunc(c.index.slotPeers.selectSeeds(number, known), c.contacts.IsBanned)
}
