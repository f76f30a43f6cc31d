package content

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func getList(kind Kind) (ledger.List, error) {
	if lists := listsByKind[kind]; len(lists) == 1 {
		return lists[0], nil
	}
	return 0, fmt.Errorf("kind is %v, expected body or receipts", kind)
}

// BuildItemProof returns the trie nodes that prove the transactions (KindBody) or the
// receipts (KindReceipts) at indexes, or their absence. blockPayload is a trusted
// payload of KindBlock, of which it decompresses only the segments that it needs.
func BuildItemProof(kind Kind, blockPayload []byte, indexes []uint64) ([]byte, error) {
	if _, err := getList(kind); err != nil {
		return nil, err
	}
	encodedManifest, segments, err := SliceBlockPayload(kind, blockPayload)
	if err != nil {
		return nil, err
	}
	manifest, err := ParseManifest(kind, encodedManifest)
	if err == nil {
		err = manifest.checkPayloadSize(len(encodedManifest) + len(segments))
	}
	if err != nil {
		return nil, err
	}
	return manifest.layouts[0].ProveItems(indexes, func(index int) ([]byte, error) {
		segment := manifest.Segments[index]
		return decompressSegment(nil, segments[segment.Offset-manifest.Size:][:segment.Size], segment.DecodedSize)
	})
}

// VerifyItemProof checks a result of BuildItemProof against the proven header. For each
// index it returns the consensus encoding of the transaction or receipt, which is a
// subslice of proof, or nil if the block has no such index. A false proof gives ErrForged.
func (e *Evidence) VerifyItemProof(kind Kind, indexes []uint64, proof []byte) ([][]byte, error) {
	list, err := getList(kind)
	if err != nil {
		return nil, err
	}
	if e.header == nil {
		return nil, e.explainMissingHeader()
	}
	values, err := list.VerifyItems(e.header, indexes, proof)
	if err != nil {
		return nil, fmt.Errorf("invalid item proof of block %d: %w", e.Number, markForged(err))
	}
	return values, nil
}
