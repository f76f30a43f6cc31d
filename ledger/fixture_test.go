package ledger_test

import (
	"bytes"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// pieceKind lets one test cover both bodies and receipts.
type pieceKind struct {
	name     string
	getPiece func(ledger.Block) []byte
	verify   func(*types.Header, []byte) error
}

var pieceKinds = []pieceKind{
	{"body", func(block ledger.Block) []byte { return block.Body }, ledger.VerifyBody},
	{"receipts", func(block ledger.Block) []byte { return block.Receipts }, ledger.VerifyReceipts},
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func isRejection(err error) bool {
	return errors.Is(err, ledger.ErrMalformed) || errors.Is(err, ledger.ErrMismatch)
}

func encodeValue(t testing.TB, value any) rlp.RawValue {
	t.Helper()
	encoded, err := rlp.EncodeToBytes(value)
	requireNoError(t, err)
	return encoded
}

func verifyBlock(t testing.TB, block ledger.Block) *types.Header {
	t.Helper()
	header, err := ledger.VerifyBlock(block)
	requireNoError(t, err)
	return header
}

// buildBlock returns a block whose roots go-ethereum computed.
func buildBlock(t testing.TB, body types.Body, receipts types.Receipts) ledger.Block {
	t.Helper()
	block, err := ledger.EncodeBlock(types.NewBlock(&types.Header{BaseFee: big.NewInt(7)}, &body, receipts, trie.NewStackTrie(nil)), receipts)
	requireNoError(t, err)
	return block
}

// buildSampleBlock returns a small block with every transaction type, every
// receipt status, an ommer and a withdrawal.
func buildSampleBlock(t testing.TB) ledger.Block {
	body := types.Body{Uncles: []*types.Header{{GasLimit: 1}}, Withdrawals: types.Withdrawals{{Index: 1, Amount: 1000}}}
	var receipts types.Receipts
	for index, data := range []types.TxData{
		&types.LegacyTx{Data: bytes.Repeat([]byte{1}, 60)},
		&types.AccessListTx{AccessList: types.AccessList{{StorageKeys: []common.Hash{{1}}}}},
		&types.DynamicFeeTx{Nonce: 1},
		&types.BlobTx{BlobHashes: []common.Hash{{1}}},
		&types.SetCodeTx{AuthList: []types.SetCodeAuthorization{{Nonce: 1}}},
	} {
		transaction := types.NewTx(data)
		receipt := &types.Receipt{Type: transaction.Type(), Status: uint64(index % 2), CumulativeGasUsed: uint64(21000 * index)}
		for range index {
			receipt.Logs = append(receipt.Logs, &types.Log{Address: common.Address{1}, Topics: make([]common.Hash, index-1), Data: make([]byte, index-1)})
		}
		receipt.Bloom = types.CreateBloom(receipt)
		body.Transactions, receipts = append(body.Transactions, transaction), append(receipts, receipt)
	}
	receipts[0].PostState = bytes.Repeat([]byte{2}, common.HashLength)
	return buildBlock(t, body, receipts)
}
