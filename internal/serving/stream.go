package serving

import (
	"context"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// StreamPayload writes the whole payload that request names to stream.
func (s *Server) StreamPayload(ctx context.Context, request *wire.GetRange, stream transport.Stream) {
	if entry := s.findEntry(request.ID); entry != nil {
		payload := entry.GetPayload(request.Kind)
		queuedCount := len(payload)
		s.uplink.Enqueue(transport.PriorityInteractive, queuedCount)
		throttle := func(ctx context.Context, byteCount int) error {
			s.uplink.Enqueue(transport.PriorityInteractive, -min(byteCount, queuedCount))
			queuedCount -= min(byteCount, queuedCount)
			return s.uplink.Wait(ctx, transport.PriorityInteractive, byteCount)
		}
		_ = wire.WriteFrame(transport.EnforceProgress(ctx, stream, throttle), payload)
		s.uplink.Enqueue(transport.PriorityInteractive, -queuedCount)
	}
}
