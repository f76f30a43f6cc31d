package content

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/compression"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// MaxPayloadSize bounds a payload: two incompressible pieces and their manifests.
const MaxPayloadSize = 2 * (MaxManifestSize + ledger.MaxPieceSize + ledger.MaxPieceSize/expansionDivisor + ledger.MaxSegmentCount*frameAllowance)

// maxReservedSize bounds the output that an encoder allocates in advance. Larger blocks mostly compress well.
const maxReservedSize = 8 << 20

// EncodeBlockPayload returns the payload of KindBlock: the manifests of the body
// and of the receipts, then the segments of each.
func EncodeBlockPayload(block ledger.Block) []byte {
	return encodePieces(block, ledger.Transactions.SplitPiece, ledger.Receipts.SplitPiece, nil)
}

// ReencodeBlockPayload returns the result of EncodeBlockPayload, faster, for the block that the
// verification of a KindBlock payload has yielded. That is verifiedPayload itself if they are equal.
func ReencodeBlockPayload(block ledger.Block, verifiedPayload []byte) ([]byte, error) {
	manifest, err := ParseManifest(KindBlock, verifiedPayload)
	if err != nil {
		return nil, err
	}
	splitBody, splitReceipts := manifest.layouts[0].SplitVerifiedPiece, manifest.layouts[1].SplitVerifiedPiece
	return encodePieces(block, splitBody, splitReceipts, verifiedPayload), nil
}

type splitFunc func(piece []byte) (ledger.Outline, [][]byte)

var segmentBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// encodePieces returns expected, without a copy, if that equals the result.
func encodePieces(block ledger.Block, splitBody, splitReceipts splitFunc, expected []byte) []byte {
	segments := segmentBuffers.Get().(*bytes.Buffer)
	defer segmentBuffers.Put(segments)
	segments.Reset()
	segments.Grow(computeMaxCompressedSize(min(len(block.Body)+len(block.Receipts), maxReservedSize)))
	manifests := compressPiece(segments, splitBody, block.Body)
	manifests = append(manifests, compressPiece(segments, splitReceipts, block.Receipts)...)
	if rest, hasPrefix := bytes.CutPrefix(expected, manifests); hasPrefix && bytes.Equal(rest, segments.Bytes()) {
		return expected
	}
	return bytes.Join([][]byte{manifests, segments.Bytes()}, nil)
}

// compressPiece writes the segments of piece to output, and returns its manifest.
func compressPiece(output *bytes.Buffer, split splitFunc, piece []byte) []byte {
	outline, segments := split(piece)
	entries := make([]manifestEntry, len(segments))
	for index, segment := range segments {
		offset := output.Len()
		entry := manifestEntry{DecodedSize: uint64(len(segment)), ItemCount: uint64(outline.ItemCounts[index])}
		if len(piece) > ledger.MaxPieceSize {
			entry.Wrapper = []uint64{entry.DecodedSize}
			entry.DecodedSize = uint64(writeWrappedSegment(output, segment, outline.ItemCounts[index]))
		} else {
			compression.WriteFrame(output, segment)
		}
		entry.Size = uint64(output.Len() - offset)
		entries[index] = entry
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
	return manifest.decodePieces(func(index int, output []byte) ([]byte, error) {
		segment := &manifest.Segments[index]
		return decompressSegment(output, segment.slicePayload(payload), segment.DecodedSize)
	})
}

// decodePieces gives decodeSegment consecutive parts of one buffer per piece, which saves joining them.
func (m *Manifest) decodePieces(decodeSegment func(index int, output []byte) ([]byte, error)) (block ledger.Block, err error) {
	first := 0
	for _, layout := range m.layouts {
		segments, size := make([][]byte, layout.CountSegments()), 0
		for index := range segments {
			size += m.Segments[first+index].DecodedSize
		}
		buffer := make([]byte, ledger.MaxPrefixSize, ledger.MaxPrefixSize+size+compression.DecoderSlack)
		for index := range segments {
			if segments[index], err = decodeSegment(first+index, buffer[len(buffer):]); err != nil {
				return ledger.Block{}, err
			}
			buffer = append(buffer, segments[index]...) // This moves nothing if the decoder wrote to output.
		}
		prefix := layout.EncodePrefix(segments)
		buffer = buffer[ledger.MaxPrefixSize-len(prefix):]
		copy(buffer, prefix)
		*selectPiece(&block, layout), first = buffer, first+len(segments)
	}
	return block, nil
}

func selectPiece(block *ledger.Block, layout *ledger.Layout) *[]byte {
	if layout.GetSpan(0).List == ledger.Receipts {
		return &block.Receipts
	}
	return &block.Body
}

// DecodeHashes splits concatenated hashes: a proof, or the payload of KindTile.
func DecodeHashes(encoded []byte) ([]ledger.Hash, error) {
	const hashSize = len(ledger.Hash{})
	if len(encoded)%hashSize != 0 {
		return nil, fmt.Errorf("hash list has %d bytes, which is not a multiple of %d", len(encoded), hashSize)
	}
	return commitment.SplitHashes(encoded), nil
}
