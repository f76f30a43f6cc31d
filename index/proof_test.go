package index

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// generateEntries returns count distinct entries, of which every third has one fingerprint.
func generateEntries(count int) (entries []Entry) {
	random := rand.NewChaCha8([32]byte{byte(count)})
	for number := range uint64(count) {
		fingerprint := Fingerprint{0xa5}
		if number%3 != 0 {
			_, _ = random.Read(fingerprint[:])
		}
		entries = append(entries, NewEntry(fingerprint, Position{number, number % 7}))
	}
	return entries
}

func filterEntries(entries []Entry, prefix Prefix) []Entry {
	matching := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool {
		return NewPrefix(entry[:], prefix.length) != prefix
	})
	slices.SortFunc(matching, compareEntries)
	return matching
}

func proveBucket(t testing.TB, run *Run, prefix Prefix) []byte {
	proof, err := ProveBucket(run, prefix)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func TestEveryEntryIsProvenAtEverySize(t *testing.T) {
	for count := range 70 {
		entries := generateEntries(count)
		run := NewRun(entries)
		for _, target := range append(generateEntries(4), entries...) {
			for _, length := range []int{0, 1, BlockPrefixLength, 13, 8 * fingerprintSize, 85, 8 * EntrySize} {
				prefix := NewPrefix(target[:], length)
				actual, err := CheckBucket(run.GetRoot(), prefix, proveBucket(t, run, prefix))
				if expected := filterEntries(entries, prefix); err != nil || !slices.Equal(actual, expected) {
					t.Fatalf(
						"bucket %v of %d entries is %x with error %v, expected %x",
						prefix,
						count,
						actual,
						err,
						expected,
					)
				}
			}
		}
	}
}

func TestEveryChangeOfAProofIsRejected(t *testing.T) {
	for _, count := range []int{0, 1, maxLeafLength, maxLeafLength + 1, 100, 600} {
		run := NewRun(generateEntries(count))
		for _, first := range []byte{0, 0x5a, 0xa5, 0xff} {
			prefix := NewPrefix([]byte{first}, BlockPrefixLength)
			proof := proveBucket(t, run, prefix)
			changed := [][]byte{append(slices.Clone(proof), bytes.Repeat([]byte{first}, EntrySize)...)}
			for offset := range proof {
				flipped := slices.Clone(proof)
				flipped[offset] ^= 1 << (offset % 8)
				withoutEntry := slices.Delete(slices.Clone(proof), offset, min(offset+EntrySize, len(proof)))
				changed = append(changed, flipped, proof[:offset], withoutEntry)
			}
			for _, candidate := range changed {
				if _, err := CheckBucket(run.GetRoot(), prefix, candidate); !errors.Is(err, ErrInvalidProof) {
					t.Fatalf(
						"changed proof %x of bucket %v of %d entries gives error %v",
						candidate,
						prefix,
						count,
						err,
					)
				}
			}
		}
	}
}

func TestProofOfAnotherPrefixIsRejected(t *testing.T) {
	run := NewRun(generateEntries(6000))
	prefix := NewPrefix([]byte{0xa5}, BlockPrefixLength)
	others := []Prefix{NewPrefix([]byte{0xa5}, 7), NewPrefix([]byte{0xa5, 0x80}, 9), {}}
	for first := range 256 {
		others = append(others, NewPrefix([]byte{byte(first)}, BlockPrefixLength))
	}
	for _, other := range others {
		if _, err := CheckBucket(run.GetRoot(), prefix, proveBucket(t, run, other)); (err == nil) != (other == prefix) {
			t.Errorf("proof of %v for %v gives error %v", other, prefix, err)
		}
	}
}

func TestRootDependsOnlyOnTheSetOfEntries(t *testing.T) {
	entries := generateEntries(300)
	reordered := slices.Concat(entries, entries[:50])
	slices.Reverse(reordered)
	if NewRun(entries).GetRoot() != NewRun(reordered).GetRoot() {
		t.Error("the order or the repetition of entries changes the root")
	}
}

func TestEntryHoldsTheLargestPosition(t *testing.T) {
	expected := Position{BlockNumber: 1<<40 - 1, TransactionIndex: 1<<18 - 1}
	fingerprint := Fingerprint{1, 2, 3, 4, 5, 6}
	if entry := NewEntry(
		fingerprint,
		expected,
	); entry.GetPosition() != expected ||
		entry.GetFingerprint() != fingerprint {
		t.Errorf("entry is %x", entry)
	}
}

func FuzzCheckBucket(f *testing.F) {
	run := NewRun(generateEntries(200))
	for _, length := range []uint8{0, BlockPrefixLength, 90} {
		f.Add(byte(0xa5), length, proveBucket(f, run, NewPrefix([]byte{0xa5}, int(length))))
	}
	f.Fuzz(func(t *testing.T, first, length byte, proof []byte) {
		prefix := NewPrefix([]byte{first}, int(length)%(8*EntrySize+1))
		if _, err := CheckBucket(
			run.GetRoot(),
			prefix,
			proof,
		); err == nil &&
			!bytes.Equal(proof, proveBucket(t, run, prefix)) {
			t.Errorf("a second proof of %v verifies", prefix)
		}
	})
}
