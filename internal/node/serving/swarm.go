package serving

import (
	"context"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A crowd for one of the newest tipDepth committed blocks, which span 2 minutes, probably returns for the next one.
	tipDepth = 10
	// slotSeedCount is the first wave of a fill.
	slotSeedCount = 3
)

// observeRequest passes a holder's invitation on, and counts a node that sends its key as a member of the swarm.
func (s *Server) observeRequest(from requester, request *wire.Get, found resolution) {
	var seeds []wire.Contact
	if request.CacheKey != nil {
		// Clients and fills must not be sent to an address that anybody can forge.
		sender := wire.NewContact(*request.CacheKey, from.address)
		if known, _ := s.table.GetPeer(sender); from.isValidated || known.Contact == sender {
			s.tracker.addMember(found.id, sender)
			seeds = append(seeds, sender)
		}
	}
	isInvitation := request.Purpose == wire.PurposeInteractive && request.CacheKey != nil && request.Hash != nil
	if isInvitation && !s.archive.CanServe(found.id) && s.findCopy(found.id) == nil {
		if s.filler.AcceptInvitation(cache.Invitation{Hash: *request.Hash, Sender: from.address, Seeds: seeds}, time.Now()) {
			s.Metrics.CacheFills.WithLabelValues(classifyAge(s.archive.GetState(), found), "invitation").Inc()
		}
	}
}

// followCrowd caches the block after readNumber, if that is at the tip and reader is in its crowd. A crowd that
// follows the tip then finds the swarm of each block complete. The chain ends once no holder refuses wallets.
func (s *Server) followCrowd(reader netip.AddrPort, readNumber uint64) {
	state := s.archive.GetState()
	number := readNumber + 1
	hash, isSigned := state.GetSignedHash(number)
	if !isSigned || number+tipDepth < state.Checkpoint().CommittedCount() {
		return
	}
	if id := content.BlockID(hash); s.archive.CanServe(id) || s.findCopy(id) != nil {
		return
	}
	selectSeeds := func() []wire.Contact { return s.selectSlotPeers(number, slotSeedCount) }
	if s.filler.ScheduleSuccessor(hash, reader, selectSeeds, time.Now()) {
		s.Metrics.CacheFills.WithLabelValues("tip", "successor").Inc()
	}
}

// waitForFill reports whether a fill of the record of found that had nothing to offer has advanced. A requester that
// was sent to a cache would otherwise have to poll, and one that asks the slot of a new block would turn to the owners.
func (s *Server) waitForFill(ctx context.Context, request *wire.Get, found resolution) bool {
	var entry *cache.Entry
	var started <-chan struct{}
	slot := s.recent.Slots
	if fill := slot.FindFill(found.id); fill != nil && slot.IsSpreading(found.envelope.Number) && isPayload(request.Kind) {
		entry, started = fill.GetEntry()
	} else if request.IsContended() {
		entry, started = s.filler.FindEntry(found.id)
	}
	if started == nil {
		return entry != nil
	}
	select {
	case <-started:
		return true
	case <-time.After(wire.MaxBacklog):
	case <-ctx.Done():
	}
	return false
}

// selectAlternatives returns members of the swarm of the record of found, or else its slot holders and owners.
func (s *Server) selectAlternatives(found resolution, count int) []wire.Contact {
	members := s.tracker.sampleMembers(found.id, count)
	holders, _ := s.selectReferral(found, wire.PurposeInteractive, count-len(members), 0)
	return append(members, holders...)
}

// buildBusyReply sends a requester to other holders. An envelope would be 80% of the
// reply, and displace the transfers that end the overload.
func (s *Server) buildBusyReply(found resolution, request *wire.Get, offer *wire.GetReply) wire.GetReply {
	reply := wire.GetReply{Availability: wire.AvailabilityBusy, BacklogMilliseconds: offer.BacklogMilliseconds}
	if request.Purpose == wire.PurposeInteractive && s.tracker.isHot(found.id, time.Now()) {
		reply.BacklogMilliseconds = uint16(wire.MaxBacklog.Milliseconds()) // Other wallets will take the capacity that becomes free.
	}
	// Contacts are three quarters of the reply. In a general overload no other node has room either.
	if request.WaitMilliseconds == 0 || len(s.tracker.sampleMembers(found.id, 1)) > 0 {
		reply.Contacts = s.selectAlternatives(found, min(int(request.ReferralCount), alternativeCount))
	}
	return reply
}

// inviteCaches counts a wallet's request that exceeds the usual backlog, and invites the caches that the block of found lacks.
func (s *Server) inviteCaches(found resolution, from requester, request *wire.Get, sendTime time.Duration) {
	refused := refusal{
		address: from.address, sendTime: sendTime, waitTime: request.GetWaitTime(),
		hasSlot: len(s.selectSlotHolders(found, 1)) > 0,
	}
	refused.isSpreading = refused.hasSlot && s.recent.Slots.IsSpreading(found.envelope.Number)
	if refused.isSpreading && s.recent.Slots.FindEntry(found.id) == nil {
		return // An owner gets the wallets of the whole slot until that has filled, and caches would only delay it.
	}
	if count := s.tracker.observeRefusal(found.id, refused, time.Now()); count > 0 {
		s.filler.InvitePeers(ledger.HashHeader(found.entry.Header), s.table.SamplePeers(0, 0, count, time.Now()))
	}
}

// IsOwned reports whether the node stores the record id, or is in the core to which it is offered.
func (s *Server) IsOwned(id content.ID) bool {
	return s.archive.CanServe(id) || s.archive.Covers(id.Position()) && id.Position()^s.table.GetPosition() <= s.archive.CoreRadius.Load()
}
