package index

import (
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A subtree of up to maxLeafLength entries is a leaf, which is hashed as a whole. It has the size of 7 hashes.
	maxLeafLength = 16
	// The first byte of a hash's input separates leaves from interior nodes, and both from the trees of commitment.
	leafDomain     = 3
	interiorDomain = 4
	// hashRecordSize is the memory of one element of Run.hashes.
	hashRecordSize = 80
)

// Run is the trie of a set of entries, in memory. Its shape depends only on that set. It is immutable.
type Run struct {
	// entries are sorted and distinct.
	entries []Entry
	// hashes has the subtrees down to BlockPrefixLength, so that a proof of that length hashes nothing.
	hashes map[Prefix]ledger.Hash
	// transactionCount is set by BuildBlockRun.
	transactionCount int
}

// NewRun returns the run of entries, which may repeat and be in any order.
func NewRun(entries []Entry) *Run {
	sorted := slices.Compact(slices.SortedFunc(slices.Values(entries), compareEntries))
	run := &Run{entries: slices.Clone(sorted), hashes: map[Prefix]ledger.Hash{}}
	hashSubtree(Prefix{}, run.entries, run.hashes)
	return run
}

// GetRoot returns the hash of the whole trie.
func (r *Run) GetRoot() ledger.Hash { return r.hashes[Prefix{}] }

// CountEntries returns the number of distinct entries.
func (r *Run) CountEntries() int { return len(r.entries) }

// CountTransactions returns the number of transactions in the block of a result of BuildBlockRun.
func (r *Run) CountTransactions() int { return r.transactionCount }

// GetSize returns the approximate bytes of the run's memory.
func (r *Run) GetSize() int { return len(r.entries)*EntrySize + len(r.hashes)*hashRecordSize }

// ReadSubtree implements TrieReader.
func (r *Run) ReadSubtree(prefix Prefix) (Subtree, error) {
	entries := selectEntries(r.entries, prefix)
	hash, isStored := r.hashes[prefix]
	if !isStored {
		hash = hashSubtree(prefix, entries, nil)
	}
	return Subtree{Hash: hash, EntryCount: len(entries)}, nil
}

// ReadEntries implements TrieReader. The result must not be modified.
func (r *Run) ReadEntries(prefix Prefix) ([]Entry, error) {
	return selectEntries(r.entries, prefix), nil
}

// selectEntries returns the subslice of sorted that starts with prefix.
func selectEntries(sorted []Entry, prefix Prefix) []Entry {
	start := sort.Search(len(sorted), func(index int) bool { return prefix.compareEntry(sorted[index]) >= 0 })
	end := sort.Search(len(sorted), func(index int) bool { return prefix.compareEntry(sorted[index]) > 0 })
	return sorted[start:end]
}

// hashSubtree returns the hash of the sorted and distinct entries that start with prefix. It adds the subtrees down
// to BlockPrefixLength to hashes, unless that is nil.
func hashSubtree(prefix Prefix, entries []Entry, hashes map[Prefix]ledger.Hash) (hash ledger.Hash) {
	if len(entries) <= maxLeafLength {
		buffer := [1 + maxLeafLength*EntrySize]byte{leafDomain}
		hash = sha256.Sum256(appendEntries(buffer[:1], entries))
	} else {
		left := selectEntries(entries, prefix.appendBit(0))
		hash = hashChildren([2]ledger.Hash{
			hashSubtree(prefix.appendBit(0), left, hashes),
			hashSubtree(prefix.appendBit(1), entries[len(left):], hashes),
		})
	}
	if hashes != nil && prefix.length <= BlockPrefixLength {
		hashes[prefix] = hash
	}
	return hash
}

func hashChildren(children [2]ledger.Hash) ledger.Hash {
	buffer := [1 + 2*sha256.Size]byte{interiorDomain}
	copy(buffer[1:], children[0][:])
	copy(buffer[1+sha256.Size:], children[1][:])
	return sha256.Sum256(buffer[:])
}

func appendEntries(data []byte, entries []Entry) []byte {
	for index := range entries {
		data = append(data, entries[index][:]...)
	}
	return data
}
