package era_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// verifyData writes data to path and verifies it as an archive.
func verifyData(t testing.TB, path string, data []byte) (*era.Summary, error) {
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	defer os.Remove(path)
	var summary *era.Summary
	reader, err := era.Open(path)
	if err == nil {
		defer reader.Close()
		summary, err = reader.VerifyBlocks(t.Context())
	}
	if err != nil && !strings.Contains(err.Error(), path) {
		t.Fatalf("error does not name the file: %v", err)
	}
	return summary, err
}

func encodeArchive(t testing.TB, format era.Format, blocks []ledger.Block) (path string, data []byte) {
	path = eratest.WriteArchive(t, t.TempDir(), format, blocks)
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, data
}

func generateMergeBlocks(t testing.TB) []ledger.Block {
	return eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3, MergeNumber: 2})
}

func TestEveryTruncationAndByteChangeIsDetected(t *testing.T) {
	t.Parallel()
	for _, format := range formats {
		path, data := encodeArchive(t, format, generateMergeBlocks(t))
		expected, _ := eratest.ReadArchive(t, path)
		for offset := range data {
			if _, err := verifyData(t, path, data[:offset]); err == nil {
				t.Errorf("%s truncated to %d bytes is accepted", format, offset)
			}
			changed := slices.Clone(data)
			changed[offset] ^= 0x01
			// A changed Snappy copy offset can select equal bytes.
			if summary, err := verifyData(t, path, changed); err == nil && !reflect.DeepEqual(summary, expected) {
				t.Errorf("%s changed at offset %d gives other content", format, offset)
			}
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, format := range formats {
		path, data := encodeArchive(t, format, generateMergeBlocks(t))
		findWord := func(entryType byte) int { return bytes.LastIndex(data, []byte{entryType, 0, 32, 0, 0, 0, 0, 0}) + 8 }
		for expected, offset := range map[string]int{
			"not an " + string(format) + " file": 0,
			"above the limit":                    13, // The high byte of the first header's length.
			"block 2: total difficulty is":       findWord(0x06),
			"accumulator root is":                findWord(0x07),
			"truncated or corrupt":               len(data) - 1,
		} {
			changed := slices.Clone(data)
			changed[offset] ^= 0x80
			if _, err := verifyData(t, path, changed); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error = %v, expected %q", err, expected)
			}
		}
	}
}

func TestInvalidPiecesAreRejected(t *testing.T) {
	t.Parallel()
	blocks := generateMergeBlocks(t)
	for expected, block := range map[string]ledger.Block{
		"transactions root":    {Header: blocks[0].Header, Body: blocks[1].Body, Receipts: blocks[0].Receipts},
		"receipts root":        {Header: blocks[0].Header, Body: blocks[0].Body, Receipts: blocks[1].Receipts},
		"decompresses to more": {Header: blocks[0].Header, Body: make([]byte, ledger.MaxPieceSize+1), Receipts: blocks[0].Receipts},
	} {
		path, data := encodeArchive(t, era.FormatEra1, []ledger.Block{block})
		if _, err := verifyData(t, path, data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

// TestEreProfiles rebuilds the index of a one-block archive to add a proof and
// to remove the receipts.
func TestEreProfiles(t *testing.T) {
	path, data := encodeArchive(t, era.FormatEre, eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 1}))
	const indexSize = 8 + 6*8
	entries, index := data[:len(data)-indexSize], data[len(data)-indexSize:]
	emptyProof := []byte{0x0b, 0, 0, 0, 0, 0, 0, 0}
	buildWithProof := func(pieceCount int) []byte {
		fields := []int64{0}
		for column := range pieceCount {
			fields = append(fields, int64(binary.LittleEndian.Uint64(index[16+8*column:]))-8)
		}
		fields = append(fields, -8, int64(pieceCount+1), 1)
		encoded, err := binary.Append([]byte{0x67, 0x32, byte(8 * len(fields)), 0, 0, 0, 0, 0}, binary.LittleEndian, fields)
		if err != nil {
			t.Fatal(err)
		}
		return slices.Concat(entries, emptyProof, encoded)
	}
	if _, err := verifyData(t, path, buildWithProof(3)); err != nil {
		t.Errorf("default profile: %v", err)
	}
	if _, err := verifyData(t, path, buildWithProof(2)); err == nil || !strings.Contains(err.Error(), "no receipts") {
		t.Errorf("noreceipts profile: error = %v", err)
	}
}

func FuzzReader(f *testing.F) {
	for i, format := range formats {
		_, data := encodeArchive(f, format, generateMergeBlocks(f))
		f.Add(uint8(i), data)
	}
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, formatIndex uint8, data []byte) {
		summary, err := verifyData(t, filepath.Join(directory, "fuzz."+string(formats[formatIndex%2])), data)
		if err == nil && (len(summary.Hashes) == 0 || len(summary.Hashes) > era.EpochSize) {
			t.Fatalf("accepted an archive of %d blocks", len(summary.Hashes))
		}
	})
}
