package byzantine

import (
	"io"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A trickler moves one datagram, or trickleSize bytes of a stream, every
	// trickleInterval. That is often enough to defeat a plain idle timeout.
	trickleInterval = 100 * time.Millisecond
	trickleSize     = 64
	// stallDuration bounds a stalled stream, and exceeds every timeout of its sender.
	stallDuration = 2 * time.Minute
)

// removeInlinePayload makes a client request the payload as ranges.
func removeInlinePayload(_ *wire.Get, reply *wire.GetReply) { reply.Payload = nil }

// installWithholder announces each payload and never sends it. It also accepts forwardable records, and forwards none.
func installWithholder(h *handler) {
	editReplies(h, removeInlinePayload)
	interceptRequests(h, func(*wire.GetRange, *transport.Request) {})
	interceptStreams(h, func(_ *wire.Forward, stream transport.Stream) {
		_ = stream.SetDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, stream) // This ends when the requester times out.
	})
}

// installAbsenceClaimer tells clients that every piece is absent, and names no
// other holder. It still passes storage challenges.
func installAbsenceClaimer(h *handler) {
	editReplies(h, func(_ *wire.Get, reply *wire.GetReply) { *reply = buildAbsentReply(reply.Envelope.Checkpoint) })
}

func buildAbsentReply(checkpoint []byte) wire.GetReply {
	return wire.GetReply{Availability: wire.AvailabilityAbsent, Envelope: content.Envelope{Checkpoint: checkpoint}}
}

// installMute accepts connections and answers no request. It still sends its
// own, so it keeps introducing itself to peers.
func installMute(h *handler) {
	h.onRequest = func(*transport.Request) {}
	h.onStream = func(_ wire.Request, stream transport.Stream) {
		_ = stream.SetDeadline(time.Now().Add(stallDuration))
		_, _ = io.Copy(io.Discard, stream)
	}
}

// installPingOnly answers pings, which keeps it in routing tables, and nothing else.
func installPingOnly(h *handler) {
	installMute(h)
	interceptRequests(h, func(_ *wire.Ping, request *transport.Request) { h.honest.HandleRequest(request) })
}

// installTrickler announces payloads at once, and then moves correct bytes very slowly.
func installTrickler(h *handler) {
	editReplies(h, removeInlinePayload)
	editRanges(h, func(replier transport.Replier, index, fragmentCount int, data []byte) {
		go func() { // The uplink's sender must not block.
			timing.Sleep(h.ctx, time.Duration(index)*trickleInterval)
			for chunk := range slices.Chunk(data, transport.FragmentSize) {
				timing.Sleep(h.ctx, trickleInterval)
				replier.ReplyFragments(index, fragmentCount, chunk)
				index++
			}
		}()
	})
	h.onStream = func(request wire.Request, stream transport.Stream) {
		_ = stream.SetDeadline(time.Now().Add(stallDuration))
		h.honest.HandleStream(request, slowStream{stream})
	}
}

type slowStream struct {
	transport.Stream
}

// SetDeadline does nothing, so that the honest handler never ends the stream for lack of progress.
func (slowStream) SetDeadline(time.Time) error { return nil }

func (s slowStream) Read(buffer []byte) (int, error) {
	time.Sleep(trickleInterval)
	return s.Stream.Read(buffer[:min(len(buffer), trickleSize)])
}

func (s slowStream) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, trickleSize) {
		time.Sleep(trickleInterval)
		count, err := s.Stream.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
