package synthetic

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openSource(t testing.TB, config Config) *Source {
	t.Helper()
	s, err := Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func readFinalBlock(t testing.TB, s *Source, number uint64) ledger.Block {
	t.Helper()
	block, err := s.ReadFinalBlock(t.Context(), number, AllParts)
	requireNoError(t, err)
	return block
}

func checkRatio(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	t.Logf("%s: %.0f, %.4f of expected", name, actual, actual/expected)
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s is %.0f, expected %.0f within %g%%", name, actual, expected, 100*tolerance)
	}
}

func measureMeanSize(t *testing.T, s *Source, first, end uint64) float64 {
	total := 0
	for number := first; number < end; number++ {
		total += readFinalBlock(t, s, number).Size()
	}
	return float64(total) / float64(end-first)
}

func TestBlocksAreValidForGoEthereum(t *testing.T) {
	requireNoError(t, NewChainConfig().CheckConfigForkOrder())
	s := openSource(t, Config{Seed: 1, BlockCount: 200, BlockSize: 5000})
	var parent ledger.Hash
	typeCounts, emptyCount := map[byte]int{}, 0
	for number := range uint64(200) {
		block := readFinalBlock(t, s, number)
		header, err := ledger.VerifyBlock(block)
		requireNoError(t, err)
		if header.Number.Uint64() != number || header.ParentHash != parent || header.Time != originTimestamp+12*number {
			t.Fatalf("block %d has header %+v, expected parent %s", number, header, parent)
		}
		parent = header.Hash()
		for _, transaction := range checkDecodedBlock(t, header, block) {
			typeCounts[transaction.Type()]++
		}
		if header.EmptyBody() {
			emptyCount++
		}
	}
	if len(typeCounts) != 3 || emptyCount == 0 {
		t.Errorf("transaction types are %v and %d blocks are empty, expected 3 types and an empty block", typeCounts, emptyCount)
	}
}

func checkDecodedBlock(t *testing.T, header *types.Header, block ledger.Block) types.Transactions {
	body, err := ledger.DecodeBody(block.Body)
	requireNoError(t, err)
	receipts, err := ledger.DecodeReceipts(block.Receipts)
	requireNoError(t, err)
	// NewBlock recomputes the roots and the bloom.
	if rebuilt := types.NewBlock(header, body, receipts, trie.NewStackTrie(nil)); rebuilt.Hash() != ledger.HashHeader(block.Header) {
		t.Fatalf("go-ethereum derives header %+v, expected %+v", rebuilt.Header(), header)
	}
	signer := types.MakeSigner(NewChainConfig(), header.Number, header.Time)
	var cumulativeGas uint64
	for index, transaction := range body.Transactions {
		_, err := types.Sender(signer, transaction)
		requireNoError(t, err)
		_, err = transaction.EffectiveGasTip(header.BaseFee)
		requireNoError(t, err)
		gasUsed := receipts[index].CumulativeGasUsed - cumulativeGas
		if receipts[index].Type != transaction.Type() || gasUsed < 21_000 || gasUsed > transaction.Gas() {
			t.Fatalf("block %d: receipt %d is inconsistent with its transaction: %+v", header.Number, index, receipts[index])
		}
		cumulativeGas += gasUsed
	}
	if cumulativeGas != header.GasUsed {
		t.Fatalf("block %d: receipts use %d gas, expected %d", header.Number, cumulativeGas, header.GasUsed)
	}
	return body.Transactions
}

func TestMeanSizeMatchesConfig(t *testing.T) {
	for _, config := range []Config{
		{BlockCount: 2000, BlockSize: MinBlockSize},
		{BlockCount: 2000, BlockSize: 1000},
		{BlockCount: 500, BlockSize: 4000},
		{BlockCount: 3, BlockSize: DefaultBlockSize},
		{BlockCount: 100, BlockSize: DefaultBlockSize},
		{BlockCount: 4, BlockSize: MaxBlockSize},
	} {
		name := fmt.Sprintf("mean size of %d blocks", config.BlockCount)
		checkRatio(t, name, measureMeanSize(t, openSource(t, config), 0, config.BlockCount), float64(config.BlockSize), 0.02)
	}
}

func computePayloadSizes(config Config, first, end uint64) (sorted []int, mean float64) {
	model := newSizeModel(config.applyDefaults())
	for number := first; number < end; number++ {
		size := model.computePayloadSize(number, blockID{number: number}.deriveKey(config.Seed))
		sorted, mean = append(sorted, size), mean+float64(size)/float64(end-first)
	}
	slices.Sort(sorted)
	return sorted, mean
}

func TestSizeDistribution(t *testing.T) {
	const blockCount, blocksPerDay = 500_000, 7200
	config := Config{Seed: 3, BlockCount: blockCount, LiveBlockSize: 1_100_000}
	_, mean := computePayloadSizes(config, 0, blockCount)
	checkRatio(t, "mean of initial blocks", mean+emptyBlockSize, DefaultBlockSize, 0.02)
	_, mean = computePayloadSizes(config, 0, blocksPerDay)
	checkRatio(t, "mean of the first day", mean, DefaultBlockSize/6, 0.05)
	sizes, mean := computePayloadSizes(config, blockCount-blocksPerDay, blockCount)
	checkRatio(t, "mean of the last day", mean, 200_000, 0.05)
	checkRatio(t, "99th percentile of the last day", float64(sizes[blocksPerDay*99/100]), 4*mean, 0.15)
	sizes, mean = computePayloadSizes(config, blockCount, blockCount+blocksPerDay)
	checkRatio(t, "mean of live blocks", mean, 1_100_000, 0.02)
	checkRatio(t, "99th percentile of live blocks", float64(sizes[blocksPerDay*99/100]), 2*mean, 0.15)
}

func TestBlocksAreIncompressible(t *testing.T) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	requireNoError(t, err)
	defer compressor.Close()
	for _, config := range []Config{{BlockCount: 40}, {BlockCount: 1, BlockSize: 3_000_000}} {
		s := openSource(t, config)
		var size, compressedSize int
		for number := range config.BlockCount {
			block := readFinalBlock(t, s, number)
			size += block.Size()
			compressedSize += len(compressor.EncodeAll(slices.Concat(block.Header, block.Body, block.Receipts), nil))
		}
		checkRatio(t, "compressed size", float64(compressedSize), float64(size), 0.01)
	}
}

func TestPartsSelectPieces(t *testing.T) {
	s := openSource(t, Config{BlockCount: 3})
	whole := readFinalBlock(t, s, 2)
	for parts, expected := range map[Parts]ledger.Block{
		PartHeader:              {Header: whole.Header},
		PartBody:                {Body: whole.Body},
		PartBody | PartReceipts: {Body: whole.Body, Receipts: whole.Receipts},
	} {
		actual, err := s.ReadFinalBlock(t.Context(), 2, parts)
		requireNoError(t, err)
		if !bytes.Equal(actual.Header, expected.Header) || !bytes.Equal(actual.Body, expected.Body) || !bytes.Equal(actual.Receipts, expected.Receipts) {
			t.Errorf("parts %03b differ from the same parts of the whole block", parts)
		}
	}
}

// Stored networks and hash caches depend on the generated bytes, on every platform.
func TestGeneratedBytesAreStable(t *testing.T) {
	const expected = "0xc96569b934dfd03de3436caa5d5f1252d7085c52084f58b616c0b6f1c2d6ba22"
	s := openSource(t, Config{Seed: 42, BlockCount: 50, BlockInterval: time.Hour})
	if hash := ledger.HashHeader(readFinalBlock(t, s, 55).Header); hash.Hex() != expected {
		t.Errorf("block 55 has hash %s, expected %s; increase cacheVersion if the change is intended", hash, expected)
	}
}
