package content

import (
	"bytes"
	"errors"
	"fmt"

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
			if id.isTile {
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
		if err := layout.VerifyRoot(evidence.header); err != nil {
			return err
		}
	}
	m.evidence = evidence
	return nil
}

// VerifySegment decompresses and checks Segments[index], and does not retain compressed.
// The error matches ErrForged, or ledger.ErrUnknownLayout, which proves no forgery.
// ErrForged means that the manifest or the segment is false, so it identifies the
// forger only if one peer sent both.
func (m *Manifest) VerifySegment(index int, compressed []byte) (*VerifiedSegment, error) {
	if m.evidence == nil {
		return nil, errUnverified
	}
	segment := &m.Segments[index]
	data, err := segment.verifyData(m.evidence, compressed)
	if err != nil {
		return nil, m.evidence.markInvalid(fmt.Errorf("segment %d: %w", index, err))
	}
	return &VerifiedSegment{segment.ID, data}, nil
}

func (s *Segment) verifyData(evidence *Evidence, compressed []byte) ([]byte, error) {
	if len(compressed) != s.Size {
		return nil, fmt.Errorf("size is %d bytes, expected %d", len(compressed), s.Size)
	}
	if s.ID.isTile {
		return bytes.Clone(compressed), evidence.Checkpoint.CheckTile(evidence.Number, commitment.SplitHashes(compressed), evidence.proof)
	}
	data, err := decompressSegment(compressed, s.DecodedSize)
	if err != nil {
		return nil, err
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
	piece := &Piece{Number: m.evidence.Number, Hash: m.evidence.Hash, Finalized: m.evidence.IsFinalized(), Block: m.joinSegments(segments)}
	piece.Header = m.evidence.rawHeader
	if m.evidence.kind == KindTile {
		piece.TileHashes = commitment.SplitHashes(segments[0])
	}
	return piece, nil
}

func (m *Manifest) joinSegments(segments [][]byte) (block ledger.Block) {
	for _, layout := range m.layouts {
		piece := &block.Body
		if layout.GetSpan(0).List == ledger.Receipts {
			piece = &block.Receipts
		}
		*piece, segments = layout.JoinSegments(segments[:layout.CountSegments()]), segments[layout.CountSegments():]
	}
	return block
}
