package content

import (
	"bytes"

	"github.com/nuvola-mesh/nuvola/internal/base/compression"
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
func CanRelayManifest(kind Kind, encoded []byte) bool {
	pieces, _, _ := splitManifests(kind, encoded) // A verified manifest parses.
	for _, piece := range pieces[:len(listsByKind[kind])] {
		var entries []manifestEntry
		excessSize := len(piece) - frameAllowance
		references, _ := scanPieceManifest(piece, func(entry manifestEntry) {
			entries, excessSize = append(entries, entry), excessSize+int(entry.Size)-2*int(entry.DecodedSize)
		})
		if excessSize > 0 || !bytes.Equal(piece, encodePieceManifest(entries, references)) {
			return false
		}
	}
	return true
}

// CanRelaySegment reports whether this encoder compresses the content of Segments[index] to exactly compressed.
func (m *Manifest) CanRelaySegment(index int, compressed []byte) bool {
	data, err := decompressSegment(nil, compressed, m.Segments[index].DecodedSize)
	if err != nil {
		return false
	}
	var own bytes.Buffer
	compression.WriteFrame(&own, data)
	return bytes.Equal(own.Bytes(), compressed)
}
