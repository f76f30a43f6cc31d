package serving

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cache"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// swarmRouteCount contacts lead a fill toward the owners. It asks several nodes at once.
const swarmRouteCount = 2

// ServeGetSwarm answers message, which is that of request. It may wait for wire.MaxSwarmDelay.
func (s *Server) ServeGetSwarm(ctx context.Context, request *transport.Request, message *wire.GetSwarm) {
	id, sender := content.BlockID(message.Hash), wire.NewContact(message.CacheKey, request.From)
	// Clients must not be sent to an address that anybody can forge.
	if known, _ := s.table.GetPeer(sender); request.IsValidated || known.Contact == sender {
		s.tracker.addMember(id, sender)
	}
	holding, isMember := s.findHolding(id)
	if message.MinSegmentCount > 0 {
		ctx, cancel := context.WithTimeout(ctx, wire.MaxSwarmDelay)
		holding.WaitForSegments(ctx, int(message.MinSegmentCount))
		cancel()
		holding, isMember = s.findHolding(id)
	}
	status := holding.BuildStatus()
	if status.IsHot = s.tracker.isHot(id, time.Now()); message.NeedsContacts {
		if !isMember && !s.IsOwned(id) {
			status.Contacts, _ = s.table.SelectReferral(id.Position(), swarmRouteCount, swarmRouteCount, routing.SharedRandom, time.Now())
		}
		status.Contacts = append(status.Contacts, s.tracker.sampleMembers(id, wire.MaxSwarmContactCount-len(status.Contacts))...)
	}
	request.Reply(status)
}

// ServeGetSegment answers message, which is that of the validated request, and returns when the reply has left.
func (s *Server) ServeGetSegment(ctx context.Context, request *transport.Request, message *wire.GetSegment) {
	id := content.BlockID(message.Hash)
	holding, _ := s.findHolding(id)
	head, data := holding.GetSegment(message)
	sendTime, isRepetition := s.uplink.ComputeSendTime(len(data)), message.RepeatCount > 0
	// A repetition completes a segment that was admitted, so only the uplink's backlog limits it.
	if data == nil || len(data) > wire.MaxCreditSize || s.uplink.GetBacklog(request.From, uplink.PriorityInteractive) > wire.MaxBacklog ||
		!isRepetition && !s.tracker.admitSegment(id, message.Index, holding.CountSegments(), sendTime) {
		request.ReplyFragments(0, 1, nil)
		return
	}
	if message.NeedsManifest {
		if len(head.Envelope.Header) == 0 {
			head.Envelope = s.resolveKey(content.Key{Kind: content.KindBlock, Reference: content.ByHash(message.Hash)}).envelope
		}
		head.Payload = slices.Concat(head.Payload, data)
		data = head.Encode()
	}
	firstIndex, fragmentCount := 0, transport.CountFragments(len(data))
	if isRepetition {
		firstIndex = min(int(message.RepeatIndex), fragmentCount-1)
		data = data[firstIndex*transport.FragmentSize : min(len(data), (firstIndex+int(message.RepeatCount))*transport.FragmentSize)]
	} else {
		defer s.tracker.releaseSegment(sendTime)
	}
	// The node's state may no longer prove the block, and the requester would take that for a forgery.
	if message.NeedsManifest && len(head.Envelope.Header) == 0 || len(data) > wire.MaxCreditSize {
		request.ReplyFragments(0, 1, nil)
		return
	}
	<-s.uplink.SendFragments(ctx, request.From, uplink.PriorityInteractive, request, firstIndex, fragmentCount, data)
}

// findHolding returns an empty holding unless the node has the block or is filling its cache with it.
func (s *Server) findHolding(id content.ID) (holding *cache.Holding, isMember bool) {
	holding = s.filler.GetHolding(id) // A fill adds its entry before it ends.
	if entry := s.findEntry(id); entry != nil {
		return entry.GetHolding(), true
	}
	if holding == nil {
		return cache.NewHolding(), false
	}
	return holding, true
}

// IsOwned reports whether the node stores the record id, or is in the core to which it is offered.
func (s *Server) IsOwned(id content.ID) bool {
	return s.archive.Has(id) || s.archive.Covers(id.Position()) && id.Position()^s.table.GetPosition() <= s.archive.CoreRadius.Load()
}
