package ledger_test

import (
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkValidBlock checks that block verifies and survives decoding and encoding.
func checkValidBlock(t *testing.T, block ledger.Block) {
	t.Helper()
	header := verifyBlock(t, block)
	if hash := ledger.HashHeader(block.Header); hash != header.Hash() {
		t.Errorf("block %d has hash %s, expected %s", header.Number, hash, header.Hash())
	}
	if _, bloom, _ := ledger.ComputeReceiptsRoot(block.Receipts); bloom != header.Bloom {
		t.Errorf("block %d has bloom %x, expected %x", header.Number, bloom, header.Bloom)
	}
	body, err := ledger.DecodeBody(block.Body)
	requireNoError(t, err)
	receipts, err := ledger.DecodeReceipts(block.Receipts)
	requireNoError(t, err)
	if types.MergeBloom(receipts) != header.Bloom {
		t.Errorf("decoded receipts of block %d do not have the header's bloom", header.Number)
	}
	encoded, err := ledger.EncodeBlock(types.NewBlockWithHeader(header).WithBody(*body), receipts)
	requireNoError(t, err)
	if !reflect.DeepEqual(encoded, block) {
		t.Errorf("block %d changed in decoding and encoding", header.Number)
	}
}

func TestMainnetBlocks(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		t.Run(verifyBlock(t, block).Number.String(), func(t *testing.T) {
			t.Parallel()
			checkValidBlock(t, block)
		})
	}
}

func TestEveryTransactionAndReceiptType(t *testing.T) {
	checkValidBlock(t, buildSampleBlock(t))
}

// The test chain has no receipts, so go-ethereum executes it to produce them.
func TestEveryFork(t *testing.T) {
	var genesis core.Genesis
	requireNoError(t, json.Unmarshal(testfixture.ReadFile(t, "execution-apis", "genesis.json"), &genesis))
	chain, err := core.NewBlockChain(rawdb.NewMemoryDatabase(), &genesis, beacon.New(ethash.NewFaker()), nil)
	requireNoError(t, err)
	defer chain.Stop()
	for remaining := testfixture.ReadFile(t, "execution-apis", "chain.rlp"); len(remaining) > 0; {
		_, rest, err := rlp.SplitList(remaining)
		requireNoError(t, err)
		block := new(types.Block)
		requireNoError(t, rlp.DecodeBytes(remaining[:len(remaining)-len(rest)], block))
		_, err = chain.InsertChain(types.Blocks{block})
		requireNoError(t, err)
		remaining = rest
	}
	head := chain.CurrentBlock()
	if !genesis.Config.IsAmsterdam(head.Number, head.Time) {
		t.Fatalf("head %d precedes Amsterdam", head.Number)
	}
	for number := range head.Number.Uint64() + 1 {
		block := chain.GetBlockByNumber(number)
		encoded, err := ledger.EncodeBlock(block, chain.GetReceiptsByHash(block.Hash()))
		requireNoError(t, err)
		checkValidBlock(t, encoded)
	}
}

func TestEncodeBlockTakesWithdrawalPresenceFromHeader(t *testing.T) {
	for _, pair := range [][2]types.Withdrawals{{nil, {}}, {{}, nil}} {
		header := verifyBlock(t, buildBlock(t, types.Body{Withdrawals: pair[0]}, nil))
		block, err := ledger.EncodeBlock(types.NewBlockWithHeader(header).WithBody(types.Body{Withdrawals: pair[1]}), nil)
		requireNoError(t, err)
		checkValidBlock(t, block)
	}
}

func TestEncodeBlockRejectsMissingReceipts(t *testing.T) {
	body := types.Body{Transactions: types.Transactions{types.NewTx(new(types.LegacyTx))}}
	block := types.NewBlockWithHeader(new(types.Header)).WithBody(body)
	for _, receipts := range []types.Receipts{nil, {nil}} {
		if _, err := ledger.EncodeBlock(block, receipts); err == nil {
			t.Errorf("EncodeBlock accepted receipts %v for 1 transaction", receipts)
		}
	}
}

func TestLimits(t *testing.T) {
	header, oversized := new(types.Header), make([]byte, ledger.MaxPieceSize+1)
	tooManyItems := make([][]uint, ledger.MaxItemCount+1)
	getError := func(_ any, err error) error { return err }
	for _, test := range []struct {
		err      error
		expected string
	}{
		{getError(ledger.DecodeHeader(encodeValue(t, &types.Header{Extra: make([]byte, ledger.MaxHeaderSize)}))), "limit is 16384"},
		{getError(ledger.DecodeHeader(encodeValue(t, &types.Header{Number: new(big.Int).Lsh(big.NewInt(1), 64)}))), "65 bits"},
		{getError(ledger.DecodeBody(oversized)), "33554433 bytes"},
		{getError(ledger.DecodeReceipts(make([]byte, ledger.MaxBlockSize+1))), "67108865 bytes"},
		{getError(ledger.VerifyBlock(ledger.Block{Header: encodeValue(t, header), Body: oversized, Receipts: oversized})), "67108866 bytes"},
		{ledger.VerifyBody(header, oversized), "33554433 bytes"},
		{ledger.VerifyReceipts(header, oversized), "33554433 bytes"},
		{ledger.VerifyBody(header, encodeValue(t, []any{tooManyItems, []any{}})), "limit of 262144"},
		{ledger.VerifyReceipts(header, encodeValue(t, tooManyItems)), "limit of 262144"},
	} {
		if !errors.Is(test.err, ledger.ErrMalformed) || !strings.Contains(test.err.Error(), test.expected) {
			t.Errorf("error is %v, expected ErrMalformed with %q", test.err, test.expected)
		}
	}
}
