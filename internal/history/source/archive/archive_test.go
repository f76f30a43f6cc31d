package archive

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func openSource(t *testing.T, directory string) *Source {
	t.Helper()
	opened, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	return opened
}

func assertErrorContains(t *testing.T, err error, substrings ...string) {
	t.Helper()
	for _, expected := range substrings {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestReadAcrossFilesAndFormats(t *testing.T) {
	t.Parallel()
	const blockCount = era.EpochSize + 10
	blocks, directory := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: blockCount, MergeNumber: era.EpochSize}), t.TempDir()
	eratest.WriteArchive(t, directory, era.FormatEra1, blocks[:era.EpochSize])
	lastPath := eratest.WriteArchive(t, directory, era.FormatEre, blocks[era.EpochSize:])
	opened := openSource(t, directory)
	if extent, err := opened.GetExtent(t.Context()); err != nil || extent != (source.Extent{BlockCount: blockCount, FinalCount: blockCount}) {
		t.Fatalf("GetExtent = %+v, %v", extent, err)
	}
	const first = blockCount - 20
	parent, hashes, err := opened.ReadHashes(t.Context(), first, 20)
	if err != nil || len(hashes) != 20 || parent != ledger.HashHeader(blocks[first-1].Header) {
		t.Fatalf("ReadHashes = %s, %d hashes, %v", parent, len(hashes), err)
	}
	for i, hash := range hashes {
		block, err := opened.ReadBlock(t.Context(), first+uint64(i))
		if err != nil || !reflect.DeepEqual(block, blocks[first+i]) || hash != ledger.HashHeader(block.Header) {
			t.Errorf("block %d differs, error = %v", first+i, err)
		}
	}
	_, _, err = opened.ReadHashes(t.Context(), first, 21)
	assertErrorContains(t, err, "block 8202 is missing", lastPath)
}

func TestDirectoryMayStartAboveGenesis(t *testing.T) {
	blocks, directory := eratest.GenerateBlocks(t, eratest.Chain{FirstNumber: era.EpochSize, BlockCount: 1}), t.TempDir()
	path := eratest.WriteArchive(t, directory, era.FormatEre, blocks)
	opened := openSource(t, directory)
	if block, err := opened.ReadBlock(t.Context(), era.EpochSize); err != nil || !reflect.DeepEqual(block, blocks[0]) {
		t.Errorf("block differs, error = %v", err)
	}
	_, err := opened.ReadBlock(t.Context(), 0)
	assertErrorContains(t, err, "starts at block 8192", path)
}

func TestOpenRejectsInconsistentFiles(t *testing.T) {
	t.Parallel()
	for expected, chains := range map[string][]eratest.Chain{
		"blocks 3-8191 are missing": {{BlockCount: 3}, {FirstNumber: era.EpochSize, BlockCount: 1}},
		"overlap in blocks 0-2":     {{BlockCount: 3}, {BlockCount: 5}},
		"broken parent link":        {{BlockCount: era.EpochSize}, {FirstNumber: era.EpochSize, BlockCount: 1}},
		"no .era1 or .ere files":    {},
	} {
		directory := t.TempDir()
		substrings := []string{expected, directory}
		for _, chain := range chains {
			substrings = append(substrings, eratest.WriteArchive(t, directory, era.FormatEre, eratest.GenerateBlocks(t, chain)))
		}
		_, err := Open(directory)
		assertErrorContains(t, err, substrings...)
	}
}

func TestOpenRejectsCorruptFile(t *testing.T) {
	const indexSize = 8 + 5*8
	for expected, modify := range map[string]func([]byte) []byte{
		"truncated":        func(data []byte) []byte { return data[:len(data)/2] },
		"accumulator root": func(data []byte) []byte { data[len(data)-indexSize-1]++; return data },
	} {
		path := eratest.WriteArchive(t, t.TempDir(), era.FormatEra1, eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3}))
		eratest.ModifyFile(t, path, modify)
		_, err := Open(filepath.Dir(path))
		assertErrorContains(t, err, expected, path)
	}
}

func TestDeletedFileIsReported(t *testing.T) {
	path := eratest.WriteArchive(t, t.TempDir(), era.FormatEra1, eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 1}))
	opened := openSource(t, filepath.Dir(path))
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	_, err := opened.ReadBlock(t.Context(), 0)
	assertErrorContains(t, err, path)
}

func TestCorruptionAfterOpenIsPermanent(t *testing.T) {
	const indexSize = 8 + 5*8
	path := eratest.WriteArchive(t, t.TempDir(), era.FormatEra1, eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3}))
	opened := openSource(t, filepath.Dir(path))
	opened.hashCache.Purge() // Like a file that Open does not verify.
	eratest.ModifyFile(t, path, func(data []byte) []byte { data[len(data)-indexSize-1]++; return data })
	if _, _, err := opened.ReadHashes(t.Context(), 0, 1); !errors.Is(err, source.ErrCorrupt) {
		t.Errorf("error is %v, expected source.ErrCorrupt", err)
	}
}
