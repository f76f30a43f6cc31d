package oracle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// absentItemDigest is the digest of every index past the end, for which a client returns no header.
const absentItemDigest = "no such index"

// Part is what a request asks of a block.
type Part struct {
	Kind content.Kind
	// Index is that of content.KindItem.
	Index uint64
}

// CountTransactions returns the number of transactions in the block that is canonical at the given time.
func (o *Oracle) CountTransactions(ctx context.Context, number uint64, at time.Time) (uint64, error) {
	block, err := o.ReadBlockAt(ctx, number, at, synthetic.PartReceipts)
	if err != nil {
		return 0, err
	}
	receipts, _, err := rlp.SplitList(block.Receipts)
	count, countErr := rlp.CountValues(receipts)
	return uint64(count), errors.Join(err, countErr)
}

// extractItem decodes only the values at index, because a replay compares many items of large blocks.
func extractItem(block ledger.Block, index uint64) (*content.Item, error) {
	var body []rlp.RawValue
	var transactions, receipts []rlp.RawValue
	if err := errors.Join(rlp.DecodeBytes(block.Body, &body), rlp.DecodeBytes(block.Receipts, &receipts)); err != nil {
		return nil, err
	}
	item := &content.Item{Index: index}
	if err := rlp.DecodeBytes(body[0], &transactions); err != nil || index >= uint64(len(transactions)) {
		return item, err
	}
	var transaction types.Transaction
	err := rlp.DecodeBytes(transactions[index], &transaction)
	if err == nil {
		item.Transaction, err = transaction.MarshalBinary()
	}
	if err == nil {
		item.Receipt, err = encodeConsensusReceipt(receipts[index])
	}
	if err == nil && index > 0 {
		item.PreviousReceipt, err = encodeConsensusReceipt(receipts[index-1])
	}
	return item, err
}

func encodeConsensusReceipt(encoded []byte) ([]byte, error) {
	var slim types.SlimReceipt
	if err := rlp.DecodeBytes(encoded, &slim); err != nil {
		return nil, err
	}
	receipt := (*types.Receipt)(&slim)
	receipt.Bloom = types.CreateBloom(receipt)
	return receipt.MarshalBinary()
}

// listItemParts returns what the digest of an item covers. An item that omits its gas counts as having the right one.
func listItemParts(item *content.Item) [][]byte {
	gasUsed := item.GasUsed
	if gasUsed == 0 {
		var receipt, previous types.Receipt
		_ = errors.Join(
			receipt.UnmarshalBinary(item.Receipt),
			previous.UnmarshalBinary(item.PreviousReceipt),
		) // Index 0 has no previous one.
		gasUsed = receipt.CumulativeGasUsed - previous.CumulativeGasUsed
	}
	return [][]byte{item.Transaction, item.Receipt, item.PreviousReceipt, fmt.Append(nil, item.Index, gasUsed)}
}
