package export

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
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

func TestTargetOfSymbolicLinkIsNotDeletedAsDuplicate(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3}))
	options := Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	path := runExport(t, fetcher, options)[0]
	linkPath := filepath.Join(options.OutputDirectory, "mainnet"+strings.TrimPrefix(filepath.Base(path), "nuvola"))
	if err := os.Symlink(filepath.Base(path), linkPath); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), fetcher, options); err == nil || !strings.Contains(err.Error(), "remove the symbolic link") {
		t.Errorf("error = %v, expected a refusal of the link", err)
	}
	eratest.ReadArchive(t, path)
}

func TestArchivesOutsideRangeAreChecked(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 3}))
	otherChain := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 3, ParentHash: ledger.Hash{1}}))
	createOptions := func(directory string, epoch uint64) Options {
		return Options{First: epoch * era.EpochSize, Last: era.EpochSize - 1 + 3*epoch, Format: era.FormatEre, OutputDirectory: directory}
	}
	for name, test := range map[string]struct {
		existingEpoch uint64
		isTruncated   bool
		expected      string
	}{
		"earlier epoch of another chain": {0, false, "another chain"},
		"later epoch of another chain":   {1, false, "another chain"},
		"truncated":                      {0, true, checksumsFileName + " is not written"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			if test.isTruncated {
				eratest.ModifyFile(t, runExport(t, fetcher, createOptions(directory, test.existingEpoch))[0], func(data []byte) []byte { return data[:len(data)/2] })
			} else {
				runExport(t, otherChain, createOptions(directory, test.existingEpoch))
			}
			if _, err := Run(t.Context(), fetcher, createOptions(directory, 1-test.existingEpoch)); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("error = %v, expected %q", err, test.expected)
			}
			if checksums, _ := os.ReadFile(filepath.Join(directory, checksumsFileName)); strings.Contains(string(checksums), "\n") {
				t.Errorf("checksums = %q, expected no list of both archives", checksums)
			}
		})
	}
}

func TestCacheOfEarlierReleaseVouchesForNoArchive(t *testing.T) {
	options := Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	path := filepath.Join(options.OutputDirectory, "nuvola-00003-00000000.ere")
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	info, _ := os.Stat(path)
	cache := fmt.Appendf(nil, `{"%s 0 %d": "0x00"}`, info.Name(), info.ModTime().UnixNano())
	if err := os.WriteFile(filepath.Join(options.OutputDirectory, ".export.checksums-v1.json"), cache, 0o644); err != nil {
		t.Fatal(err)
	}
	_, err := Run(t.Context(), rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3})), options)
	if err == nil || !strings.Contains(err.Error(), info.Name()) {
		t.Errorf("error = %v, expected one that names the empty archive", err)
	}
}
