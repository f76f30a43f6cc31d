package txindex

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The previous release wrote testdata/bbolt.db in commits of 4 blocks. Transaction i has deriveHash(i).
const legacyBlockCount, legacyBlockSize = 100, 30

func readLegacyFile(t testing.TB) []byte {
	data, err := os.ReadFile("testdata/bbolt.db")
	requireNoError(t, err)
	return data
}

// openLegacyData requires that each converted run has exactly the transactions of its blocks.
func openLegacyData(t *testing.T, data []byte) (State, error) {
	path := filepath.Join(t.TempDir(), "transactions.db")
	requireNoError(t, os.WriteFile(path, data, 0o600))
	index := openIndex(t, path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the converted file was not deleted: %v", err)
	}
	for _, r := range index.runs {
		var actual, expected []entry
		requireNoError(t, r.visitEntries(func(page []entry) { actual = append(actual, page...) }))
		for i := r.first * legacyBlockSize; i < min(r.end, legacyBlockCount+1)*legacyBlockSize; i++ {
			expected = append(expected, encodeEntry(deriveHash(i), i/legacyBlockSize))
		}
		slices.SortFunc(expected, func(a, b entry) int { return bytes.Compare(a[:], b[:]) })
		if !slices.Equal(actual, expected) {
			t.Fatalf("%s has wrong entries, expected %d", r.formatName(), len(expected))
		}
	}
	state, err := index.GetState()
	return state, errors.Join(err, index.conversionError)
}

func TestFileOfPreviousReleaseOpensWhole(t *testing.T) {
	if state, err := openLegacyData(t, readLegacyFile(t)); err != nil || state != (State{legacyBlockCount, legacyBlockCount * legacyBlockSize}) {
		t.Errorf("got %+v, %v", state, err)
	}
}

func TestFlippedKeyBitInLegacyFileKeepsOtherRuns(t *testing.T) {
	data := readLegacyFile(t)
	file, pairs := boltFile{bytes.NewReader(data)}, [][]byte{}
	file.visitBucket(file.readRootBucket(), func(_, bucket []byte) {
		file.visitBucket(bucket, func(key, value []byte) { pairs = append(pairs, slices.Concat(key, value)) })
	})
	for bit := range 8 * (legacyRunIDSize + entrySize) {
		pair := pairs[bit%(len(pairs)-1)] // The last one is the state.
		flipped := slices.Clone(pair)
		flipped[bit/8] ^= 1 << (bit % 8)
		if state, _ := openLegacyData(t, bytes.ReplaceAll(data, pair, flipped)); state.TransactionCount < legacyBlockCount*legacyBlockSize/2 {
			t.Errorf("bit %d: only %d transactions were kept", bit, state.TransactionCount)
		}
	}
}

func FuzzDamagedLegacyFile(f *testing.F) {
	data := readLegacyFile(f)
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { _, _ = openLegacyData(t, applyDamage(data, seed)) })
}

func FuzzParsePage(f *testing.F) {
	for page := range slices.Chunk(readLegacyFile(f)[:16*pageSize], pageSize) {
		f.Add(page)
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		if elements, _ := parsePage(page); len(elements) > len(page)/boltHeaderSize {
			t.Errorf("%d bytes gave %d elements", len(page), len(elements))
		}
	})
}
