package gateway

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
)

// fetchPiece returns the response for key as soon as its first segment has verified.
func (g *Gateway) fetchPiece(
	ctx context.Context, client netip.Addr, key content.Key, firstIndex int, acceptsReferral bool,
) response {
	if key.Kind != content.KindHeader && g.isUplinkBusy() {
		return g.refuseRequest()
	}
	if reply := g.pieces.findReply(g.config.Backend.GetState(), key); reply != nil {
		return newCompleteResponse(key.Kind, reply, firstIndex)
	}
	if acceptsReferral {
		if referral, isReferred := g.referToHolders(ctx, client, key); isReferred {
			return referral
		}
	}
	shared := g.pieces.joinFetch(ctx, client, key)
	if shared == nil {
		return g.refuseRequest()
	}
	var upgrade *fetch.UpgradeError
	var absence *fetch.AbsenceError
	switch progress := shared.waitUntil(ctx, func() bool { return shared.encoding != nil }); {
	case errors.Is(progress.err, ErrOverloaded):
		return g.refuseRequest()
	case errors.As(progress.err, &upgrade):
		return newReplyResponse(http.StatusGatewayTimeout, cacheNever, &upgrade.Envelope, nil)
	case errors.As(progress.err, &absence):
		return newAbsenceResponse(absence)
	case errors.Is(progress.err, fetch.ErrNotYetAvailable):
		return g.newCheckpointResponse(http.StatusAccepted, cacheNever)
	case progress.err != nil:
		return g.newCheckpointResponse(http.StatusGatewayTimeout, cacheNever)
	case progress.reply != nil:
		return newCompleteResponse(key.Kind, progress.reply, firstIndex)
	default:
		return shared.newStreamedResponse(ctx, progress.encoding, firstIndex)
	}
}

func newAbsenceResponse(absence *fetch.AbsenceError) response {
	status := http.StatusGatewayTimeout
	if errors.Is(absence, fetch.ErrNotFound) {
		status = http.StatusNotFound
	}
	return newReplyResponse(status, cacheNever, &absence.Envelope, nil)
}

// newPieceResponse returns a response that still lacks the segmentsSize bytes after the manifest.
func newPieceResponse(envelope *content.Envelope, manifest []byte, segmentsSize int) response {
	result := newReplyResponse(http.StatusOK, cacheBriefly, envelope, manifest)
	if result.size += segmentsSize; envelope.Number < countFinalBlocks(envelope) {
		result.cacheControl = cacheFinal
	}
	return result
}

// encodeReplyPrefix returns the bytes of content.Reply.Encode before the payload. No payload has the one byte that RLP leaves bare.
func encodeReplyPrefix(envelope *content.Envelope, payloadSize int) []byte {
	const stringTag, listTag = 0x80, 0xc0
	fields, _ := rlp.EncodeToBytes(envelope) // RLP can encode every envelope.
	fields = rlpcodec.AppendPrefix(fields, stringTag, payloadSize)
	return append(rlpcodec.AppendPrefix(nil, listTag, len(fields)+payloadSize), fields...)
}

// findOffset returns the payload's size for an index beyond the last segment.
func findOffset(manifest *content.Manifest, segmentIndex int) int {
	if segmentIndex >= len(manifest.Segments) {
		return manifest.PayloadSize
	}
	return manifest.Segments[segmentIndex].Offset
}

func newCompleteResponse(kind content.Kind, reply *content.Reply, firstIndex int) response {
	manifestSize, offset := 0, 0
	if manifest, err := content.ParseManifest(kind, reply.Payload); err == nil { // That of a verified payload always parses.
		manifestSize, offset = manifest.Size, findOffset(manifest, firstIndex)
	}
	result := newPieceResponse(&reply.Envelope, reply.Payload[:manifestSize], len(reply.Payload)-offset)
	result.rest = slices.Values([][]byte{reply.Payload[offset:]})
	return result
}

// fetchProgress is what a fetch has verified so far. Either of reply and err ends it.
type fetchProgress struct {
	// encoding is that of the first verified segment, and the only one that is streamed.
	encoding *fetch.Encoding
	reply    *content.Reply
	err      error
}

// sharedFetch is one fetch of the backend that any number of requests read.
type sharedFetch struct {
	kind   content.Kind
	cancel context.CancelFunc
	// The mutex of the pieceSource guards readerCount.
	readerCount int

	mutex sync.Mutex
	fetchProgress
	// segments has the verified segments of encoding by index. Each is set once.
	segments [][]byte
	// changed is closed and replaced at each change.
	changed chan struct{}
}

func (f *sharedFetch) applyChange(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// addSegment ignores bytes for which a client could ban the node.
func (f *sharedFetch) addSegment(segment fetch.Segment) {
	if !segment.Manifest.CanRelaySegment(segment.Index, segment.Compressed) {
		return
	}
	f.applyChange(func() {
		if f.encoding == nil && content.CanRelayManifest(f.kind, segment.EncodedManifest) {
			f.encoding, f.segments = segment.Encoding, make([][]byte, len(segment.Manifest.Segments))
		}
		if segment.Encoding == f.encoding && f.segments[segment.Index] == nil {
			f.segments[segment.Index] = segment.Compressed
		}
	})
}

// hasStreamed reports whether payload is the manifest and the segments that addSegment has accepted.
func (f *sharedFetch) hasStreamed(payload []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.encoding == nil {
		return false
	}
	rest, isEqual := bytes.CutPrefix(payload, f.encoding.EncodedManifest)
	for index := 0; isEqual && index < len(f.segments); index++ {
		rest, isEqual = bytes.CutPrefix(rest, f.segments[index])
	}
	return isEqual && len(rest) == 0
}

// reencodeReply returns reply with a payload that the node may relay.
func (f *sharedFetch) reencodeReply(reply *content.Reply) *content.Reply {
	if f.hasStreamed(reply.Payload) {
		return reply
	}
	return &content.Reply{Envelope: reply.Envelope, Payload: content.ReencodePayload(f.kind, reply.Payload)}
}

func (f *sharedFetch) setResult(reply *content.Reply, err error) {
	f.applyChange(func() { f.reply, f.err = reply, err })
}

// waitUntil returns once isReady, which runs under f.mutex, is true, or the fetch or ctx has ended.
func (f *sharedFetch) waitUntil(ctx context.Context, isReady func() bool) fetchProgress {
	for {
		f.mutex.Lock()
		progress, changed, shouldReturn := f.fetchProgress, f.changed, f.reply != nil || f.err != nil || isReady()
		f.mutex.Unlock()
		if shouldReturn {
			return progress
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fetchProgress{err: ctx.Err()}
		}
	}
}

// waitForSegment returns nil if the fetch fails, or completes with another encoding.
func (f *sharedFetch) waitForSegment(ctx context.Context, index int) []byte {
	f.waitUntil(ctx, func() bool { return f.segments[index] != nil })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.err == nil && f.reply != nil && bytes.Equal(f.reply.Envelope.Header, f.encoding.Envelope.Header) && bytes.HasPrefix(f.reply.Payload, f.encoding.EncodedManifest) {
		segment := f.encoding.Manifest.Segments[index]
		return f.reply.Payload[segment.Offset:][:segment.Size]
	}
	return f.segments[index]
}

func (f *sharedFetch) newStreamedResponse(ctx context.Context, encoding *fetch.Encoding, firstIndex int) response {
	manifest := encoding.Manifest
	result := newPieceResponse(&encoding.Envelope, encoding.EncodedManifest, manifest.PayloadSize-findOffset(manifest, firstIndex))
	result.rest = func(yield func([]byte) bool) {
		for index := firstIndex; index < len(manifest.Segments); index++ {
			if segment := f.waitForSegment(ctx, index); segment == nil || !yield(segment) {
				return
			}
		}
	}
	return result
}
