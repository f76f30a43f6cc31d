package ledger

import (
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// List selects one of a block's two long lists, and with it the piece that contains the list.
type List uint8

const (
	// Transactions is the list of a body.
	Transactions List = iota
	// Receipts is the receipt list.
	Receipts
)

func (l List) getPieceName() string {
	if l == Transactions {
		return "body"
	}
	return "receipts"
}

func (l List) getRoot(header *types.Header) Hash {
	if l == Transactions {
		return header.TxHash
	}
	return header.ReceiptHash
}

// GetMaxSize returns the most bytes that the piece of the list can have in the block of header.
func (l List) GetMaxSize(header *types.Header) int {
	// A byte of a log costs 8 gas, of which up to a fifth is refunded.
	const minGasPerByte = 6
	if l == Transactions {
		return MaxPieceSize
	}
	return int(min(max(header.GasUsed/minGasPerByte, MaxPieceSize), MaxBlockSize))
}

func (l List) getSplitFunc(h *hasher) splitFunc {
	if l == Transactions {
		return splitTransaction
	}
	return h.splitReceipt
}

func (l List) verifyPiece(header *types.Header, piece []byte) error {
	if l == Transactions {
		return VerifyBody(header, piece)
	}
	return VerifyReceipts(header, piece)
}

// unwrapItems returns the concatenated items of piece, and the trailer that
// follows them: the ommers and withdrawals of a body.
func (l List) unwrapItems(piece []byte) (items, trailer []byte, err error) {
	if l == Receipts {
		items, err = unwrapPiece(piece, MaxBlockSize)
		return items, nil, err
	}
	if items, err = unwrapPiece(piece, MaxPieceSize); err != nil {
		return nil, nil, err
	}
	if items, trailer, err = rlp.SplitList(items); err != nil {
		return nil, nil, fmt.Errorf("transactions: %w", err)
	}
	return items, trailer, nil
}
