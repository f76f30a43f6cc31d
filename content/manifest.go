package content

import (
	"errors"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxManifestSize limits the manifest of one piece. It holds a reference for every
	// 16 of ledger.MaxItemCount items, and 16 more at each boundary that large items force.
	MaxManifestSize = 1 << 20
	tilePayloadSize = commitment.TileSize * len(ledger.Hash{})
	// maxPieceCount is the number of pieces in the payload of KindBlock.
	maxPieceCount = 2
)

// ErrShortPrefix means that the leading bytes of a payload end inside its manifest.
var ErrShortPrefix = errors.New("prefix ends inside the manifest")

// listsByKind has the pieces in the payload of each kind, in order.
var listsByKind = map[Kind][]ledger.List{
	KindBody: {ledger.Transactions}, KindReceipts: {ledger.Receipts}, KindBlock: {ledger.Transactions, ledger.Receipts},
}

// Manifest locates the segments of one holder's payload. Its sizes and boundaries are
// that holder's claims, which only a verified segment confirms. It must not be
// modified, and is safe for concurrent use. docs/protocol.md has the encoding.
type Manifest struct {
	// Size is the length of the manifest, and so the offset of the first segment.
	Size        int
	PayloadSize int
	// Segments is empty for a header. A tile is one uncompressed segment.
	Segments []Segment

	layouts []*ledger.Layout
	// evidence is nil unless the manifest is verified.
	evidence *Evidence
}

// GetDecodedSize returns the bytes that decoding all segments yields.
func (m *Manifest) GetDecodedSize() (size int) {
	for index := range m.Segments {
		size += m.Segments[index].DecodedSize
	}
	return size
}

// SegmentID identifies the uncompressed content of a segment. Segments with equal
// IDs are interchangeable, whichever manifests they verified with.
type SegmentID struct {
	record    ID
	isTile    bool
	isDerived bool
	span      ledger.Span
}

// Segment is a part of a payload that verifies alone.
type Segment struct {
	ID SegmentID
	// Offset and Size locate the compressed bytes in the payload.
	Offset, Size int
	DecodedSize  int

	layout       *ledger.Layout
	indexInPiece int
}

func (s *Segment) slicePayload(payload []byte) []byte {
	return payload[s.Offset : s.Offset+s.Size]
}

// manifestEntry is the encoded description of a segment.
type manifestEntry struct {
	Size, DecodedSize, ItemCount uint64
	// Wrapper has the decoded size of a wrapped segment, whose DecodedSize is that of its placeholder.
	// Parsing moves it to DecodedSize.
	Wrapper []uint64 `rlp:"optional"`
}

func encodePieceManifest(entries []manifestEntry, references []byte) []byte {
	encoded, _ := rlp.EncodeToBytes([]any{entries, []rlp.RawValue{references}}) // RLP can encode every value of these types.
	return encoded
}

// ParseManifest is Evidence.VerifyManifest without the verification, for the
// offsets of a trusted payload. The result cannot verify segments.
func ParseManifest(kind Kind, prefix []byte) (*Manifest, error) {
	return parseManifest(ID{}, kind, prefix)
}

func parseManifest(record ID, kind Kind, prefix []byte) (*Manifest, error) {
	if kind == KindTile {
		segment := Segment{ID: SegmentID{record: record, isTile: true}, Size: tilePayloadSize, DecodedSize: tilePayloadSize}
		return &Manifest{PayloadSize: tilePayloadSize, Segments: []Segment{segment}}, nil
	}
	if kind.IsDerived() {
		return parseDerivedManifest(record, prefix)
	}
	pieces, rest, err := splitManifests(kind, prefix)
	if err != nil {
		return nil, err
	}
	size := len(prefix) - len(rest)
	manifest := &Manifest{Size: size, PayloadSize: size}
	for index, list := range listsByKind[kind] {
		if err := manifest.appendPiece(record, list, pieces[index]); err != nil {
			return nil, err
		}
	}
	if decodedSize := manifest.GetDecodedSize(); decodedSize > ledger.MaxBlockSize {
		return nil, fmt.Errorf("manifest: decoded size is %d bytes, limit is %d", decodedSize, ledger.MaxBlockSize)
	}
	return manifest, nil
}

func parseWholePayload(kind Kind, payload []byte) (*Manifest, error) {
	manifest, err := ParseManifest(kind, payload)
	if err != nil {
		return nil, describeTruncation(err, payload)
	}
	return manifest, manifest.checkPayloadSize(len(payload))
}

func (m *Manifest) checkPayloadSize(size int) error {
	if size != m.PayloadSize {
		return fmt.Errorf("payload has %d bytes, expected %d", size, m.PayloadSize)
	}
	return nil
}

// describeTruncation replaces ErrShortPrefix, because no bytes follow a whole payload.
func describeTruncation(err error, payload []byte) error {
	if errors.Is(err, ErrShortPrefix) {
		return fmt.Errorf("payload of %d bytes ends inside its manifest", len(payload))
	}
	return err
}

// splitManifests returns the encoded manifest of each piece of kind, and the rest of prefix.
func splitManifests(kind Kind, prefix []byte) (pieces [maxPieceCount][]byte, rest []byte, err error) {
	for index := range listsByKind[kind] {
		limited := prefix[:min(len(prefix), MaxManifestSize)]
		_, rest, err := rlp.SplitList(limited)
		switch isTruncated := errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, rlp.ErrValueTooLarge); {
		case isTruncated && len(limited) < MaxManifestSize:
			return pieces, nil, ErrShortPrefix
		case isTruncated:
			return pieces, nil, fmt.Errorf("manifest exceeds the limit of %d bytes", MaxManifestSize)
		case err != nil:
			return pieces, nil, fmt.Errorf("manifest: %w", err)
		}
		size := len(limited) - len(rest)
		pieces[index], prefix = prefix[:size], prefix[size:]
	}
	return pieces, prefix, nil
}

func (m *Manifest) appendPiece(record ID, list ledger.List, encoded []byte) error {
	var itemCounts []int
	first := len(m.Segments)
	references, err := scanPieceManifest(encoded, func(entry manifestEntry) {
		m.Segments = append(m.Segments, Segment{Offset: m.PayloadSize, Size: int(entry.Size), DecodedSize: int(entry.DecodedSize)})
		m.PayloadSize, itemCounts = m.PayloadSize+int(entry.Size), append(itemCounts, int(entry.ItemCount))
	})
	if err != nil {
		return err
	}
	layout, err := ledger.NewLayout(list, ledger.Outline{ItemCounts: itemCounts, References: references})
	if err != nil {
		return err
	}
	for index := range itemCounts {
		segment := &m.Segments[first+index]
		if segment.Size == 0 || segment.DecodedSize == 0 {
			return fmt.Errorf("manifest: segment %d is empty", index)
		}
		segment.ID, segment.layout, segment.indexInPiece = SegmentID{record: record, span: layout.GetSpan(index)}, layout, index
	}
	m.layouts = append(m.layouts, layout)
	return nil
}

func sumSegmentSizes(pieceManifest []byte) (sum int, err error) {
	_, err = scanPieceManifest(pieceManifest, func(entry manifestEntry) { sum += int(entry.Size) })
	return sum, err
}

// scanPieceManifest visits each entry that is within the limits, and returns the concatenated references.
func scanPieceManifest(encoded []byte, visit func(manifestEntry)) (references []byte, err error) {
	fields, _, _ := rlp.SplitList(encoded) // splitManifests has checked the list.
	entries, fields, err := rlp.SplitList(fields)
	if err == nil {
		references, _, err = rlp.SplitList(fields)
	}
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	for index, remainingSize := 0, uint64(ledger.MaxBlockSize); len(entries) > 0; index++ {
		if index == ledger.MaxSegmentCount {
			return nil, fmt.Errorf("manifest: segment count exceeds the limit of %d", ledger.MaxSegmentCount)
		}
		var entry manifestEntry
		if entry, entries, err = splitManifestEntry(entries, remainingSize); err != nil {
			return nil, fmt.Errorf("manifest: segment %d: %w", index, err)
		}
		remainingSize -= entry.DecodedSize
		visit(entry)
	}
	return references, nil
}

func splitManifestEntry(entries []byte, maxDecodedSize uint64) (entry manifestEntry, rest []byte, err error) {
	fields, rest, err := rlp.SplitList(entries)
	for _, value := range [...]*uint64{&entry.Size, &entry.DecodedSize, &entry.ItemCount} {
		if err == nil {
			*value, fields, err = rlp.SplitUint64(fields)
		}
	}
	allowance := 0
	if wrapper, _, listErr := rlp.SplitList(fields); err == nil && listErr == nil {
		entry.DecodedSize, _, err = rlp.SplitUint64(wrapper)
		allowance = frameAllowance
	}
	switch {
	case err != nil:
	case entry.DecodedSize > maxDecodedSize:
		err = fmt.Errorf("decoded size is %d bytes, limit is %d", entry.DecodedSize, maxDecodedSize)
	case entry.Size > uint64(computeMaxCompressedSize(int(entry.DecodedSize))+allowance):
		err = fmt.Errorf("compressed size is %d bytes for %d decoded bytes", entry.Size, entry.DecodedSize)
	case entry.DecodedSize/maxCompressionRatio > entry.Size:
		err = fmt.Errorf("decoded size is %d bytes, more than %d compressed bytes can encode", entry.DecodedSize, entry.Size)
	case entry.ItemCount > entry.DecodedSize:
		err = fmt.Errorf("item count is %d for %d decoded bytes", entry.ItemCount, entry.DecodedSize)
	}
	return entry, rest, err
}
