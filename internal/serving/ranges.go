package serving

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// batchSize is the payload that is paced and sent as one unit: 32 datagrams, or 17 ms at 20 Mbit/s.
const batchSize = 32 * transport.FragmentSize

// reliefBacklog is the backlog of wallet reads above which cache fills go first.
const reliefBacklog = 50 * time.Millisecond

func (s *Server) getPriority(purpose wire.Purpose) transport.Priority {
	switch {
	case purpose == wire.PurposeBulk:
		return transport.PriorityBulk
	case purpose == wire.PurposeCache && s.uplink.GetBacklog(transport.PriorityInteractive) > reliefBacklog:
		return transport.PriorityRelief
	default:
		return transport.PriorityInteractive
	}
}

// SendRange sends the requested bytes at the pace of the
// uplink, until ctx ends or the requester cancels them. One empty datagram is a
// refusal. The address requester must be validated.
func (s *Server) SendRange(ctx context.Context, requester netip.AddrPort, request *wire.GetRange, replier transport.Replier) {
	priority := s.getPriority(request.Purpose)
	var data []byte
	if s.uplink.GetBacklog(priority) <= wire.MaxBacklog {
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
		s.sendChunks(ctx, 0, transport.CountFragments(len(data)), data, priority, replier)
	})
}

func (s *Server) sendChunks(ctx context.Context, index, fragmentCount int, data []byte, priority transport.Priority, replier transport.Replier) {
	s.uplink.Enqueue(priority, len(data))
	s.uplink.TakeTurn(priority, func(throttle transport.Throttle) {
		for batch := range slices.Chunk(data, batchSize) {
			// The limiter accounts for the batch that waits in it.
			s.uplink.Enqueue(priority, -len(batch))
			if throttle(ctx, transport.CountReplyBytes(len(batch))) == nil {
				replier.ReplyFragments(index, fragmentCount, batch)
			}
			index += transport.CountFragments(len(batch))
		}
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
