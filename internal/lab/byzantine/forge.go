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
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// announcedPayloadCount forged payloads are kept from a Get to its GetRange requests.
	announcedPayloadCount = 64
	// bombSize is the decompressed size of a decompression bomb.
	bombSize = 8 * ledger.MaxPieceSize
)

// installForger returns the installer that applies forge to the complete reply
// for each piece that the node holds. The layout matches the forged payload, so
// only verification can detect it.
func installForger(forge func(*handler, *wire.Get, *wire.GetReply)) func(*handler) {
	return func(h *handler) {
		payloads, _ := lru.New[uint32, []byte](announcedPayloadCount)
		editReplies(h, func(get *wire.Get, reply *wire.GetReply) {
			if reply.Availability < wire.AvailabilityHeld {
				return
			}
			forged := queryHonestHandler[wire.GetReply](h, get)
			forge(h, get, forged)
			reply.Envelope, reply.Layout = forged.Envelope, buildLayout(get.Kind, forged.Payload)
			payloads.Add(reply.Layout.Checksum, forged.Payload)
			if reply.Payload = nil; len(forged.Payload) <= transport.FragmentSize {
				reply.Payload = forged.Payload
			}
		})
		interceptRequests(h, func(message *wire.GetRange, request *transport.Request) {
			payload, _ := payloads.Get(message.Checksum)
			data := message.JoinSpans(func(start, end int) []byte {
				padded := make([]byte, end-start)
				copy(padded, payload[min(start, len(payload)):])
				return padded
			})
			request.ReplyFragments(0, transport.CountFragments(len(data)), data)
		})
	}
}

// buildLayout returns the layout that payload claims. One without a manifest of kind is a single part.
func buildLayout(kind content.Kind, payload []byte) wire.PayloadLayout {
	layout := wire.PayloadLayout{ManifestDigest: wire.ComputeDigest(payload), PartSizes: []uint32{uint32(len(payload))}}
	if manifest, err := content.ParseManifest(kind, payload); err == nil && manifest.PayloadSize >= len(payload) {
		layout = wire.NewPayloadLayout(manifest, payload)
	}
	layout.Checksum = crc32.ChecksumIEEE(payload)
	return layout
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
	reply.Payload = slices.Concat(buildWholeManifest(get.Kind, len(getBomb())), repeatForPieces(get.Kind, getBomb()))
}

// installRangeForger announces the honest layout, so that a client combines the
// node's segments with those of honest holders, and changes one bit in each batch.
func installRangeForger(h *handler) {
	editReplies(h, removeInlinePayload)
	editRanges(h, func(replier transport.Replier, firstIndex, fragmentCount int, data []byte) {
		replier.ReplyFragments(firstIndex, fragmentCount, flipBit(data))
	})
}

// inflateSize sends a valid manifest that claims one segment of the largest size for each piece. Zeros follow it.
func inflateSize(_ *handler, get *wire.Get, reply *wire.GetReply) {
	if get.Kind != content.KindHeader {
		reply.Payload = buildWholeManifest(get.Kind, ledger.MaxPieceSize)
	}
}

// buildWholeManifest returns the manifest of pieces that are one segment of compressedSize bytes each.
func buildWholeManifest(kind content.Kind, compressedSize int) []byte {
	manifest, _ := rlp.EncodeToBytes([][][]uint{{{uint(compressedSize), ledger.MaxPieceSize, 0}}, {}})
	return repeatForPieces(kind, manifest)
}

func repeatForPieces(kind content.Kind, data []byte) []byte {
	if kind == content.KindBlock {
		return slices.Concat(data, data)
	}
	return data
}
