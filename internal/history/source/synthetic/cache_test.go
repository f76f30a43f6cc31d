package synthetic

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func newCacheConfig(t testing.TB, blockCount uint64) Config {
	return Config{Seed: 7, BlockCount: blockCount, BlockSize: 1000, HashCacheFile: filepath.Join(t.TempDir(), "cache", "links")}
}

func readCacheFile(t *testing.T, config Config) []byte {
	t.Helper()
	content, err := os.ReadFile(config.HashCacheFile)
	requireNoError(t, err)
	return content
}

func TestCacheMatchesMemoryAcrossBatches(t *testing.T) {
	config := newCacheConfig(t, linkBatchSize+10)
	cached := openSource(t, config)
	config.HashCacheFile = ""
	_, expected, err := openSource(t, config).ReadHashes(t.Context(), 0, int(config.BlockCount))
	requireNoError(t, err)
	_, actual, err := cached.ReadHashes(t.Context(), 0, int(config.BlockCount))
	requireNoError(t, err)
	if !slices.Equal(actual, expected) {
		t.Fatal("cached hashes differ from hashes computed in memory")
	}
	header, err := ledger.VerifyBlock(readFinalBlock(t, cached, linkBatchSize))
	requireNoError(t, err)
	if header.Hash() != expected[linkBatchSize] || header.ParentHash != expected[linkBatchSize-1] {
		t.Error("the first block of the second batch does not link to the first batch")
	}
}

func TestConcurrentOpensBuildOneFile(t *testing.T) {
	config := newCacheConfig(t, 2000)
	sources := make([]*Source, 6)
	var openers errgroup.Group
	for index := range sources {
		openers.Go(func() (err error) {
			sources[index], err = Open(config)
			return err
		})
	}
	requireNoError(t, openers.Wait())
	expected, err := os.Stat(config.HashCacheFile)
	requireNoError(t, err)
	for index, s := range sources {
		actual, err := s.chain.cacheFile.Stat()
		requireNoError(t, err)
		if !os.SameFile(actual, expected) {
			t.Errorf("source %d built its own file", index)
		}
		requireNoError(t, s.Close())
	}
}

func TestCopiedCacheIsUsedWithoutWriting(t *testing.T) {
	config := newCacheConfig(t, 20)
	expected := readFinalBlock(t, openSource(t, config), 19).Header
	content, directory := readCacheFile(t, config), t.TempDir()
	config.HashCacheFile, config.LiveBlockSize = filepath.Join(directory, "copy"), 5000
	requireNoError(t, os.WriteFile(config.HashCacheFile, content, 0o444))
	if !bytes.Equal(readFinalBlock(t, openSource(t, config), 19).Header, expected) {
		t.Error("the copied cache yields another header")
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("directory has %v, expected only the copy", entries)
	}
}

func TestDamagedCacheIsRebuilt(t *testing.T) {
	config := newCacheConfig(t, 2)
	requireNoError(t, openSource(t, config).Close())
	expected := readCacheFile(t, config)
	checkRebuild := func(damaged []byte) {
		requireNoError(t, os.WriteFile(config.HashCacheFile, damaged, 0o644))
		requireNoError(t, openSource(t, config).Close())
		if !bytes.Equal(readCacheFile(t, config), expected) {
			t.Fatalf("cache %x was not rebuilt", damaged)
		}
	}
	checkRebuild(nil)
	for offset := len(expected) - 1; offset >= len(cacheMagic); offset -= 7 {
		checkRebuild(expected[:offset])
		flipped := bytes.Clone(expected)
		flipped[offset] ^= 1
		checkRebuild(flipped)
	}
}

func TestOtherFilesAreNotOverwritten(t *testing.T) {
	config := newCacheConfig(t, 2)
	requireNoError(t, openSource(t, config).Close())
	config.Seed++
	for expected, content := range map[string][]byte{
		"file has seed 7":          readCacheFile(t, config),
		`file starts with "notes"`: []byte("notes"),
	} {
		requireNoError(t, os.WriteFile(config.HashCacheFile, content, 0o644))
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
		if !bytes.Equal(readCacheFile(t, config), content) {
			t.Errorf("Open modified the file after reporting %q", expected)
		}
	}
}

func TestCanceledBuildLeavesOnlyTheLockFile(t *testing.T) {
	config := newCacheConfig(t, MaxBlockCount)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := OpenContext(ctx, config); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("error is %v, expected context.DeadlineExceeded", err)
	}
	entries, err := os.ReadDir(filepath.Dir(config.HashCacheFile))
	requireNoError(t, err)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".lock" {
			t.Errorf("canceled build left %s", entry.Name())
		}
	}
}
