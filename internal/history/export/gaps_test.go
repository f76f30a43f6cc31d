package export

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

// exportUntilFailure runs an export whose fetch of block failingNumber fails.
func exportUntilFailure(t *testing.T, fetcher *rpctest.Fetcher, options Options, failingNumber uint64) {
	t.Helper()
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if reference == content.ByNumber(failingNumber) {
			return client.ErrUnavailable
		}
		return nil
	}
	if _, err := Run(t.Context(), fetcher, options); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("error = %v, expected %v", err, client.ErrUnavailable)
	}
}

func TestFailedExportLeavesNoStaleChecksums(t *testing.T) {
	t.Parallel()
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 3}))
	options := Options{Last: 4, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	paths := runExport(t, fetcher, options)
	options.Last = era.EpochSize + 2
	exportUntilFailure(t, fetcher, options, 10)
	assertDirectory(t, options.OutputDirectory, paths)
	exportUntilFailure(t, fetcher, options, options.Last)
	if _, err := os.Stat(filepath.Join(options.OutputDirectory, checksumsFileName)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the checksums of a replaced archive remain: %v", err)
	}
}

func TestCorruptArchiveStaysUntilItIsReplaced(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10}))
	options := Options{Last: 9, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	path := runExport(t, fetcher, options)[0]
	eratest.ModifyFile(t, path, func(data []byte) []byte { return data[:100] })
	exportUntilFailure(t, fetcher, options, 5)
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
}

func TestUnreadableArchiveIsNotTreatedAsCorrupt(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10}))
	target := runExport(t, fetcher, Options{Last: 9, Format: era.FormatEre, OutputDirectory: t.TempDir()})[0]
	options := Options{Last: 4, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	// A link to an absent volume gives an I/O error to every user, unlike a file mode.
	path := filepath.Join(options.OutputDirectory, filepath.Base(target))
	if err := os.Symlink(target+".absent", path); err != nil {
		t.Skip(err)
	}
	if _, err := Run(t.Context(), fetcher, options); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error = %v, expected %v", err, fs.ErrNotExist)
	}
	if err := os.Rename(target, target+".absent"); err != nil {
		t.Fatal(err)
	}
	runExport(t, fetcher, options)
	assertDirectory(t, options.OutputDirectory, []string{path})
}

func TestPartialArchiveNeverPrecedesNextEpoch(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 3})
	for name, firstNumbers := range map[string][]uint64{"ascending": {0, era.EpochSize}, "descending": {era.EpochSize, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, paths := t.TempDir(), []string(nil)
			for _, first := range firstNumbers {
				paths = runExport(t, rpctest.NewFetcher(blocks), Options{First: first, Last: first + 2, Format: era.FormatEre, OutputDirectory: directory})
			}
			if summary, _ := eratest.ReadArchive(t, paths[0]); summary.LastNumber() != era.EpochSize-1 {
				t.Errorf("the first archive ends at block %d, expected %d", summary.LastNumber(), era.EpochSize-1)
			}
		})
	}
}

func TestMissingEpochsAreReported(t *testing.T) {
	var progress strings.Builder
	options := Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir(), Progress: &progress}
	if err := os.WriteFile(filepath.Join(options.OutputDirectory, "nuvola-00003-00000000.ere"), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	_, err := Run(t.Context(), rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3})), options)
	if err == nil || !strings.Contains(err.Error(), "nuvola-00003-00000000.ere") {
		t.Errorf("error = %v, expected one that names the empty archive", err)
	}
	if expected := "lacks blocks 8192-24575"; !strings.Contains(progress.String(), expected) {
		t.Errorf("progress = %q, expected %q", progress.String(), expected)
	}
}

func TestExportSucceedsBesideValidArchiveBeyondGap(t *testing.T) {
	t.Parallel()
	var progress strings.Builder
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 2*era.EpochSize + 1}))
	options := Options{First: 2 * era.EpochSize, Last: 2 * era.EpochSize, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	laterPaths := runExport(t, fetcher, options)
	options.First, options.Last, options.Progress = 0, 2, &progress
	assertDirectory(t, options.OutputDirectory, append(runExport(t, fetcher, options), laterPaths...))
	if expected := "lacks blocks 8192-16383"; !strings.Contains(progress.String(), expected) {
		t.Errorf("progress = %q, expected %q", progress.String(), expected)
	}
}

func TestUnavailableBlockListsAllGapsAndPublishesNoLaterEpoch(t *testing.T) {
	t.Parallel()
	const blockCount = era.EpochSize + 3
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: blockCount}))
	laterEpochStarted := make(chan struct{})
	fetcher.InterceptFetch = func(_ context.Context, kind content.Kind, reference content.Reference) error {
		if kind == content.KindBlock && reference == content.ByNumber(blockCount-1) {
			close(laterEpochStarted)
		}
		if kind == content.KindBlock && reference == content.ByNumber(7) {
			<-laterEpochStarted
			return client.ErrUnavailable
		}
		return nil
	}
	options := Options{Last: blockCount - 1, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	options.FindGaps = func(_ context.Context, remaining units.BlockRange) ([]units.BlockRange, error) {
		return []units.BlockRange{{First: remaining.First + 7, Last: 9}, {First: remaining.Last,
			Last: remaining.Last}}, nil
	}
	_, err := Run(t.Context(), fetcher, options)
	if !errors.Is(err, client.ErrUnavailable) || !strings.HasSuffix(err.Error(), "\ngaps: 7-9 8194-8194") {
		t.Errorf("error = %v, expected both gaps", err)
	}
	if paths, err := era.ListFiles(options.OutputDirectory); err != nil || len(paths) > 0 {
		t.Errorf("archives = %v, %v, expected none", paths, err)
	}
}

func TestConcurrentEpochsChainTheirTotalDifficulties(t *testing.T) {
	t.Parallel()
	const blockCount, mergeNumber = 2*era.EpochSize + 3, era.EpochSize + 5
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: blockCount, MergeNumber: mergeNumber})
	options := Options{Last: blockCount - 1, Format: era.FormatEra1, OutputDirectory: t.TempDir()}
	paths := runExport(t, rpctest.NewFetcher(blocks), options)
	assertDirectory(t, options.OutputDirectory, paths)
	for epoch, proofOfWorkCount := range []uint64{era.EpochSize, mergeNumber, mergeNumber} {
		summary, _ := eratest.ReadArchive(t, paths[epoch])
		if expected := proofOfWorkCount * eratest.Difficulty; summary.TotalDifficulty.Uint64() != expected {
			t.Errorf("epoch %d has the total difficulty %v, expected %d", epoch, summary.TotalDifficulty, expected)
		}
	}
}
