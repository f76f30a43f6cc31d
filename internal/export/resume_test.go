package export

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/era"
	"github.com/nuvola-mesh/nuvola/internal/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestKeptArchiveIsVerifiedBeyondRange(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10})
	options := Options{Last: 9, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	paths := runExport(t, rpctest.NewFetcher(blocks), options)
	forked := rpctest.NewFetcher(slices.Concat(blocks[:5], eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10, ParentHash: ledger.Hash{1}})[5:]))
	options.Last = 4
	if _, err := Run(t.Context(), forked, options); err == nil || !strings.Contains(err.Error(), "another chain: block 9") {
		t.Errorf("error = %v, expected a mismatch of block 9", err)
	}
	forked.FinalCount = 5
	if _, err := Run(t.Context(), forked, options); !errors.Is(err, client.ErrNotYetAvailable) {
		t.Errorf("error = %v, expected %v", err, client.ErrNotYetAvailable)
	}
	assertDirectory(t, options.OutputDirectory, paths)
}

func TestArchivesShareOneNetworkName(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3}))
	options := Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	expected := filepath.Join(options.OutputDirectory, "mainnet"+strings.TrimPrefix(filepath.Base(runExport(t, fetcher, options)[0]), "nuvola"))
	for _, options.NetworkName = range []string{"mainnet", ""} {
		assertDirectory(t, options.OutputDirectory, runExport(t, fetcher, options))
		assertDirectory(t, options.OutputDirectory, []string{expected})
	}
	if err := os.WriteFile(filepath.Join(options.OutputDirectory, "other-00001-00000000.ere"), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), fetcher, options); err == nil || !strings.Contains(err.Error(), "mixed names") {
		t.Errorf("error = %v, expected a refusal of mixed names", err)
	}
}

func TestChecksumOfKeptArchiveIsComputedAgain(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3}))
	options := Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	runExport(t, fetcher, options)
	eratest.ModifyFile(t, filepath.Join(options.OutputDirectory, cacheFileName), func(data []byte) []byte {
		return regexp.MustCompile(`0x\w+`).ReplaceAll(data, []byte("0x00"))
	})
	assertDirectory(t, options.OutputDirectory, runExport(t, fetcher, options))
}
