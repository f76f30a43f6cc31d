package ethjson

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// decodedItem is an item that exists. block has only the header.
type decodedItem struct {
	block       *types.Block
	transaction *types.Transaction
	receipt     *types.Receipt
}

func decodeItem(piece *content.Piece) (decoded decodedItem, err error) {
	header, err := ledger.DecodeHeader(piece.Header)
	if err != nil {
		return decoded, err
	}
	decoded.block = types.NewBlockWithHeader(header)
	decoded.transaction, decoded.receipt, err = piece.Item.Decode()
	return decoded, err
}

// FormatItemTransaction returns the result of eth_getTransactionByHash for a piece whose item exists.
func FormatItemTransaction(piece *content.Piece) (*Transaction, error) {
	decoded, err := decodeItem(piece)
	if err != nil {
		return nil, err
	}
	return formatTransactionAt(decoded.block, decoded.transaction, int(piece.Item.Index)), nil
}

// CompleteItem returns piece, whose item exists, with the other pieces that FormatItemReceipt needs. Those are the
// whole block if the proofs do not show gasUsed, and else the receipts if logIndex depends on the logs before the
// previous receipt.
func CompleteItem(ctx context.Context, fetcher Fetcher, piece *content.Piece) (*content.Piece, error) {
	_, receipt, err := piece.Item.Decode()
	if err != nil {
		return nil, err
	}
	kind := content.KindReceipts
	if piece.Item.GasUsed == 0 {
		kind = content.KindBlock
	} else if len(receipt.Logs) == 0 || piece.Item.Index <= 1 {
		return piece, nil
	}
	whole, err := fetcher.Fetch(ctx, kind, content.ByHash(piece.Hash))
	if err != nil {
		return nil, err
	}
	completed := *piece
	completed.Block = whole.Block
	return &completed, nil
}

// FormatItemReceipt returns the result of eth_getTransactionReceipt for a result
// of CompleteItem. Its other arguments are those of FindBlobGasPrice.
func FormatItemReceipt(
	ctx context.Context,
	fetcher Fetcher,
	piece *content.Piece,
	config *params.ChainConfig,
	currentFork *Fork,
) (Object, error) {
	decoded, err := decodeItem(piece)
	if err != nil {
		return nil, err
	}
	var blobGasPrice *big.Int
	if decoded.transaction.Type() == types.BlobTxType {
		config = selectConfig(decoded.transaction.ChainId(), config)
		blobGasPrice = findHeaderBlobGasPrice(ctx, fetcher, decoded.block.Header(), config, currentFork)
	}
	index := int(piece.Item.Index)
	if piece.Body != nil {
		receipts, err := FormatReceipts(piece.Block, blobGasPrice)
		if err != nil {
			return nil, err
		}
		return receipts[index], nil
	}
	firstLogIndex, err := countEarlierLogs(piece)
	if err != nil {
		return nil, err
	}
	locateLogs(decoded.receipt, decoded.block, decoded.transaction, index, firstLogIndex)
	transaction := formatTransactionAt(decoded.block, decoded.transaction, index)
	fields := formatReceipt(decoded.receipt, transaction, decoded.receipt.CumulativeGasUsed-piece.Item.GasUsed)
	addBlobFields(fields, decoded.transaction, blobGasPrice)
	return fields, nil
}

// countEarlierLogs counts the logs before the item's in the receipts that piece has.
func countEarlierLogs(piece *content.Piece) (count uint, err error) {
	var receipts types.Receipts
	if piece.Receipts != nil {
		if receipts, err = ledger.DecodeReceipts(piece.Receipts); err != nil {
			return 0, err
		}
		receipts = receipts[:piece.Item.Index]
	} else if piece.Item.Index == 1 {
		receipts = types.Receipts{new(types.Receipt)}
		if err := receipts[0].UnmarshalBinary(piece.Item.PreviousReceipt); err != nil {
			return 0, fmt.Errorf("%w: receipt 0: %w", ledger.ErrUpgradeRequired, err)
		}
	}
	for _, receipt := range receipts {
		count += uint(len(receipt.Logs))
	}
	return count, nil
}
