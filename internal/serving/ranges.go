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

func getPriority(purpose wire.Purpose) uplink.Priority {
	if purpose == wire.PurposeBulk {
		return uplink.PriorityBulk
	}
	return uplink.PriorityInteractive
}

// QueueRange passes the requested bytes to the uplink, which sends them unless ctx
// ends or the requester cancels them. The caller must then call waitUntilSent. One
// empty datagram is a refusal. The address requester must be validated.
//
// Requesters take a range that is overtaken for lost, so calls should be in the
// order of arrival. A call blocks only if the record is not IsInMemory.
func (s *Server) QueueRange(ctx context.Context, requester netip.AddrPort, request *wire.GetRange, replier transport.Replier) (waitUntilSent func()) {
	priority := getPriority(request.Purpose)
	var data []byte
	if s.uplink.GetBacklog(requester, priority) <= wire.MaxBacklog {
		data = s.findRange(request)
	}
	if len(data) == 0 {
		replier.ReplyFragments(0, 1, nil)
		return func() {}
	}
	s.admission.observeRange(requester, s.uplink.ComputeSendTime(len(data)), time.Now())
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
