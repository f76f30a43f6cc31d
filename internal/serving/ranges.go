package serving

import (
	"context"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// reliefBacklog is the backlog of wallet reads above which cache fills go first.
const reliefBacklog = 50 * time.Millisecond

func (s *Server) getPriority(requester netip.AddrPort, purpose wire.Purpose) uplink.Priority {
	switch {
	case purpose == wire.PurposeBulk:
		return uplink.PriorityBulk
	case purpose == wire.PurposeCache && s.uplink.GetBacklog(requester, uplink.PriorityInteractive) > reliefBacklog:
		return uplink.PriorityRelief
	default:
		return uplink.PriorityInteractive
	}
}

// QueueRange passes the requested bytes to the uplink, which sends them unless ctx
// ends or the requester cancels them. The caller must then call waitUntilSent. One
// empty datagram is a refusal. The address requester must be validated.
//
// Requesters take a range that is overtaken for lost, so calls should be in the
// order of arrival. A call blocks only if the record is not IsInMemory.
func (s *Server) QueueRange(ctx context.Context, requester netip.AddrPort, request *wire.GetRange, replier transport.Replier) (waitUntilSent func()) {
	priority := s.getPriority(requester, request.Purpose)
	var data []byte
	if s.uplink.GetBacklog(requester, priority) <= wire.MaxBacklog {
		data = s.findRange(request)
	}
	if len(data) == 0 {
		replier.ReplyFragments(0, 1, nil)
		return func() {}
	}
	if request.CacheKey != nil {
		s.fills.continueFill(request.ID, wire.NewContact(*request.CacheKey, requester), s.uplink.ComputeSendTime(len(data)), time.Now())
	}
	ctx, endRange := s.beginRange(ctx, requester, request)
	sent := s.uplink.SendFragments(ctx, requester, priority, replier, 0, transport.CountFragments(len(data)), data)
	return func() {
		<-sent
		endRange()
	}
}

// IsInMemory reports whether the record id can be served without a disk read.
func (s *Server) IsInMemory(id content.ID) bool {
	return s.readCache.Get(id) != nil || s.filler.Get(id) != nil && !s.archive.Has(id)
}

// findRange returns nil unless the node has all requested bytes.
func (s *Server) findRange(request *wire.GetRange) []byte {
	entry := s.findEntry(request.ID)
	if entry == nil || entry.Checksum != request.Checksum {
		return nil
	}
	return request.JoinSpans(func(start, end int) []byte { return entry.GetPayloadRange(request.Kind, start, end) })
}
