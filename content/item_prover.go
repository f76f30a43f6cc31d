package content

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxWitnessDistance bounds the search for a witness, whose distance doubles. The sum
// of 16 further transactions exceeds an ordinary gas limit.
const maxWitnessDistance = 16

// ErrItemTooLarge means that the segments of an item exceed the caller's limit.
var ErrItemTooLarge = errors.New("the item's segments exceed the size limit")

// itemProver builds items from the segments of a block's manifest.
type itemProver struct {
	header   *types.Header
	manifest *Manifest
	// readSegment returns the decompressed content of manifest.Segments[index].
	readSegment func(index int) ([]byte, error)
}

// BuildItem returns the item at index from a trusted header and payload of KindBlock. It decompresses
// only the segments that it needs, and returns ErrItemTooLarge before they exceed sizeLimit bytes.
func BuildItem(header, blockPayload []byte, index uint64, sizeLimit int) (*Item, error) {
	manifest, err := parseWholePayload(KindBlock, blockPayload)
	if err != nil {
		return nil, err
	}
	return manifest.BuildItem(
		header,
		func(offset, size int) []byte { return blockPayload[offset:][:size] },
		index,
		sizeLimit,
	)
}

// BuildItem is the function of that name for a payload of KindBlock that is not in memory. It verifies the result
// against header, so neither m nor the bytes from readRange need a checksum.
func (m *Manifest) BuildItem(
	header []byte,
	readRange func(offset, size int) []byte,
	index uint64,
	sizeLimit int,
) (*Item, error) {
	decodedHeader, err := ledger.DecodeCommittedHeader(header)
	if err != nil {
		return nil, err
	}
	decompressed := make(map[int][]byte)
	prover := itemProver{decodedHeader, m, func(segmentIndex int) (data []byte, err error) {
		if data = decompressed[segmentIndex]; data != nil {
			return data, nil
		}
		segment := &m.Segments[segmentIndex]
		if sizeLimit -= segment.DecodedSize; sizeLimit < 0 {
			return nil, ErrItemTooLarge
		}
		decompressed[segmentIndex], err = decompressSegment(
			nil,
			readRange(segment.Offset, segment.Size),
			segment.DecodedSize,
		)
		return decompressed[segmentIndex], err
	}}
	return prover.buildItem(min(index, ledger.MaxItemCount))
}

// ListItemSegments returns the indexes of the segments that AssembleItem needs, of a manifest of KindBlock.
func (m *Manifest) ListItemSegments(index uint64) []int {
	transactionIndexes, receiptIndexes := listItemIndexes(min(index, ledger.MaxItemCount), 0)
	segments := m.layouts[0].ListProofSegments(transactionIndexes)
	for _, segment := range m.layouts[1].ListProofSegments(receiptIndexes) {
		segments = append(segments, m.layouts[0].CountSegments()+segment)
	}
	return segments
}

// AssembleItem returns the piece of KindItem from the segments of a verified manifest
// of KindBlock, or ErrMissingSegment if set lacks one of ListItemSegments.
func (m *Manifest) AssembleItem(set *SegmentSet, index uint64) (piece *Piece, err error) {
	if m.evidence == nil {
		return nil, errUnverified
	}
	prover := itemProver{m.evidence.header, m, func(segmentIndex int) ([]byte, error) {
		if data := set.dataByID[m.Segments[segmentIndex].ID]; data != nil {
			return data, nil
		}
		return nil, ErrMissingSegment
	}}
	piece = m.evidence.newPiece(ledger.Block{})
	if piece.Item, err = prover.buildItem(min(index, ledger.MaxItemCount)); err != nil {
		return nil, err
	}
	return piece, nil
}

// buildItem adds a witness if the item needs one, and one is near.
func (p itemProver) buildItem(index uint64) (*Item, error) {
	item, err := p.proveItem(index, 0)
	if err != nil {
		return nil, fmt.Errorf("item %d: %w", index, err)
	}
	if item.Transaction == nil {
		return item, nil
	}
	for distance := uint64(1); item.GasUsed == 0 && distance <= maxWitnessDistance; distance *= 2 {
		// It fails if readSegment refuses the witness's segment.
		if witnessed, err := p.proveItem(index, index+distance); err == nil && witnessed.GasUsed > 0 {
			item = witnessed
		}
	}
	return item, nil
}

func (p itemProver) proveItem(index, witnessIndex uint64) (*Item, error) {
	body, receipts := p.manifest.layouts[0], p.manifest.layouts[1]
	transactionIndexes, receiptIndexes := listItemIndexes(index, witnessIndex)
	transactionProof, err := body.ProveItems(transactionIndexes, p.readSegment)
	if err != nil {
		return nil, err
	}
	transactions, err := ledger.Transactions.VerifyItems(p.header, transactionIndexes, transactionProof)
	if err != nil {
		return nil, err
	}
	proofs := itemProofs{Transactions: transactionProof, Receipts: rlp.EmptyList, WitnessIndex: witnessIndex}
	if transactions[0] != nil {
		proofs.Receipts, err = receipts.ProveItems(receiptIndexes, func(segmentIndex int) ([]byte, error) {
			return p.readSegment(body.CountSegments() + segmentIndex)
		})
	}
	if err != nil {
		return nil, err
	}
	return proofs.verifyItem(p.header, index)
}

// ForBlock returns e for a payload of KindBlock, which a holder may announce in place of an item.
func (e *Evidence) ForBlock() *Evidence {
	converted := *e
	converted.kind = KindBlock
	return &converted
}

// GetKind returns the kind of the payload that e verifies.
func (e *Evidence) GetKind() Kind { return e.kind }
