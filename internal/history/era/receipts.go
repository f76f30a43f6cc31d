package era

import (
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxConsensusReceiptsSize bounds an era1 receipt list. It leaves room for the
// 259-byte blooms of 129,000 receipts on top of the largest piece.
const maxConsensusReceiptsSize = ledger.MaxBlockSize + ledger.MaxPieceSize

// removeBlooms converts a receipt list from era1's encoding to the ledger's.
func removeBlooms(encoded []byte) ([]byte, error) {
	var receipts types.Receipts
	if err := rlp.DecodeBytes(encoded, &receipts); err != nil {
		return nil, fmt.Errorf("decode receipts: %w", err)
	}
	return ledger.EncodeReceipts(receipts)
}

// addBlooms converts a receipt list from the ledger's encoding to era1's.
func addBlooms(encoded []byte) ([]byte, error) {
	receipts, err := ledger.DecodeReceipts(encoded)
	if err != nil {
		return nil, err
	}
	return rlp.EncodeToBytes(receipts)
}
