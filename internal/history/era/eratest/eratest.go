// Package eratest builds and reads small archives for tests.
package eratest

import (
	"bytes"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Difficulty is the difficulty of each generated proof-of-work block.
const Difficulty = 1000

// Chain describes generated blocks, each with one transaction and one log.
type Chain struct {
	FirstNumber, BlockCount uint64
	// MergeNumber is the number of the first block with difficulty 0.
	MergeNumber uint64
	// ParentHash is the first block's parent. It distinguishes chains.
	ParentHash ledger.Hash
}

// GenerateBlocks returns the blocks of chain.
func GenerateBlocks(t testing.TB, chain Chain) []ledger.Block {
	t.Helper()
	blocks := make([]ledger.Block, chain.BlockCount)
	parentHash := chain.ParentHash
	for i := range blocks {
		number := chain.FirstNumber + uint64(i)
		header := &types.Header{ParentHash: parentHash, Number: new(big.Int).SetUint64(number), Difficulty: new(big.Int)}
		if number < chain.MergeNumber {
			header.Difficulty.SetUint64(Difficulty)
		}
		body := &types.Body{Transactions: types.Transactions{types.NewTx(&types.DynamicFeeTx{Nonce: number})}}
		receipts := types.Receipts{{Type: types.DynamicFeeTxType, Status: 1, Logs: []*types.Log{{Data: parentHash.Bytes()}}}}
		receipts[0].Bloom = types.CreateBloom(receipts[0])
		block := types.NewBlock(header, body, receipts, trie.NewStackTrie(nil))
		var err error
		blocks[i], err = ledger.EncodeBlock(block, receipts)
		requireNoError(t, err)
		parentHash = block.Hash()
	}
	return blocks
}

// WriteArchive writes generated blocks, which must start an epoch, to a file in
// directory and returns its path.
func WriteArchive(t testing.TB, directory string, format era.Format, blocks []ledger.Block) string {
	t.Helper()
	header, err := ledger.DecodeHeader(blocks[0].Header)
	requireNoError(t, err)
	var output bytes.Buffer
	writer, err := era.NewWriter(&output, era.WriterOptions{
		Format:                format,
		Epoch:                 header.Number.Uint64() / era.EpochSize,
		ParentTotalDifficulty: big.NewInt(header.Number.Int64() * Difficulty),
		TemporaryDirectory:    directory,
	})
	requireNoError(t, err)
	defer writer.Close()
	for _, block := range blocks {
		requireNoError(t, writer.AddBlock(block))
	}
	summary, err := writer.Finish()
	requireNoError(t, err)
	path := filepath.Join(directory, era.FormatFileName(format, "test", summary))
	requireNoError(t, os.WriteFile(path, output.Bytes(), 0o644))
	return path
}

// ReadArchive verifies an archive and returns its content.
func ReadArchive(t testing.TB, path string) (*era.Summary, []ledger.Block) {
	t.Helper()
	reader, err := era.Open(path)
	requireNoError(t, err)
	defer reader.Close()
	summary, err := reader.VerifyHeaders()
	requireNoError(t, err)
	blocks := make([]ledger.Block, len(summary.Hashes))
	for i := range blocks {
		blocks[i], err = reader.ReadBlock(summary.FirstNumber + uint64(i))
		requireNoError(t, err)
	}
	return summary, blocks
}

// ModifyFile replaces the content of a file with the result of modify.
func ModifyFile(t testing.TB, path string, modify func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, modify(data), 0o644))
}

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}
