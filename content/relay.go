package content

import (
	"bytes"

	"github.com/nuvola-mesh/nuvola/internal/base/compression"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Verifiers of other releases and languages refuse some encodings that this one accepts,
// and ban their sender. A node therefore passes on only bytes that its own encoder writes.

// ReencodePayload returns this encoder's payload for the pieces of a verified one.
// It returns a payload without pieces, such as a tile, unchanged.
func ReencodePayload(kind Kind, verifiedPayload []byte) []byte {
	block, err := DecodePayload(kind, verifiedPayload)
	if err != nil {
		return verifiedPayload
	}
	manifest, _ := ParseManifest(kind, verifiedPayload) // DecodePayload has parsed it.
	var manifests []byte
	var segments bytes.Buffer
	for _, layout := range manifest.layouts {
		manifests = append(manifests, compressPiece(&segments, layout.SplitVerifiedPiece, *selectPiece(&block, layout))...)
	}
	return append(manifests, segments.Bytes()...)
}

// CanRelayManifest reports whether a verified manifest has no unknown field, and announces no piece at over twice its size.
// A piece above ledger.MaxPieceSize is relayed only after ReencodePayload, which wraps its segments.
func CanRelayManifest(kind Kind, encoded []byte) bool {
	pieces, _, _ := splitManifests(kind, encoded) // A verified manifest parses.
	for _, piece := range pieces[:len(listsByKind[kind])] {
		var entries []manifestEntry
		excessSize := len(piece) - frameAllowance
		var decodedSize uint64
		references, _ := scanPieceManifest(piece, func(entry manifestEntry) {
			decodedSize += entry.DecodedSize
			entries, excessSize = append(entries, entry), excessSize+int(entry.Size)-2*int(entry.DecodedSize)
		})
		if excessSize > 0 || decodedSize > ledger.MaxPieceSize ||
			!bytes.Equal(piece, encodePieceManifest(entries, references)) {
			return false
		}
	}
	return true
}

// HasOwnBoundaries reports whether this encoder would write the manifest encoded for block, which has verified
// with it, given segments of the same sizes. If CanRelaySegment also holds for each segment, then the payload
// equals that of EncodeBlockPayload, and need not be compressed again.
func HasOwnBoundaries(block ledger.Block, encoded []byte) bool {
	manifest, err := ParseManifest(KindBlock, encoded)
	if err != nil {
		return false
	}
	var own []byte
	remaining := manifest.Segments
	for _, layout := range manifest.layouts {
		piece := *selectPiece(&block, layout)
		outline, segments := layout.SplitVerifiedPiece(piece)
		if len(segments) != layout.CountSegments() || len(piece) > ledger.MaxPieceSize {
			return false
		}
		entries := make([]manifestEntry, len(segments))
		for index, segment := range segments {
			entries[index] = manifestEntry{
				Size:        uint64(remaining[index].Size),
				DecodedSize: uint64(len(segment)),
				ItemCount:   uint64(outline.ItemCounts[index]),
			}
		}
		own = append(own, encodePieceManifest(entries, outline.References)...)
		remaining = remaining[len(segments):]
	}
	return bytes.Equal(own, encoded)
}

// CanRelaySegment reports whether this encoder compresses the content of Segments[index] to exactly compressed.
func (m *Manifest) CanRelaySegment(index int, compressed []byte) bool {
	decodedSize := m.Segments[index].DecodedSize
	buffer := segmentBuffers.Get().(*bytes.Buffer)
	defer segmentBuffers.Put(buffer)
	buffer.Reset()
	buffer.Grow(decodedSize + compression.DecoderSlack + len(compressed))
	data, err := decompressSegment(buffer.AvailableBuffer(), compressed, decodedSize)
	if err != nil {
		return false
	}
	buffer.Write(data) // This moves nothing if the decoder wrote to the buffer.
	compression.WriteFrame(buffer, data)
	return bytes.Equal(buffer.Bytes()[len(data):], compressed)
}
