package export

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var _ Fetcher = (*client.Client)(nil)

func runExport(t *testing.T, fetcher Fetcher, options Options) []string {
	t.Helper()
	paths, err := Run(t.Context(), fetcher, options)
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

// countFetches returns counters by kind for the fetches from now on.
func countFetches(fetcher *rpctest.Fetcher) map[content.Kind]int {
	counts := map[content.Kind]int{}
	var mutex sync.Mutex
	fetcher.InterceptFetch = func(_ context.Context, kind content.Kind, _ content.Reference) error {
		mutex.Lock()
		defer mutex.Unlock()
		counts[kind]++
		return nil
	}
	return counts
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// assertDirectory requires exactly these archives and their checksums.
func assertDirectory(t *testing.T, directory string, expected []string) {
	t.Helper()
	if paths, err := era.ListFiles(directory); err != nil || !slices.Equal(paths, expected) {
		t.Fatalf("archives = %v, %v, expected %v", paths, err, expected)
	}
	var lines []string
	for _, path := range expected {
		lines = append(lines, fmt.Sprintf("0x%x", sha256.Sum256(readFile(t, path))))
	}
	if actual := string(readFile(t, filepath.Join(directory, checksumsFileName))); actual != strings.Join(lines, "\n") {
		t.Errorf("checksums = %q, expected %q", actual, lines)
	}
}

func TestResumeAfterFailure(t *testing.T) {
	t.Parallel()
	const blockCount = era.EpochSize + 10
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: blockCount, MergeNumber: blockCount})
	fetcher, options := rpctest.NewFetcher(blocks), Options{Last: blockCount - 1, Format: era.FormatEre, OutputDirectory: t.TempDir()}
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if reference == content.ByNumber(blockCount-2) {
			return client.ErrUnavailable
		}
		return nil
	}
	if _, err := Run(t.Context(), fetcher, options); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("error = %v", err)
	}
	if entries, _ := os.ReadDir(options.OutputDirectory); len(entries) != 2 {
		t.Fatalf("directory = %v, expected the lock file and one archive", entries)
	}
	counts := countFetches(fetcher)
	paths := runExport(t, fetcher, options)
	assertDirectory(t, options.OutputDirectory, paths)
	summary, exported := eratest.ReadArchive(t, paths[1])
	if counts[content.KindBlock] != 10 || summary.TotalDifficulty.Uint64() != blockCount*eratest.Difficulty || !reflect.DeepEqual(exported, blocks[era.EpochSize:]) {
		t.Errorf("fetch counts = %v, total difficulty = %d", counts, summary.TotalDifficulty)
	}
}

func TestTotalDifficultyOfLaterEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		format          era.Format
		mergeNumber     uint64
		hasEarlierEpoch bool
		expected        string
		maxHeaderCount  int
	}{
		"from headers":         {era.FormatEre, era.EpochSize + 1, false, "8193000", era.EpochSize + 2},
		"from an archive":      {era.FormatEre, era.EpochSize + 1, true, "8193000", 3},
		"era1 after the merge": {era.FormatEra1, 5, false, "5000", 8},
		"ere after the merge":  {era.FormatEre, 5, false, "<nil>", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 3, MergeNumber: test.mergeNumber}))
			options := Options{Last: era.EpochSize - 1, Format: test.format, OutputDirectory: t.TempDir()}
			if test.hasEarlierEpoch {
				runExport(t, fetcher, options)
			}
			var progress strings.Builder
			options.First, options.Last, options.Progress = era.EpochSize+1, era.EpochSize+2, &progress
			counts := countFetches(fetcher)
			summary, _ := eratest.ReadArchive(t, runExport(t, fetcher, options)[0])
			if summary.TotalDifficulty.String() != test.expected || counts[content.KindHeader] > test.maxHeaderCount {
				t.Errorf("total difficulty = %v after %d header fetches", summary.TotalDifficulty, counts[content.KindHeader])
			}
			if summary.FirstNumber != era.EpochSize || !strings.Contains(progress.String(), "starting at block 8192 instead of 8193") {
				t.Errorf("first number = %d, progress = %q", summary.FirstNumber, progress.String())
			}
		})
	}
}

func TestExistingArchives(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10}))
	short := Options{Last: 4, Format: era.FormatEra1, OutputDirectory: t.TempDir()}
	long := Options{Last: 9, Format: era.FormatEra1, OutputDirectory: short.OutputDirectory}
	shortPath := runExport(t, fetcher, short)[0]
	shortData := readFile(t, shortPath)

	paths := runExport(t, fetcher, long)
	assertDirectory(t, long.OutputDirectory, paths)
	original := readFile(t, paths[0])

	// A crash can leave the shorter archive and the staging directory behind.
	if err := errors.Join(os.WriteFile(shortPath, shortData, 0o644), os.MkdirAll(filepath.Join(long.OutputDirectory, stagingDirectoryName, "stale"), 0o755)); err != nil {
		t.Fatal(err)
	}
	runExport(t, fetcher, short)
	assertDirectory(t, long.OutputDirectory, paths)

	eratest.ModifyFile(t, paths[0], func(data []byte) []byte { return data[:100] })
	assertDirectory(t, long.OutputDirectory, runExport(t, fetcher, long))
	if !bytes.Equal(readFile(t, paths[0]+corruptSuffix), original[:100]) {
		t.Error("the corrupt archive was not preserved")
	}

	otherChain := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10, ParentHash: ledger.Hash{1}}))
	if _, err := Run(t.Context(), otherChain, long); err == nil || !strings.Contains(err.Error(), "another chain") {
		t.Errorf("error = %v", err)
	}
	if !bytes.Equal(readFile(t, paths[0]), original) {
		t.Error("the archive changed")
	}
}

func TestInvalidOptions(t *testing.T) {
	blocks, era1Directory := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10}), t.TempDir()
	eratest.WriteArchive(t, era1Directory, era.FormatEra1, blocks)
	locked, err := openOutputDirectory(t.TempDir(), era.FormatEre)
	if err != nil {
		t.Fatal(err)
	}
	defer locked.lock.Close()
	fetcher := rpctest.NewFetcher(blocks)
	fetcher.FinalCount = 5
	for expected, options := range map[string]Options{
		"only blocks below 5 are finalized": {Last: 5, Format: era.FormatEre, OutputDirectory: t.TempDir()},
		"invalid range 2-1":                 {First: 2, Last: 1},
		"output directory is not set":       {Format: era.FormatEre},
		`unknown archive format "era"`:      {Format: "era", OutputDirectory: t.TempDir()},
		"invalid network name":              {Format: era.FormatEre, OutputDirectory: t.TempDir(), NetworkName: "../a"},
		"mixed formats":                     {Format: era.FormatEre, OutputDirectory: era1Directory},
		"another export is writing":         {Format: era.FormatEre, OutputDirectory: locked.path},
	} {
		if _, err := Run(t.Context(), fetcher, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestRepliesThatAreNotFinalized(t *testing.T) {
	for lag, expected := range map[time.Duration]error{5 * time.Second: nil, time.Hour: client.ErrNotYetAvailable} {
		synctest.Test(t, func(t *testing.T) {
			fetcher, start := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3})), time.Now()
			fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
				fetcher.FinalCount = 3
				if time.Since(start) < lag {
					fetcher.FinalCount = 2
				}
				return nil
			}
			if _, err := Run(t.Context(), fetcher, Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir()}); !errors.Is(err, expected) {
				t.Errorf("holders lag by %v: error = %v, expected %v", lag, err, expected)
			}
		})
	}
}

func TestStaleCheckpointCannotShowThatBlockIsNotFinal(t *testing.T) {
	fetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3}))
	fetcher.FinalCount = 1
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if reference.IsLatest() {
			return client.ErrUnavailable
		}
		return nil
	}
	if _, err := Run(t.Context(), fetcher, Options{Last: 2, Format: era.FormatEre, OutputDirectory: t.TempDir()}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error = %v, expected %v", err, client.ErrUnavailable)
	}
	if _, err := Run(t.Context(), fetcher, Options{Format: era.FormatEre, OutputDirectory: t.TempDir()}); err != nil {
		t.Errorf("error = %v for the final block", err)
	}
}
