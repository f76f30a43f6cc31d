package content

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// MaxPayloadSize bounds a payload: two incompressible pieces and their manifests.
const MaxPayloadSize = 2 * (MaxManifestSize + ledger.MaxPieceSize + ledger.MaxPieceSize/expansionDivisor + ledger.MaxSegmentCount*frameAllowance)

// EncodeBlockPayload returns the payload of KindBlock: the manifests of the body
// and of the receipts, then the segments of each.
func EncodeBlockPayload(block ledger.Block) []byte {
	segments := bytes.NewBuffer(make([]byte, 0, computeMaxCompressedSize(len(block.Body)+len(block.Receipts))))
	bodyManifest := compressPiece(segments, ledger.Transactions, block.Body)
	receiptsManifest := compressPiece(segments, ledger.Receipts, block.Receipts)
	return slices.Concat(bodyManifest, receiptsManifest, segments.Bytes())
}

// compressPiece writes the segments of piece to output, and returns its manifest.
func compressPiece(output *bytes.Buffer, list ledger.List, piece []byte) []byte {
	outline, segments := list.SplitPiece(piece)
	entries := make([]manifestEntry, len(segments))
	for index, segment := range segments {
		offset := output.Len()
		compressSegment(output, segment)
		entries[index] = manifestEntry{uint64(output.Len() - offset), uint64(len(segment)), uint64(outline.ItemCounts[index])}
	}
	return encodePieceManifest(entries, outline.References)
}

// SliceBlockPayload returns the two subslices of a KindBlock payload whose
// concatenation is the payload of kind. It allocates nothing.
func SliceBlockPayload(kind Kind, payload []byte) (manifest, segments []byte, err error) {
	pieces, segments, err := splitManifests(KindBlock, payload)
	if err != nil {
		return nil, nil, describeTruncation(err, payload)
	}
	bodySize, err := sumSegmentSizes(pieces[0])
	if err != nil {
		return nil, nil, err
	}
	if bodySize > len(segments) {
		return nil, nil, fmt.Errorf("body segments have %d bytes, which exceeds the payload of %d", bodySize, len(payload))
	}
	switch kind {
	case KindBody:
		return pieces[0], segments[:bodySize], nil
	case KindReceipts:
		return pieces[1], segments[bodySize:], nil
	case KindBlock:
		return payload[:len(payload)-len(segments)], segments, nil
	default:
		return nil, nil, nil
	}
}

// SplitBlockPayload copies the payloads of KindBody and KindReceipts out of a KindBlock payload.
func SplitBlockPayload(payload []byte) (body, receipts []byte, err error) {
	bodyManifest, bodySegments, _ := SliceBlockPayload(KindBody, payload) // The error does not depend on the kind.
	receiptsManifest, receiptsSegments, err := SliceBlockPayload(KindReceipts, payload)
	return slices.Concat(bodyManifest, bodySegments), slices.Concat(receiptsManifest, receiptsSegments), err
}

// DecodePayload decompresses the pieces in the payload of a header, body,
// receipt list or block. It does not verify them.
func DecodePayload(kind Kind, payload []byte) (ledger.Block, error) {
	if kind >= KindTile {
		return ledger.Block{}, fmt.Errorf("the payload of a %v has no pieces", kind)
	}
	manifest, err := parseWholePayload(kind, payload)
	if err != nil {
		return ledger.Block{}, err
	}
	segments := make([][]byte, len(manifest.Segments))
	for index, segment := range manifest.Segments {
		if segments[index], err = decompressSegment(segment.slicePayload(payload), segment.DecodedSize); err != nil {
			return ledger.Block{}, err
		}
	}
	return manifest.joinSegments(segments), nil
}

// DecodeHashes splits concatenated hashes: a proof, or the payload of KindTile.
func DecodeHashes(encoded []byte) ([]ledger.Hash, error) {
	const hashSize = len(ledger.Hash{})
	if len(encoded)%hashSize != 0 {
		return nil, fmt.Errorf("hash list has %d bytes, which is not a multiple of %d", len(encoded), hashSize)
	}
	return commitment.SplitHashes(encoded), nil
}
