package byzantine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// localTimeout ends the wait for a request that the honest handler dropped under overload.
const localTimeout = 5 * time.Second

// handler implements transport.Handler. An installer replaces onRequest or
// onStream before the first request arrives.
type handler struct {
	ctx    context.Context
	config *node.Config
	key    ed25519.PrivateKey
	honest transport.Handler

	onRequest func(*transport.Request)
	onStream  func(wire.Request, transport.Stream)
}

func (h *handler) HandleRequest(request *transport.Request) { h.onRequest(request) }

func (h *handler) HandleStream(request wire.Request, stream transport.Stream) {
	h.onStream(request, stream)
}

// interceptRequests passes the datagram requests of type M to serve, each on its own goroutine.
func interceptRequests[M wire.Request](h *handler, serve func(M, *transport.Request)) {
	next := h.onRequest
	h.onRequest = func(request *transport.Request) {
		if message, matches := request.Message.(M); matches {
			go serve(message, request)
		} else {
			next(request)
		}
	}
}

// interceptStreams passes the streams that start with a request of type M to serve.
func interceptStreams[M wire.Request](h *handler, serve func(M, transport.Stream)) {
	next := h.onStream
	h.onStream = func(request wire.Request, stream transport.Stream) {
		if message, matches := request.(M); matches {
			serve(message, stream)
		} else {
			next(request, stream)
		}
	}
}

// editReplies calls edit on the reply to each datagram request of type M before it is sent.
func editReplies[M wire.Request, R any](h *handler, edit func(M, *R)) {
	next := h.onRequest
	interceptRequests(h, func(message M, request *transport.Request) {
		if get, isGet := request.Message.(*wire.Get); isGet && get.Kind != content.KindItem {
			get.Credit = 0 // A reply with a credit is sent as fragments.
		}
		original := request.Replier
		request.Replier = messageReplier{original, func(reply any) {
			edit(message, reply.(*R))
			original.Reply(reply)
		}}
		next(request)
	})
}

// editRanges passes each batch of chunks that the node would send to send.
func editRanges(h *handler, send func(replier transport.Replier, firstIndex, fragmentCount int, data []byte)) {
	interceptRequests(h, func(_ *wire.GetRange, request *transport.Request) {
		request.Replier = fragmentReplier{request.Replier, send}
		h.honest.HandleRequest(request)
	})
}

type messageReplier struct {
	transport.Replier
	onReply func(any)
}

func (r messageReplier) Reply(message any) { r.onReply(message) }

// ReplyFragments drops the busy reply to a local query, which has no Replier.
func (r messageReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	if r.Replier != nil {
		r.Replier.ReplyFragments(firstIndex, fragmentCount, data)
	}
}

type fragmentReplier struct {
	transport.Replier
	send func(replier transport.Replier, firstIndex, fragmentCount int, data []byte)
}

func (r fragmentReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	r.send(r.Replier, firstIndex, fragmentCount, data)
}

// queryHonestHandler returns the honest reply to message, or the zero reply if there is none.
func queryHonestHandler[R any](h *handler, message wire.Request) *R {
	replies := make(chan *R, 1)
	h.honest.HandleRequest(&transport.Request{
		Replier: messageReplier{onReply: func(reply any) { replies <- reply.(*R) }},
		Message: message, IsValidated: true, ReplyLimit: math.MaxInt32,
	})
	select {
	case reply := <-replies:
		return reply
	case <-time.After(localTimeout):
		return new(R)
	}
}

// readCheckpoint returns the node's current checkpoint, or nil if it has none.
func (h *handler) readCheckpoint() *commitment.Checkpoint {
	reply := queryHonestHandler[wire.GetReply](h, &wire.Get{Number: math.MaxUint64, Purpose: wire.PurposeCache})
	checkpoint, _ := commitment.DecodeCheckpoint(reply.Envelope.Checkpoint)
	return checkpoint
}

// findHeldBlock returns the honest reply for a random recent block that the node
// holds, other than excludedNumber, or nil if there is none.
func (h *handler) findHeldBlock(kind content.Kind, excludedNumber uint64) *wire.GetReply {
	committedCount := h.readCheckpoint().CommittedCount()
	recentCount, start := min(committedCount, commitment.RecentTileCount*commitment.TileSize), uint64(rand.Uint32())
	for offset := range recentCount {
		number := committedCount - 1 - (start+offset)%recentCount
		reply := queryHonestHandler[wire.GetReply](h, &wire.Get{Kind: kind, Number: number, Purpose: wire.PurposeCache})
		if reply.Availability == wire.AvailabilityHeld && number != excludedNumber {
			return reply
		}
	}
	return nil
}

// flipBit returns a copy of data with one bit of its middle byte inverted.
func flipBit(data []byte) []byte {
	forged := bytes.Clone(data)
	if len(forged) > 0 {
		forged[len(forged)/2] ^= 1
	}
	return forged
}
