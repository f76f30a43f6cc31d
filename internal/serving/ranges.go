package serving

import (
	"context"
	"net/netip"
	"time"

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

// SendRange sends the requested bytes at the pace of the
// uplink, until ctx ends or the requester cancels them. One empty datagram is a
// refusal. The address requester must be validated.
func (s *Server) SendRange(ctx context.Context, requester netip.AddrPort, request *wire.GetRange, replier transport.Replier) {
	priority := s.getPriority(requester, request.Purpose)
	var data []byte
	if s.uplink.GetBacklog(requester, priority) <= wire.MaxBacklog {
		data = s.findRange(request)
	}
	if len(data) == 0 {
		replier.ReplyFragments(0, 1, nil)
		return
	}
	if request.CacheKey != nil {
		s.fills.continueFill(request.ID, wire.NewContact(*request.CacheKey, requester), s.uplink.ComputeSendTime(len(data)), time.Now())
	}
	s.runCancelable(ctx, requester, request, func(ctx context.Context) {
		<-s.uplink.SendFragments(ctx, requester, priority, replier, 0, transport.CountFragments(len(data)), data)
	})
}

// findRange returns nil unless the node has all requested bytes.
func (s *Server) findRange(request *wire.GetRange) []byte {
	entry := s.findEntry(request.ID)
	if entry == nil || entry.Checksum != request.Checksum {
		return nil
	}
	return request.JoinSpans(func(start, end int) []byte { return entry.GetPayloadRange(request.Kind, start, end) })
}
