package testmesh

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// TransactionPlan describes one transaction of NewItemBlock.
type TransactionPlan struct {
	// DataSize and LogSize are incompressible bytes. A LogSize of 0 gives no log.
	DataSize, LogSize int
	GasLimit          uint64
	// ReceiptGas is the value in the receipt.
	ReceiptGas uint64
}

// PlanTransfers returns count transactions of 21,000 gas, each with dataSize bytes of data and of log.
func PlanTransfers(count, dataSize int) (plans []TransactionPlan) {
	for index := range uint64(count) {
		plans = append(plans, TransactionPlan{dataSize, dataSize, 30_000, 21_000 * (index + 1)})
	}
	return plans
}

// NewItemBlock returns a block with the planned transactions, which are unsigned. Every third one has failed.
func NewItemBlock(t testing.TB, number int, plans []TransactionPlan) ledger.Block {
	random := rand.NewChaCha8([32]byte{byte(number)})
	generateBytes := func(size int) []byte {
		data := make([]byte, size)
		_, _ = random.Read(data)
		return data
	}
	header := &types.Header{Number: big.NewInt(int64(number)), Difficulty: big.NewInt(1)}
	body, receipts := new(types.Body), types.Receipts{}
	for index, plan := range plans {
		transaction := &types.LegacyTx{Nonce: uint64(index), Gas: plan.GasLimit, Data: generateBytes(plan.DataSize)}
		receipt := &types.Receipt{
			Status:            min(uint64(index%3), types.ReceiptStatusSuccessful),
			CumulativeGasUsed: plan.ReceiptGas,
		}
		if plan.LogSize > 0 {
			receipt.Logs = []*types.Log{{Data: generateBytes(plan.LogSize)}}
		}
		receipt.Bloom = types.CreateBloom(receipt)
		body.Transactions = append(body.Transactions, types.NewTx(transaction))
		receipts = append(receipts, receipt)
		header.GasUsed = plan.ReceiptGas
	}
	block, err := ledger.EncodeBlock(types.NewBlock(header, body, receipts, trie.NewStackTrie(nil)), receipts)
	RequireNoError(t, err)
	return block
}

// ListItems returns the items of a block with cumulative gas, as go-ethereum derives them from all of it.
func ListItems(t testing.TB, block ledger.Block) (items []content.Item) {
	body, err := ledger.DecodeBody(block.Body)
	RequireNoError(t, err)
	receipts, err := ledger.DecodeReceipts(block.Receipts)
	RequireNoError(t, err)
	for index, transaction := range body.Transactions {
		item := content.Item{GasUsed: receipts[index].CumulativeGasUsed}
		item.Transaction, err = transaction.MarshalBinary()
		RequireNoError(t, err)
		item.Receipt, err = receipts[index].MarshalBinary()
		RequireNoError(t, err)
		if index > 0 {
			item.PreviousReceipt = items[index-1].Receipt
			item.GasUsed -= receipts[index-1].CumulativeGasUsed
		}
		items = append(items, item)
	}
	return items
}

// RequireItem fails the test unless the exported fields of actual are those of expected.
func RequireItem(t testing.TB, actual *content.Item, expected content.Item) {
	t.Helper()
	exported := content.Item{
		Transaction:     actual.Transaction,
		Receipt:         actual.Receipt,
		PreviousReceipt: actual.PreviousReceipt,
		GasUsed:         actual.GasUsed,
	}
	RequireEqual(t, "item", exported, expected)
}
