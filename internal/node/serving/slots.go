package serving

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/headers"
	"github.com/nuvola-mesh/nuvola/internal/node/runs"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A referral starts with up to slotReferralCount slot holders, which is one wave of a client's lookup.
	// At least half of it remains for the owners.
	slotReferralCount = 4
	// shortReferralCount contacts accompany a list of slot peers, and leave it most of the reply.
	shortReferralCount = 4
)

// Recent is the parts of a node that hold the newest blocks.
type Recent struct {
	Headers *headers.Keeper
	Slots   *slots.Keeper
	// Runs may be nil.
	Runs *runs.Keeper
	// RefreshPeers asks peers for their status, at the pace of the node's probes. It must not block.
	RefreshPeers func(...wire.Contact)
}

// selectSlotHolders returns up to count peers that hold the block of found in their slot, nearest first.
func (s *Server) selectSlotHolders(found resolution, count int) []wire.Contact {
	if !found.envelope.IsProven || found.missingKey.Kind != content.KindBlock {
		return nil
	}
	return s.selectSlotPeers(found.envelope.Number, count)
}

// selectSlotPeers is selectSlotHolders for a block number.
func (s *Server) selectSlotPeers(number uint64, count int) (holders []wire.Contact) {
	committedCount := s.archive.GetState().Checkpoint().CommittedCount()
	if !wire.IsInSlotWindow(number, committedCount) || !slots.HasSlots(s.table) {
		return nil
	}
	peers, stale := s.table.SelectSlotPeers(wire.GetBlockSlot(number), number, min(count, slotReferralCount), time.Now())
	s.recent.RefreshPeers(stale...)
	for _, peer := range peers {
		holders = append(holders, peer.Contact)
	}
	return holders
}

// selectReferral is routing.Table.SelectReferral with the slot holders of a recent block in front, for a wallet's
// read. They follow the first owners if this node should have the block in its slot, because the slot may then be
// empty.
func (s *Server) selectReferral(
	found resolution, purpose wire.Purpose, count, maxCount int,
) ([]wire.Contact, wire.ReferralKind) {
	contacts, kind := s.table.SelectReferral(found.id.Position(), count, maxCount, routing.SharedRandom, time.Now())
	if purpose != wire.PurposeInteractive {
		return contacts, kind
	}
	holders := s.selectSlotHolders(found, count/2)
	if len(holders) == 0 {
		return contacts, kind
	}
	length := max(count, len(contacts))
	contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return slices.Contains(holders, contact) })
	index := 0
	number := found.envelope.Number
	isOwnSlot := wire.GetBlockSlot(number) == wire.GetNodeSlot(s.table.GetPosition())
	if found.entry == nil && isOwnSlot && s.recent.Slots.GetStart().Covers(number) {
		index = min(len(holders), len(contacts))
	}
	contacts = slices.Insert(contacts, index, holders...)
	return contacts[:min(len(contacts), length)], kind
}

// SelectHolders returns the count peers that the node would name to a wallet that asks for key, or nil if it
// would only refer to a tile's. It may read the disk.
func (s *Server) SelectHolders(key content.Key, count int) []wire.Contact {
	found := s.resolveKey(key)
	if found.missingKey == nil || found.missingKey.Kind != content.KindBlock {
		return nil
	}
	contacts, _ := s.selectReferral(found, wire.PurposeInteractive, count, count)
	return contacts
}

// addSlotPeers answers wire.SlotPeersReferralCount, as far as reply stays within replyLimit bytes.
func (s *Server) addSlotPeers(reply *wire.GetReply, replyLimit int) {
	if !slots.HasSlots(s.table) {
		return
	}
	if len(reply.Contacts) > shortReferralCount && reply.ReferralKind != wire.ReferralCrowd {
		reply.Contacts = reply.Contacts[:shortReferralCount]
		reply.RoundTrips = reply.RoundTrips[:min(len(reply.RoundTrips), shortReferralCount)]
	}
	maxCount := reply.CountFittingSlotPeers(min(replyLimit, maxInlineSize))
	var peersBySlot [wire.SlotCount][]wire.SlotPeer
	for slot := range peersBySlot {
		var stale []wire.Contact
		peersBySlot[slot], stale = s.table.SelectSlotPeers(slot, math.MaxUint64, wire.MaxPeersPerSlot, time.Now())
		s.recent.RefreshPeers(stale...)
	}
	for rank := range wire.MaxPeersPerSlot {
		for _, peers := range peersBySlot {
			if rank < len(peers) && len(reply.SlotPeers) < maxCount {
				reply.SlotPeers = append(reply.SlotPeers, peers[rank])
			}
		}
	}
}
