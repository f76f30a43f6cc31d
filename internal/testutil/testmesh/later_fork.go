package testmesh

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// RehashedNumber is the block of NewLaterLedger whose tries hold other values than the encoded items.
const RehashedNumber = 1

// NewLaterLedger returns a ledger of 3 blocks that are dated after ledger.KnownForkTime. Block RehashedNumber
// is of a fork that adds no header field and no type, and so resembles a forgery.
func NewLaterLedger(t testing.TB, signers *commitmenttest.Signers, dataSize int) *Ledger {
	const blockCount = 3
	return BuildLedger(t, signers, blockCount, blockCount, func(number int) ledger.Block {
		block := NewSegmentedBlock(t, number, dataSize)
		header, err := ledger.DecodeHeader(block.Header)
		RequireNoError(t, err)
		header.Time = ledger.KnownForkTime + 1
		if number == RehashedNumber {
			header.TxHash = crypto.Keccak256Hash(block.Body)
			header.ReceiptHash = crypto.Keccak256Hash(block.Receipts)
		}
		block.Header, err = rlp.EncodeToBytes(header)
		RequireNoError(t, err)
		return block
	})
}

// FirstUnsupportedNumber is the first block of NewForkedChain that this version cannot verify.
const FirstUnsupportedNumber = UnknownReceiptLayoutNumber

// NewForkedChain returns the blocks of NewForkedLedger with parent links, dated after ledger.KnownForkTime.
func NewForkedChain(t testing.TB) (blocks []ledger.Block) {
	const parentIndex, timeIndex = 0, 11
	var parentHash ledger.Hash
	for number := range UnknownHeaderFieldNumber + 1 {
		block := buildForkedBlock(t, number)
		var fields []any
		RequireNoError(t, rlp.DecodeBytes(block.Header, &fields))
		fields[parentIndex] = parentHash
		fields[timeIndex] = uint64(ledger.KnownForkTime + 1)
		var err error
		block.Header, err = rlp.EncodeToBytes(fields)
		RequireNoError(t, err)
		parentHash = ledger.HashHeader(block.Header)
		blocks = append(blocks, block)
	}
	return blocks
}

// NewLargeReceiptsBlock returns a block of gasUsed gas whose receiptCount receipts together exceed ledger.MaxPieceSize.
func NewLargeReceiptsBlock(t testing.TB, number, receiptCount int, gasUsed uint64) ledger.Block {
	var body types.Body
	var receipts types.Receipts
	for index := range receiptCount {
		receipt := &types.Receipt{Logs: []*types.Log{{Data: make([]byte, ledger.MaxPieceSize/receiptCount+1)}}}
		receipt.Bloom = types.CreateBloom(receipt)
		receipts = append(receipts, receipt)
		body.Transactions = append(body.Transactions, types.NewTx(&types.LegacyTx{Nonce: uint64(index)}))
	}
	header := &types.Header{Number: big.NewInt(int64(number)), GasUsed: gasUsed}
	block, err := ledger.EncodeBlock(types.NewBlock(header, &body, receipts, trie.NewStackTrie(nil)), receipts)
	RequireNoError(t, err)
	return block
}
