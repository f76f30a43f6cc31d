package content

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var (
	// ErrMissingSegment means that a SegmentSet lacks a segment of a manifest.
	ErrMissingSegment = errors.New("a segment of the manifest is missing")
	errUnverified     = errors.New("manifest is not a result of VerifyManifest")
)

// VerifiedSegment is the uncompressed content of a segment. It is immutable.
type VerifiedSegment struct {
	id   SegmentID
	data []byte
}

// SegmentSet collects verified segments from any number of manifests. The zero
// value is empty. It is not safe for concurrent use.
type SegmentSet struct {
	dataByID map[SegmentID][]byte
}

// Add inserts a result of Manifest.VerifySegment.
func (s *SegmentSet) Add(verified *VerifiedSegment) {
	if s.dataByID == nil {
		s.dataByID = make(map[SegmentID][]byte)
	}
	s.dataByID[verified.id] = verified.data
}

// Has reports whether the set contains the segment id.
func (s *SegmentSet) Has(id SegmentID) bool {
	return s.dataByID[id] != nil
}

// ExplainError replaces ledger.ErrUnknownLayout with ledger.ErrUpgradeRequired if a
// transaction in the set proves an unknown fork. It returns any other err unchanged.
func (s *SegmentSet) ExplainError(err error) error {
	if errors.Is(err, ledger.ErrUnknownLayout) {
		for id, data := range s.dataByID {
			if id.isTile || id.isDerived {
				continue
			}
			if upgradeErr := id.span.CheckTypes(data); upgradeErr != nil {
				return upgradeErr
			}
		}
	}
	return err
}

func (m *Manifest) bindEvidence(evidence *Evidence) error {
	for _, layout := range m.layouts {
		if err := cmp.Or(m.checkPieceSize(layout, evidence.header), layout.VerifyRoot(evidence.header)); err != nil {
			return err
		}
	}
	m.evidence = evidence
	return nil
}

// checkPieceSize keeps a forger from making a verifier allocate more than the block's gas can have paid for.
func (m *Manifest) checkPieceSize(layout *ledger.Layout, header *types.Header) error {
	size := 0
	for index := range m.Segments {
		if m.Segments[index].layout == layout {
			size += m.Segments[index].DecodedSize
		}
	}
	if limit := layout.GetSpan(0).List.GetMaxSize(header); size > limit {
		return fmt.Errorf("manifest: decoded size is %d bytes, limit is %d", size, limit)
	}
	return nil
}

// VerifySegment decompresses and checks Segments[index], and does not retain compressed.
// The error matches ErrForged, or is a DisputedError, which proves no forgery yet.
// ErrForged means that the manifest or the segment is false, so it identifies the
// forger only if one peer sent both.
func (m *Manifest) VerifySegment(index int, compressed []byte) (*VerifiedSegment, error) {
	if m.evidence == nil {
		return nil, errUnverified
	}
	defer reserveOutput(m.Segments[index : index+1])()
	return m.verifySegmentInto(nil, index, compressed)
}

func (m *Manifest) verifySegmentInto(output []byte, index int, compressed []byte) (*VerifiedSegment, error) {
	segment := &m.Segments[index]
	data, err := segment.verifyData(m.evidence, output, compressed)
	if err != nil {
		return nil, m.evidence.markInvalid(fmt.Errorf("segment %d: %w", index, err))
	}
	return &VerifiedSegment{segment.ID, data}, nil
}

func (s *Segment) verifyData(evidence *Evidence, output, compressed []byte) ([]byte, error) {
	if len(compressed) != s.Size {
		return nil, fmt.Errorf("size is %d bytes, expected %d", len(compressed), s.Size)
	}
	if s.ID.isTile {
		return bytes.Clone(compressed), evidence.checkTile(commitment.SplitHashes(compressed))
	}
	data, err := decompressSegment(output, compressed, s.DecodedSize)
	if err != nil {
		return nil, err
	}
	if evidence.kind == KindBucket {
		return data, evidence.verifyBucketSegment(data)
	}
	if evidence.kind == KindItem {
		_, err := verifyItemSegment(evidence.header, evidence.keyIndex, data)
		return data, err
	}
	return data, s.layout.VerifySegment(evidence.header, s.indexInPiece, data)
}

// AssemblePiece joins the manifest's segments, or returns ErrMissingSegment. The
// result may share memory with the segments in set.
func (m *Manifest) AssemblePiece(set *SegmentSet) (*Piece, error) {
	if m.evidence == nil {
		return nil, errUnverified
	}
	segments := make([][]byte, len(m.Segments))
	for index, segment := range m.Segments {
		if segments[index] = set.dataByID[segment.ID]; segments[index] == nil {
			return nil, ErrMissingSegment
		}
	}
	piece := m.evidence.newPiece(ledger.Block{})
	if m.evidence.kind == KindTile {
		piece.TileHashes = commitment.SplitHashes(segments[0])
	}
	var err error
	switch m.evidence.kind {
	case KindItem:
		piece.Item, err = verifyItemSegment(m.evidence.header, m.evidence.keyIndex, segments[0])
	case KindBucket:
		piece.Buckets, err = m.evidence.decodeBuckets(segments[0])
	}
	if err != nil {
		return nil, err // The set is that of another index.
	}
	for _, layout := range m.layouts {
		count, joined := layout.CountSegments(), segments[0]
		if count > 1 {
			joined = bytes.Join(append([][]byte{layout.EncodePrefix(segments[:count])}, segments[:count]...), nil)
		}
		*selectPiece(&piece.Block, layout), segments = joined, segments[count:]
	}
	return piece, nil
}

// verifyWholePayload checks every segment of a payload of m.PayloadSize bytes.
func (m *Manifest) verifyWholePayload(payload []byte) (*Piece, error) {
	defer reserveOutput(m.Segments)()
	var set SegmentSet
	addSegment := func(index int, output []byte) ([]byte, error) {
		verified, err := m.verifySegmentInto(output, index, m.Segments[index].slicePayload(payload))
		if err != nil {
			return nil, set.ExplainError(err)
		}
		set.Add(verified)
		return verified.data, nil
	}
	if m.evidence.kind == KindTile || m.evidence.kind.IsDerived() {
		if _, err := addSegment(0, nil); err != nil {
			return nil, err
		}
		return m.AssemblePiece(&set)
	}
	block, err := m.decodePieces(addSegment)
	if err != nil {
		return nil, err
	}
	return m.evidence.newPiece(block), nil
}
