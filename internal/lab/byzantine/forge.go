package byzantine

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// announcedPayloadCount forged payloads are kept from a Get to its GetRange requests.
	announcedPayloadCount = 64
	// bombSize is the decompressed size of a decompression bomb.
	bombSize = 8 * ledger.MaxPieceSize
)

// installForger returns the installer that applies forge to the complete reply
// for each piece that the node holds. The tag matches the forged payload, so
// only verification can detect it.
func installForger(forge func(*handler, *wire.Get, *wire.GetReply)) func(*handler) {
	return func(h *handler) {
		payloads, _ := lru.New[wire.PayloadTag, []byte](announcedPayloadCount)
		editReplies(h, func(get *wire.Get, reply *wire.GetReply) {
			if reply.Availability < wire.AvailabilityHeld {
				return
			}
			forged := queryHonestHandler[wire.GetReply](h, get)
			forge(h, get, forged)
			reply.Envelope = forged.Envelope
			reply.Tag = wire.PayloadTag{Size: uint32(len(forged.Payload)), Checksum: crc32.Checksum(forged.Payload, crc32.MakeTable(crc32.Castagnoli))}
			payloads.Add(reply.Tag, forged.Payload)
			if reply.Payload = nil; len(forged.Payload) <= transport.FragmentSize {
				reply.Payload = forged.Payload
			}
		})
		serveRanges(h, func(tag wire.PayloadTag, start, end int) []byte {
			payload, _ := payloads.Get(tag)
			return payload[min(start, len(payload)):min(end, len(payload))]
		})
	}
}

// serveRanges answers each GetRange with the result of readRange for its byte offsets.
func serveRanges(h *handler, readRange func(tag wire.PayloadTag, start, end int) []byte) {
	interceptRequests(h, func(message *wire.GetRange, request *transport.Request) {
		getOffset := func(chunkIndex int) int { return min(chunkIndex*transport.FragmentSize, int(message.Tag.Size)) }
		data := readRange(message.Tag, getOffset(int(message.FirstChunk)), getOffset(int(message.FirstChunk)+int(message.ChunkCount)))
		request.ReplyFragments(0, transport.CountFragments(len(data)), data)
	})
}

// forgePayload changes one bit of the uncompressed piece, so that the payload still decompresses.
func forgePayload(_ *handler, get *wire.Get, reply *wire.GetReply) {
	block, err := content.DecodePayload(get.Kind, reply.Payload)
	if err != nil { // A tile is not compressed.
		reply.Payload = flipBit(reply.Payload)
		return
	}
	if get.Kind == content.KindBody || get.Kind == content.KindBlock && rand.IntN(2) == 0 {
		block.Body = flipBit(block.Body)
	} else {
		block.Receipts = flipBit(block.Receipts)
	}
	whole := content.EncodeBlockPayload(block)
	body, receipts, _ := content.SplitBlockPayload(whole)
	reply.Payload = map[content.Kind][]byte{content.KindBody: body, content.KindReceipts: receipts, content.KindBlock: whole}[get.Kind]
}

// substituteBlock sends another block's valid piece, with that block's envelope or with the requested one's.
func substituteBlock(h *handler, get *wire.Get, reply *wire.GetReply) {
	other := h.findHeldBlock(min(get.Kind, content.KindBlock), reply.Envelope.Number)
	if other == nil {
		return
	}
	if bytes.Equal(reply.Payload, other.Payload) || rand.IntN(2) == 0 {
		reply.Envelope = other.Envelope
	}
	reply.Payload = other.Payload
}

// substituteKind sends the receipts for a body, and the body for any other kind.
func substituteKind(h *handler, get *wire.Get, reply *wire.GetReply) {
	other := *get
	if other.Kind = content.KindBody; get.Kind == content.KindBody {
		other.Kind = content.KindReceipts
	}
	reply.Payload = queryHonestHandler[wire.GetReply](h, &other).Payload
}

// forgeHeader changes the state root. The header stays well formed and matches the payload.
func forgeHeader(_ *handler, _ *wire.Get, reply *wire.GetReply) {
	if header, err := ledger.DecodeHeader(reply.Envelope.Header); err == nil {
		header.Root[0] ^= 1
		reply.Envelope.Header, _ = rlp.EncodeToBytes(header)
	}
}

// forgeProof changes one bit of the inclusion proof.
func forgeProof(_ *handler, _ *wire.Get, reply *wire.GetReply) {
	reply.Envelope.Proof = flipBit(reply.Envelope.Proof)
}

// getBomb returns a zstd frame of bombSize zeros whose header does not state that size.
var getBomb = sync.OnceValue(func() []byte {
	var frame bytes.Buffer
	encoder, _ := zstd.NewWriter(&frame, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	zeros := make([]byte, 1<<20)
	for range bombSize / len(zeros) {
		_, _ = encoder.Write(zeros)
	}
	_ = encoder.Close()
	return frame.Bytes()
})

// substituteBomb sends a decompression bomb as the only segment of each piece, under the largest valid size.
func substituteBomb(_ *handler, get *wire.Get, reply *wire.GetReply) {
	bomb := getBomb()
	manifest, _ := rlp.EncodeToBytes([][][]uint{{{uint(len(bomb)), ledger.MaxPieceSize, 0}}, {}})
	if reply.Payload = slices.Concat(manifest, bomb); get.Kind == content.KindBlock {
		reply.Payload = slices.Concat(manifest, manifest, bomb, bomb)
	}
}

// installRangeForger announces the honest tag, so that a client combines the
// node's chunks with those of honest holders, and changes one bit in each batch.
func installRangeForger(h *handler) {
	editReplies(h, removeInlinePayload)
	editRanges(h, func(replier transport.Replier, firstIndex, fragmentCount int, data []byte) {
		replier.ReplyFragments(firstIndex, fragmentCount, flipBit(data))
	})
}

// installSizeForger announces the largest valid payload, and sends zeros at full speed.
func installSizeForger(h *handler) {
	editReplies(h, func(_ *wire.Get, reply *wire.GetReply) {
		if reply.Availability >= wire.AvailabilityHeld {
			reply.Tag.Size, reply.Payload = content.MaxPayloadSize, nil
		}
	})
	serveRanges(h, func(_ wire.PayloadTag, start, end int) []byte { return make([]byte, end-start) })
}
