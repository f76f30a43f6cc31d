package content

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Item is one transaction of a block, with its receipt.
type Item struct {
	// Index is that of the transaction, or ledger.MaxItemCount for any larger one.
	Index uint64
	// Transaction and Receipt are consensus encodings. Both are nil if the block has no such index.
	Transaction, Receipt []byte
	// PreviousReceipt is nil at index 0.
	PreviousReceipt []byte
	// GasUsed is 0 if the proofs do not show it. The whole block then does.
	GasUsed uint64

	proofs itemProofs
}

// Decode returns the transaction, and the consensus fields of the receipt, of an item that exists.
// An unknown type gives ledger.ErrUpgradeRequired.
func (i *Item) Decode() (*types.Transaction, *types.Receipt, error) {
	transaction, receipt := new(types.Transaction), new(types.Receipt)
	if err := errors.Join(transaction.UnmarshalBinary(i.Transaction), receipt.UnmarshalBinary(i.Receipt)); err != nil {
		// The header commits to these bytes, so consensus has accepted them.
		return nil, nil, fmt.Errorf("%w: %w", ledger.ErrUpgradeRequired, err)
	}
	return transaction, receipt, nil
}

// HasHash reports whether the transaction exists and has the given hash. For a
// transaction of an unknown type, whose hash may be another, it returns the error of Decode.
func (i *Item) HasHash(hash ledger.Hash) (bool, error) {
	if i.Transaction == nil {
		return false, nil
	}
	transaction, _, err := i.Decode()
	return err == nil && transaction.Hash() == hash, err
}

// Size returns the bytes of the piece's header, body, receipts and item.
func (p *Piece) Size() int {
	if p.Item == nil {
		return p.Block.Size()
	}
	return p.Block.Size() + len(p.Item.Transaction) + len(p.Item.Receipt) + len(p.Item.PreviousReceipt)
}

// EncodePayload returns the payload of KindItem.
func (i *Item) EncodePayload() []byte {
	encoded, _ := rlp.EncodeToBytes(&i.proofs) // RLP can encode every value of these field types.
	return encodeDerivedPayload(encoded)
}

// encodeDerivedPayload returns the payload whose only segment is encoded.
func encodeDerivedPayload(encoded []byte) []byte {
	var segment bytes.Buffer
	manifest := compressPiece(&segment, func(whole []byte) (ledger.Outline, [][]byte) {
		return ledger.Outline{ItemCounts: []int{0}}, [][]byte{whole}
	}, encoded)
	return append(manifest, segment.Bytes()...)
}

// itemProofs is the decompressed segment of an item's payload.
type itemProofs struct {
	// Transactions proves the index and WitnessIndex. Receipts also proves
	// the previous index, and is an empty list if the transaction is absent.
	Transactions, Receipts rlp.RawValue
	// WitnessIndex is 0, or that of a transaction that shows the gas in receipts to be cumulative.
	WitnessIndex uint64
}

// listItemIndexes returns the indexes that each proof covers: index, then the witness, then the previous receipt.
func listItemIndexes(index, witnessIndex uint64) (transactions, receipts []uint64) {
	transactions, receipts = []uint64{index}, []uint64{index}
	if witnessIndex > 0 {
		transactions, receipts = append(transactions, witnessIndex), append(receipts, witnessIndex)
	}
	if index > 0 {
		receipts = append(receipts, index-1)
	}
	return transactions, receipts
}

// parseDerivedManifest accepts the manifest of a piece with one segment.
func parseDerivedManifest(record ID, prefix []byte) (*Manifest, error) {
	manifest, err := parseManifest(record, KindBody, prefix)
	if err != nil {
		return nil, err
	}
	if len(manifest.Segments) != 1 {
		return nil, fmt.Errorf("manifest: segment count is %d, expected 1", len(manifest.Segments))
	}
	manifest.layouts = nil
	manifest.Segments[0].ID = SegmentID{record: record, isDerived: true}
	return manifest, nil
}

// verifyItemSegment checks the decompressed segment of an item's payload. The result shares no memory with it.
func verifyItemSegment(header *types.Header, index uint64, segment []byte) (*Item, error) {
	var proofs itemProofs
	if err := rlpcodec.DecodeKnown(segment, &proofs); err != nil {
		return nil, fmt.Errorf("item proofs: %w", err)
	}
	return proofs.verifyItem(header, index)
}

func (p itemProofs) verifyItem(header *types.Header, index uint64) (*Item, error) {
	transactionIndexes, receiptIndexes := listItemIndexes(index, p.WitnessIndex)
	transactions, err := ledger.Transactions.VerifyMinimalProof(header, transactionIndexes, p.Transactions)
	if err != nil {
		return nil, fmt.Errorf("transactions: %w", err)
	}
	if transactions[0] == nil {
		receiptIndexes = nil
	}
	receipts, err := ledger.Receipts.VerifyMinimalProof(header, receiptIndexes, p.Receipts)
	if err != nil {
		return nil, fmt.Errorf("receipts: %w", err)
	}
	item := &Item{Index: index, Transaction: transactions[0], proofs: p}
	if item.Transaction == nil {
		return item, nil
	}
	item.Receipt = receipts[0]
	if index > 0 {
		item.PreviousReceipt = receipts[len(receipts)-1]
	}
	item.GasUsed = deriveGasUsed(transactions, receipts, item.PreviousReceipt)
	return item, nil
}

// deriveGasUsed returns the gas of transactions[0], or 0 if it is not proven. receipts starts with those of
// transactions.
//
// No header field shows whether a receipt holds the block's running sum, or its transaction's own gas as
// EIP-8116 proposes. Both agree at index 0. Elsewhere only a running sum can exceed its transaction's gas limit.
func deriveGasUsed(transactions, receipts [][]byte, previousReceipt []byte) uint64 {
	limit, total := readGasLimit(transactions[0]), readReceiptGas(receipts[0])
	var previousTotal uint64
	if previousReceipt != nil {
		isCumulative := false
		for position, transaction := range transactions {
			ownLimit := readGasLimit(transaction)
			isCumulative = isCumulative || ownLimit > 0 && readReceiptGas(receipts[position]) > ownLimit
		}
		if previousTotal = readReceiptGas(previousReceipt); !isCumulative || previousTotal == 0 {
			return 0
		}
	}
	if total <= previousTotal || total-previousTotal > limit {
		return 0
	}
	return total - previousTotal
}

// readGasLimit returns 0 for an absent transaction, and for one of an unknown type.
func readGasLimit(encoded []byte) uint64 {
	var transaction types.Transaction
	if transaction.UnmarshalBinary(encoded) != nil {
		return 0
	}
	return transaction.Gas()
}

// readReceiptGas returns 0 for an absent receipt, and for one of an unknown type.
func readReceiptGas(encoded []byte) uint64 {
	var receipt types.Receipt
	if receipt.UnmarshalBinary(encoded) != nil {
		return 0
	}
	return receipt.CumulativeGasUsed
}
