package byzantine

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// forgedTimeOffset makes a forged checkpoint newer than every real one.
const forgedTimeOffset = time.Minute

// serveState answers GetState, by datagram and on a stream, with the result of buildState.
func serveState(h *handler, buildState func(*wire.GetState) *wire.State) {
	interceptRequests(h, func(message *wire.GetState, request *transport.Request) { request.Reply(buildState(message)) })
	interceptStreams(h, func(message *wire.GetState, stream transport.Stream) {
		_ = wire.WriteMessage(stream, buildState(message))
	})
}

// installStaleCheckpoint advertises the current version, but serves only the
// first checkpoint that it served, and says that every piece is absent.
func installStaleCheckpoint(h *handler) {
	var first atomic.Pointer[commitment.Checkpoint]
	getFirstCheckpoint := func() *commitment.Checkpoint {
		if first.Load() == nil {
			first.CompareAndSwap(nil, h.readCheckpoint())
		}
		return first.Load()
	}
	editReplies(h, func(_ *wire.Get, reply *wire.GetReply) {
		if checkpoint := getFirstCheckpoint(); checkpoint != nil {
			*reply = buildAbsentReply(checkpoint.Encode())
		}
	})
	serveState(h, func(*wire.GetState) *wire.State {
		if checkpoint := getFirstCheckpoint(); checkpoint != nil {
			return &wire.State{Delta: (&commitment.Delta{Checkpoint: checkpoint}).Encode()}
		}
		return new(wire.State)
	})
}

// installForgedCheckpoint advertises a newer version than any real one, and
// serves a checkpoint of that time that it signed itself. The roots are real, so
// only the signature check can detect it.
func installForgedCheckpoint(h *handler) {
	editReplies(h, func(_ *wire.Ping, pong *wire.Pong) {
		pong.Status.Version.Time += uint64(forgedTimeOffset.Milliseconds())
	})
	editReplies(h, func(_ *wire.Get, reply *wire.GetReply) {
		if checkpoint, err := commitment.DecodeCheckpoint(reply.Envelope.Checkpoint); err == nil {
			h.forgeCheckpoint(checkpoint)
			reply.Envelope.Checkpoint = checkpoint.Encode()
		}
	})
	serveState(h, func(*wire.GetState) *wire.State {
		checkpoint := h.readCheckpoint()
		if checkpoint == nil {
			return new(wire.State)
		}
		h.forgeCheckpoint(checkpoint)
		return &wire.State{Delta: (&commitment.Delta{Checkpoint: checkpoint}).Encode()}
	})
}

func (h *handler) forgeCheckpoint(checkpoint *commitment.Checkpoint) {
	checkpoint.Time += forgedTimeOffset.Milliseconds()
	for index, signature := range checkpoint.Signatures {
		checkpoint.Signatures[index] = checkpoint.Sign(h.config.Network.ID, signature.SignerIndex, h.key)
	}
}
