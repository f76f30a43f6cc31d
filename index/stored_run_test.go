package index_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
)

const fixtureFirstNumber = 3 << 12

var (
	// busyFingerprint fills three pages, and frequentFingerprint is in every block.
	busyFingerprint     = index.Fingerprint{0xa5, 1, 2, 3, 4, 5}
	frequentFingerprint = index.Fingerprint{0x17, 1, 2, 3, 4, 5}
	// neighborFingerprint differs from busyFingerprint only in its last bit.
	neighborFingerprint = index.Fingerprint{0xa5, 1, 2, 3, 4, 4}
	fixtureSigners      = commitmenttest.NewSigners(1)
)

// generatePositions returns the sorted positions of each fingerprint of a run of 4,096 blocks.
var generatePositions = sync.OnceValue(func() map[index.Fingerprint][]index.Position {
	positions := map[index.Fingerprint][]index.Position{}
	add := func(fingerprint index.Fingerprint, offset, transactionIndex uint64) {
		position := index.Position{BlockNumber: fixtureFirstNumber + offset, TransactionIndex: transactionIndex}
		positions[fingerprint] = append(positions[fingerprint], position)
	}
	random := rand.NewChaCha8([32]byte{})
	for offset := range uint64(1 << 12) {
		add(frequentFingerprint, offset, 0)
		for transactionIndex := range uint64(8) {
			var fingerprint index.Fingerprint
			_, _ = random.Read(fingerprint[:])
			add(fingerprint, offset, 200*transactionIndex)
			add(busyFingerprint, offset, transactionIndex)
		}
	}
	add(neighborFingerprint, 77, 1)
	add(index.Fingerprint{}, 0, 0)
	add(index.Fingerprint{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, 4095, 1<<24-1)
	return positions
})

func buildFixtureRun(t testing.TB) indextest.StoredRun {
	var entries []index.Entry
	for fingerprint, positions := range generatePositions() {
		for _, position := range positions {
			entries = append(entries, index.NewEntry(fingerprint, position))
		}
	}
	root := commitment.RunRoot{Level: 12, FirstNumber: fixtureFirstNumber}
	return indextest.BuildRunOfEntries(t, fixtureSigners, root, entries)
}

func TestStoredRunHasAllPositionsOfEachFingerprint(t *testing.T) {
	run := buildFixtureRun(t)
	for pageIndex, page := range run.Pages {
		decoded, err := index.DecodePage(page.Encode())
		if err != nil || decoded.Verify() != nil {
			t.Fatalf("page %v does not decode or verify: %v", page.Prefix, err)
		}
		run.Pages[pageIndex] = decoded
	}
	absent := index.Fingerprint{0xa5, 1, 2, 3, 4, 6}
	fingerprints := []index.Fingerprint{busyFingerprint, frequentFingerprint, neighborFingerprint, absent}
	for fingerprint := range generatePositions() {
		if fingerprint[5]%64 == 0 || fingerprint[0] == 0xff && fingerprint[1] == 0xff {
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	for _, fingerprint := range fingerprints {
		expected := generatePositions()[fingerprint]
		var requestCount, byteCount int
		actual := indextest.ReadPositions(t, run.Root, fingerprint, func(request index.BucketRequest) []byte {
			proof := run.ProveBucket(t, request)
			requestCount++
			byteCount += len(proof)
			return proof
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("fingerprint %x has %d positions, expected %d", fingerprint, len(actual), len(expected))
		}
		if requestCount > 2+len(expected)/100 || byteCount > 2000*requestCount {
			t.Errorf("%d positions of %x took %d requests and %d bytes",
				len(expected), fingerprint, requestCount, byteCount)
		}
	}
}

func TestEmptyRunHasOnePage(t *testing.T) {
	run := indextest.BuildRunOfEntries(t, fixtureSigners, commitment.RunRoot{Level: 8}, nil)
	positions := indextest.ReadPositions(t, run.Root, busyFingerprint, func(request index.BucketRequest) []byte {
		return run.ProveBucket(t, request)
	})
	if len(run.Pages) != 1 || len(positions) != 0 {
		t.Fatalf("the run has %d pages and %d positions, expected 1 and 0", len(run.Pages), len(positions))
	}
}

func TestEveryChangeOfAStoredProofIsRejected(t *testing.T) {
	run := buildFixtureRun(t)
	for _, fingerprint := range []index.Fingerprint{busyFingerprint, frequentFingerprint, {0x40}} {
		request := index.NewBucketRequest(run.Root, fingerprint)
		proof := run.ProveBucket(t, request)
		for offset := range proof {
			changed := slices.Clone(proof)
			changed[offset] ^= 1 << (offset % 8)
			for _, invalid := range [][]byte{changed, proof[:offset]} {
				_, err := index.CheckStoredBucket(run.Root, request, invalid)
				if !errors.Is(err, index.ErrInvalidProof) {
					t.Fatalf("change at offset %d of the proof of %x: error is %v", offset, fingerprint, err)
				}
			}
		}
	}
}

// A proof has the root of the page, so only the boundaries in the root show that it is not the whole page.
func TestPageWithOmittedEntriesIsRejected(t *testing.T) {
	run := buildFixtureRun(t)
	for _, page := range run.Pages {
		headerSize := 5 + len(run.Root.Encode()) + len(page.Prefix.Encode())
		proof, err := page.ProveBucket(page.Prefix)
		if err != nil {
			t.Fatal(err)
		}
		pruned, err := index.DecodePage(append(page.Encode()[:headerSize], proof...))
		if err != nil {
			t.Fatal(err)
		}
		if err := pruned.Verify(); !errors.Is(err, index.ErrInvalidProof) {
			t.Errorf("pruned page %v: error is %v, expected ErrInvalidProof", page.Prefix, err)
		}
	}
	moved := *run.Pages[0]
	moved.Prefix = run.Pages[1].Prefix
	if err := moved.Verify(); !errors.Is(err, index.ErrInvalidProof) {
		t.Errorf("page with another prefix: error is %v, expected ErrInvalidProof", err)
	}
}

func TestHashStoredRunRejectsInvalidInput(t *testing.T) {
	first := index.NewEntry(frequentFingerprint, index.Position{})
	second := index.NewEntry(busyFingerprint, index.Position{})
	for name, data := range map[string][]byte{
		"unsorted":  slices.Concat(second[:], first[:]),
		"repeated":  slices.Concat(first[:], first[:]),
		"truncated": slices.Concat(first[:], second[1:]),
		"too short": first[:],
		"too long":  slices.Concat(first[:], second[:], []byte{0}),
	} {
		if _, err := index.HashStoredRun(bytes.NewReader(data), 2); err == nil {
			t.Errorf("%s input has a root", name)
		}
	}
}

func TestListStoredRunsReturnsTheLargestAlignedRuns(t *testing.T) {
	newRun := func(level uint8, first uint64) index.RunID { return index.RunID{Level: level, FirstNumber: first} }
	actual := index.ListStoredRuns(61_200, 2<<16+4096+600)
	expected := []index.RunID{
		newRun(8, 61_184), newRun(12, 61_440), newRun(16, 1<<16), newRun(12, 2<<16),
		newRun(8, 135_168), newRun(8, 135_424),
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("runs are %v, expected %v", actual, expected)
	}
	var roots []*commitment.RunRoot
	for _, run := range append(actual, newRun(12, 1<<16), newRun(8, 65_280)) {
		roots = append(roots, &commitment.RunRoot{Level: run.Level, FirstNumber: run.FirstNumber})
	}
	if selected := index.SelectRuns(roots, 65_300, 135_168); !slices.Equal(selected, roots[1:4]) {
		t.Fatalf("selected roots are %v, expected %v", selected, roots[1:4])
	}
}

func FuzzCheckStoredBucket(f *testing.F) {
	run := buildFixtureRun(f)
	request := index.NewBucketRequest(run.Root, neighborFingerprint)
	f.Add(run.ProveBucket(f, request))
	expected := generatePositions()[neighborFingerprint]
	f.Fuzz(func(t *testing.T, proof []byte) {
		bucket, err := index.CheckStoredBucket(run.Root, request, proof)
		isComplete := !slices.ContainsFunc(bucket.Remaining, func(remaining index.BucketRequest) bool {
			return remaining.CanContain(neighborFingerprint, 0, run.Root.GetLastNumber())
		})
		actual := index.SelectPositions(bucket.Entries, neighborFingerprint)
		if err == nil && isComplete && !slices.Equal(actual, expected) {
			t.Fatalf("positions are %v, expected %v", actual, expected)
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	entry := index.NewEntry(busyFingerprint, index.Position{BlockNumber: 7})
	run := indextest.BuildRunOfEntries(f, fixtureSigners, commitment.RunRoot{Level: 8}, []index.Entry{entry})
	f.Add(run.Pages[0].Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page, err := index.DecodePage(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(page.Encode(), encoded) {
			t.Fatalf("page %x encodes as %x", encoded, page.Encode())
		}
		_ = page.Verify()
		if _, err := page.ProveBucket(page.Prefix); err != nil {
			t.Fatal(err)
		}
	})
}
