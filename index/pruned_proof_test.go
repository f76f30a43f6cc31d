package index

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// reshapeTrie returns a node with the same hash, in which random subtrees are omitted or split into their halves.
func reshapeTrie(random *rand.Rand, node *trieNode, prefix Prefix) *trieNode {
	switch halves := node.splitHalves(prefix); {
	case random.IntN(60) == 0:
		return newOmitted(node.computeHash(prefix))
	case node.kind == kindPage:
		return newPage(reshapeTrie(random, node.children[0], prefix))
	case halves == nil || node.kind == kindEntries && random.IntN(2) == 0:
		return node
	default:
		left := reshapeTrie(random, halves[0], prefix.appendBit(0))
		return newBranch(0, left, reshapeTrie(random, halves[1], prefix.appendBit(1)))
	}
}

// Every proof of this test has the signed root. A holder can thus choose what to omit, which must hide no entry, and
// lead to no request for which an honest holder has no page or fails the check.
func TestReshapedProofHidesNoEntryAndFramesNoHolder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	busy := Fingerprint{0xa5}
	var entries []Entry
	for count := range uint64(30_000) {
		position := Position{count % 4096, count / 4096}
		other := ComputeFingerprint([]byte{byte(count), byte(count >> 8)})
		entries = append(entries, NewEntry(busy, position), NewEntry(other, position))
	}
	entries = NewRun(entries).entries
	sorted := appendEntries(nil, entries)
	root := &commitment.RunRoot{Level: 12, EntryCount: uint64(len(entries))}
	trie, err := BuildStoredTrie(bytes.NewReader(sorted), root.EntryCount)
	if err != nil {
		t.Fatal(err)
	}
	root.TrieRoot = trie.GetRoot()
	pages := map[Prefix]*Page{}
	for _, prefix := range trie.ListPages() {
		if pages[prefix], err = trie.ReadPage(bytes.NewReader(sorted), root, prefix); err != nil {
			t.Fatal(err)
		}
	}

	var acceptedCount, rejectedCount int
	readBucket := func(request BucketRequest) StoredBucket {
		page := pages[request.Page]
		if page == nil || !request.Prefix.startsWith(request.Page) {
			t.Fatalf("no page answers request %v", request)
		}
		honest := page.trie.extractBucket(Prefix{}, request.Prefix)
		bucket, err := CheckStoredBucket(root, request, honest.appendEncoding(nil, 0))
		if err != nil {
			t.Fatalf("honest proof for request %v: %v", request, err)
		}
		reshaped, err := CheckStoredBucket(root, request, reshapeTrie(random, honest, Prefix{}).appendEncoding(nil, 0))
		if errors.Is(err, ErrInvalidProof) {
			rejectedCount++
			return bucket
		}
		acceptedCount++
		return reshaped
	}
	for round := range 200 {
		fingerprint := entries[random.IntN(len(entries))].GetFingerprint()
		first := random.Uint64N(4096)
		last := first + random.Uint64N(200)
		isOutside := func(position Position) bool { return position.BlockNumber < first || position.BlockNumber > last }
		var found []Entry
		for pending := []BucketRequest{NewBucketRequest(root, fingerprint)}; len(pending) > 0; pending = pending[1:] {
			if pending[0].CanContain(fingerprint, first, last) {
				bucket := readBucket(pending[0])
				found = append(found, bucket.Entries...)
				pending = append(pending, bucket.Remaining...)
			}
		}
		slices.SortFunc(found, compareEntries)
		actual := slices.DeleteFunc(SelectPositions(found, fingerprint), isOutside)
		if expected := slices.DeleteFunc(SelectPositions(entries, fingerprint), isOutside); !slices.Equal(actual, expected) {
			t.Fatalf("round %d: %x has %d positions, expected %d", round, fingerprint, len(actual), len(expected))
		}
	}
	if t.Logf("%d proofs accepted, %d rejected", acceptedCount, rejectedCount); min(acceptedCount, rejectedCount) < 100 {
		t.Error("expected at least 100 of each")
	}
}
