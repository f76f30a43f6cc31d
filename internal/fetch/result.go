package fetch

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// Result is a verified piece.
type Result struct {
	*content.Piece
	Evidence *content.Evidence
	// Sender is the node that has sent the last part. It is the zero value for an entry node.
	Sender wire.Contact

	// startTime is that of the search.
	startTime time.Time
	envelope  content.Envelope
	// parts is the payload that verified. It is nil if the segments came from different encodings.
	parts [][]byte
}

func (r *Result) buildOutcome() control.Outcome {
	return control.Outcome{Piece: r.Piece, Evidence: r.Evidence, StartTime: r.startTime, Attachment: r}
}

// DiscardPayload frees the compressed form of the piece, which BuildRecord and BuildReply then compute again.
func (r *Result) DiscardPayload() { r.parts = nil }

// BuildRecord returns the record of a result of KindBlock or KindTile.
func (r *Result) BuildRecord() *record.Record {
	if r.TileHashes != nil {
		return record.FromTile(r.Number, r.TileHashes)
	}
	if payload, err := content.ReencodeBlockPayload(r.Block, slices.Concat(r.parts...)); err == nil {
		return &record.Record{Number: r.Number, TileProof: r.Evidence.TileProof(), Header: r.Header, Payload: payload}
	}
	return record.FromBlock(r.Number, r.Block, r.Evidence.TileProof())
}

// BuildReply returns a self-contained reply for the result, whose kind is given.
func (r *Result) BuildReply(kind content.Kind) *content.Reply {
	if kind == content.KindItem {
		return &content.Reply{Envelope: r.envelope, Payload: r.Item.EncodePayload()}
	}
	if kind == content.KindBucket {
		return &content.Reply{Envelope: r.envelope, Payload: content.EncodeBucketPayload(r.Buckets)}
	}
	if r.parts == nil && kind != content.KindHeader {
		return &content.Reply{Envelope: r.envelope, Payload: r.BuildRecord().GetPayload(kind)}
	}
	return &content.Reply{Envelope: r.envelope, Payload: slices.Concat(r.parts...)}
}

// Encoding is the verified start of one encoding of a payload. A fetch meets
// several if its holders' compressors differ, or if one lies about sizes. It is immutable.
type Encoding struct {
	Envelope content.Envelope
	Evidence *content.Evidence
	Manifest *content.Manifest
	// EncodedManifest is the payload's bytes before the first segment.
	EncodedManifest []byte
}

// Segment is a segment that has verified, while the rest of its piece may still be missing.
type Segment struct {
	*Encoding
	// Compressed is the bytes of Manifest.Segments[Index]. It must not be modified.
	Index      int
	Compressed []byte
}
