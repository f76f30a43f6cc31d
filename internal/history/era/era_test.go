package era_test

import (
	"fmt"
	"io"
	"math/big"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var formats = []era.Format{era.FormatEra1, era.FormatEre}

func TestReadMainnetEpochs(t *testing.T) {
	t.Parallel()
	var previous *era.Summary
	for _, name := range []string{"mainnet-00000-5ec1ffb8.era1", "mainnet-00001-a5364e9a.era1"} {
		summary, blocks := eratest.ReadArchive(t, testfixture.GetPath(t, "era1", name))
		if actual := era.FormatFileName(era.FormatEra1, "mainnet", summary); actual != name || len(blocks) != era.EpochSize {
			t.Fatalf("%s has name %s and %d blocks", name, actual, len(blocks))
		}
		if previous == nil && summary.Hashes[0] != params.MainnetGenesisHash || previous != nil && summary.ParentHash != previous.LastHash() {
			t.Fatalf("%s starts with hash %s and parent %s", name, summary.Hashes[0], summary.ParentHash)
		}
		previous = summary
	}
}

// The test chain crosses the merge, so geth's archive has total difficulties
// for all blocks and an accumulator over a part of them.
func TestReadAndRewriteGethArchive(t *testing.T) {
	t.Parallel()
	node, directory := testgeth.InitNode(t), t.TempDir()
	node.RunCommand(t, "import", testfixture.GetPath(t, "execution-apis", "chain.rlp"))
	node.RunCommand(t, "export-history", "--era.format", "ere", directory, "0", fmt.Sprint(testgeth.BlockCount-1))
	paths, err := era.ListFiles(directory)
	if err != nil || len(paths) != 1 {
		t.Fatalf("ListFiles = %v, %v", paths, err)
	}
	expectedSummary, expectedBlocks := eratest.ReadArchive(t, paths[0])
	path := eratest.WriteArchive(t, t.TempDir(), era.FormatEre, expectedBlocks)
	summary, blocks := eratest.ReadArchive(t, path)
	if len(blocks) != testgeth.BlockCount || !reflect.DeepEqual(blocks, expectedBlocks) || !reflect.DeepEqual(summary, expectedSummary) {
		t.Error("the rewritten archive differs from geth's")
	}
	if name := era.FormatFileName(era.FormatEre, "unknown", summary); name != filepath.Base(paths[0]) {
		t.Errorf("name = %s, expected %s", name, filepath.Base(paths[0]))
	}
}

func TestRoundTrip(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(r *rapid.T) {
		format := rapid.SampledFrom(formats).Draw(r, "format")
		first := rapid.Uint64Range(0, 3).Draw(r, "epoch") * era.EpochSize
		blockCount := rapid.Uint64Range(1, 20).Draw(r, "blockCount")
		mergeNumber := first + rapid.Uint64Range(0, blockCount).Draw(r, "proofOfWorkCount")
		expected := eratest.GenerateBlocks(t, eratest.Chain{FirstNumber: first, BlockCount: blockCount, MergeNumber: mergeNumber})
		path := eratest.WriteArchive(t, directory, format, expected)
		summary, blocks := eratest.ReadArchive(t, path)
		if !reflect.DeepEqual(blocks, expected) {
			r.Fatal("blocks differ")
		}
		expectedTotal := new(big.Int).SetUint64(mergeNumber * eratest.Difficulty)
		isGenesisOnly := mergeNumber == 1 && blockCount > 1
		if format == era.FormatEre && (mergeNumber == first || isGenesisOnly) {
			expectedTotal = nil
		}
		if summary.TotalDifficulty.String() != expectedTotal.String() {
			r.Fatalf("total difficulty = %v, expected %v", summary.TotalDifficulty, expectedTotal)
		}
		if epoch, err := era.ParseEpoch(path); err != nil || epoch != first/era.EpochSize {
			r.Fatalf("ParseEpoch(%s) = %d, %v", path, epoch, err)
		}
	})
	if leftovers, _ := filepath.Glob(filepath.Join(directory, "*.tmp")); len(leftovers) > 0 {
		t.Errorf("temporary files remain: %v", leftovers)
	}
}

func writeBlocks(options era.WriterOptions, blocks []ledger.Block) error {
	writer, err := era.NewWriter(io.Discard, options)
	if err != nil {
		return err
	}
	defer writer.Close()
	for _, block := range blocks {
		if err := writer.AddBlock(block); err != nil {
			return err
		}
	}
	_, err = writer.Finish()
	return err
}

func TestWriterRejectsInvalidInput(t *testing.T) {
	t.Parallel()
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 1, MergeNumber: 2 * era.EpochSize})
	fork := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 2})
	for expected, test := range map[string]struct {
		epoch  uint64
		blocks []ledger.Block
	}{
		"at least 1 block":             {0, nil},
		"number 1, expected 0":         {0, blocks[1:2]},
		"broken parent link":           {0, []ledger.Block{blocks[0], fork[1]}},
		"already has 8192 blocks":      {0, blocks},
		"ParentTotalDifficulty is nil": {1, blocks[era.EpochSize:]},
	} {
		err := writeBlocks(era.WriterOptions{Format: era.FormatEre, Epoch: test.epoch, TemporaryDirectory: t.TempDir()}, test.blocks)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestDetectFormat(t *testing.T) {
	for path, expected := range map[string]bool{"a.era1": true, "A.ERE": true, "._a.era1": false, "a.era": false, "a.era1.corrupt": false} {
		if _, actual := era.DetectFormat(path); actual != expected {
			t.Errorf("DetectFormat(%q) = %t", path, actual)
		}
	}
}

func BenchmarkMainnetEpoch(b *testing.B) {
	path := testfixture.GetPath(b, "era1", "mainnet-00000-5ec1ffb8.era1")
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			eratest.ReadArchive(b, path)
		}
	})
	_, blocks := eratest.ReadArchive(b, path)
	for _, format := range formats {
		b.Run("write_"+string(format), func(b *testing.B) {
			for b.Loop() {
				if err := writeBlocks(era.WriterOptions{Format: format, TemporaryDirectory: b.TempDir()}, blocks); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
