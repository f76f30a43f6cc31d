package export

import (
	"bytes"
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/core/rawdb/eradb"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// assertEraDBContent reads blocks, which start at first, with go-ethereum.
func assertEraDBContent(t *testing.T, directory string, first uint64, blocks []ledger.Block) {
	t.Helper()
	store, err := eradb.New(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for i, block := range blocks {
		body, bodyErr := store.GetRawBody(first + uint64(i))
		stored, receiptsErr := store.GetRawReceipts(first + uint64(i))
		receipts, decodeErr := ledger.DecodeReceipts(block.Receipts)
		if err := errors.Join(bodyErr, receiptsErr, decodeErr); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(body, block.Body) || !bytes.Equal(stored, types.EncodeBlockReceiptLists([]types.Receipts{receipts})[0]) {
			t.Fatalf("eradb returns other content for block %d", first+uint64(i))
		}
	}
}

func runForEachFormat(t *testing.T, test func(*testing.T, era.Format)) {
	for _, format := range []era.Format{era.FormatEra1, era.FormatEre} {
		t.Run(string(format), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

func TestMainnetEpochEqualsOriginal(t *testing.T) {
	t.Parallel()
	_, firstEpoch := eratest.ReadArchive(t, testfixture.GetPath(t, "era1", "mainnet-00000-5ec1ffb8.era1"))
	expectedSummary, expectedBlocks := eratest.ReadArchive(t, testfixture.GetPath(t, "era1", "mainnet-00001-a5364e9a.era1"))
	fetcher := rpctest.NewFetcher(append(firstEpoch, expectedBlocks...))
	runForEachFormat(t, func(t *testing.T, format era.Format) {
		path := runExport(t, fetcher, Options{First: era.EpochSize, Last: 2*era.EpochSize - 1, Format: format, OutputDirectory: t.TempDir()})[0]
		if expected := era.FormatFileName(format, "mainnet", expectedSummary); filepath.Base(path) != expected {
			t.Errorf("path = %s, expected the name %s", path, expected)
		}
		if summary, blocks := eratest.ReadArchive(t, path); !reflect.DeepEqual(summary, expectedSummary) || !reflect.DeepEqual(blocks, expectedBlocks) {
			t.Errorf("content differs; accumulator root = %s, expected %s", summary.Accumulator, expectedSummary.Accumulator)
		}
		assertEraDBContent(t, filepath.Dir(path), era.EpochSize, expectedBlocks)
	})
}

func TestGethReadsEveryFork(t *testing.T) {
	t.Parallel()
	blocks := rpctest.ReadTestChain(t, testgeth.StartNode(t))
	runForEachFormat(t, func(t *testing.T, format era.Format) {
		// import-history finds only files that are named after a public network.
		options := Options{Last: testgeth.BlockCount - 1, Format: format, OutputDirectory: t.TempDir(), NetworkName: "mainnet"}
		runExport(t, rpctest.NewFetcher(blocks), options)
		assertEraDBContent(t, options.OutputDirectory, 0, blocks)
		restored := testgeth.InitNode(t)
		restored.RunCommand(t, "import-history", "--era.format", string(format), options.OutputDirectory)
		restored.Start(t)
		if !reflect.DeepEqual(rpctest.ReadTestChain(t, restored), blocks) {
			t.Error("the restored node has other blocks")
		}
	})
}
