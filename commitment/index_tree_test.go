package commitment

import "testing"

// No two known hashes share a fingerprint, so this test builds the entries itself.
func TestCollidingAndAdjacentFingerprints(t *testing.T) {
	entries := make([]indexEntry, 2*maxPageLength)
	for number := range entries {
		entries[number] = newIndexEntry(Hash{1}, uint64(number))
	}
	tree, adjacent := emptyIndexTree.insertEntries(entries, 0), entries[0]
	adjacent[fingerprintSize-1] ^= 1
	if _, isAbsent := tree.proveAbsence(newIndexEntry(Hash{1}, MaxSize-1), nil); isAbsent {
		t.Error("a fingerprint of the tree is proven absent")
	}
	path, isAbsent := tree.proveAbsence(adjacent, nil)
	if !isAbsent || !path.excludesEntry(tree.root, adjacent) || path.excludesEntry(tree.root, entries[0]) {
		t.Errorf("the path of depth %d does not exclude exactly the adjacent fingerprint", len(path.siblings))
	}
	single := emptyIndexTree.insertEntries(entries[:1], 0)
	if path := (indexPath{bucket: entries[:1]}); path.excludesEntry(single.root, entries[1]) {
		t.Error("a bucket excludes a fingerprint that it has with another number")
	}
}
