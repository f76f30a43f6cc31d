package commitment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	// fingerprintSize makes a hash that collides with one of 21 million blocks cost 2^63
	// attempts. Such a hash has no absence proof, so it is unavailable and never wrong.
	fingerprintSize = 11
	// IndexEntrySize is a fingerprint and a block number below MaxSize.
	IndexEntrySize = fingerprintSize + 5
	maxIndexDepth  = 8 * fingerprintSize
	// A subtree of up to maxBucketLength entries is a bucket, which is hashed as a whole.
	// Half of that would double the hashing, and shorten a proof by 1%.
	maxBucketLength = 8
	// A subtree of up to maxPageLength entries stores no interior nodes, which
	// keeps those to a seventh of the entries' memory.
	maxPageLength = 128
	// bucketPrefix differs from the prefixes of RFC 6962 leaves and interior nodes.
	bucketPrefix = 2
)

// indexEntry is the first bytes of SHA-256 of a block hash, which also start the block's ID, and its number.
type indexEntry [IndexEntrySize]byte

func newIndexEntry(blockHash Hash, number uint64) (entry indexEntry) {
	digest := sha256.Sum256(blockHash[:])
	binary.BigEndian.PutUint64(entry[IndexEntrySize-8:], number)
	copy(entry[:fingerprintSize], digest[:])
	return entry
}

func (e indexEntry) getBit(depth int) int { return int(e[depth/8] >> (7 - depth%8) & 1) }

func (e indexEntry) getNumber() uint64 {
	return binary.BigEndian.Uint64(e[IndexEntrySize-8:]) % MaxSize
}

func (e indexEntry) hasSameFingerprint(other indexEntry) bool {
	return bytes.Equal(e[:fingerprintSize], other[:fingerprintSize])
}

func compareEntries(a, b indexEntry) int { return bytes.Compare(a[:], b[:]) }

func appendEntries(data []byte, entries ...indexEntry) []byte {
	for index := range entries {
		data = append(data, entries[index][:]...)
	}
	return data
}

// decodeEntries ignores an incomplete last entry.
func decodeEntries(data []byte) []indexEntry {
	entries := make([]indexEntry, len(data)/IndexEntrySize)
	for index := range entries {
		entries[index] = indexEntry(data[index*IndexEntrySize:])
	}
	return entries
}

// splitEntries divides sorted entries that share depth bits by their next bit.
func splitEntries(entries []indexEntry, depth int) [2][]indexEntry {
	middle := sort.Search(len(entries), func(index int) bool { return entries[index].getBit(depth) == 1 })
	return [2][]indexEntry{entries[:middle], entries[middle:]}
}

func isBucket(entries []indexEntry, depth int) bool {
	return len(entries) <= maxBucketLength || depth == maxIndexDepth
}

func hashBucket(entries []indexEntry) Hash {
	buffer := [1 + maxBucketLength*IndexEntrySize]byte{bucketPrefix}
	return sha256.Sum256(appendEntries(buffer[:1], entries...))
}

func hashEntries(entries []indexEntry, depth int) Hash {
	if isBucket(entries, depth) {
		return hashBucket(entries)
	}
	halves := splitEntries(entries, depth)
	return hashChildren(hashEntries(halves[0], depth+1), hashEntries(halves[1], depth+1))
}

// indexTree is an immutable binary Merkle trie over fingerprints. It has either
// two children or a page of sorted entries. Its shape depends only on its entries.
type indexTree struct {
	root     Hash
	children [2]*indexTree
	page     []indexEntry
}

var emptyIndexTree = &indexTree{root: hashBucket(nil)}

func (t *indexTree) isPage() bool { return t.children[0] == nil }

// insertEntries returns the subtree at depth with the sorted entries added. It does not retain them.
func (t *indexTree) insertEntries(added []indexEntry, depth int) *indexTree {
	if len(added) == 0 {
		return t
	}
	children := t.children
	if t.isPage() {
		if len(t.page) > 0 {
			added = slices.Concat(t.page, added)
			slices.SortFunc(added, compareEntries)
		}
		if len(added) <= maxPageLength || depth == maxIndexDepth {
			return &indexTree{root: hashEntries(added, depth), page: slices.Clone(added)}
		}
		children = [2]*indexTree{emptyIndexTree, emptyIndexTree}
	}
	for bit, half := range splitEntries(added, depth) {
		children[bit] = children[bit].insertEntries(half, depth+1)
	}
	return &indexTree{root: hashChildren(children[0].root, children[1].root), children: children}
}

// appendEntriesBelow appends the encoded entries with numbers below size, in order.
func (t *indexTree) appendEntriesBelow(data []byte, size uint64) []byte {
	if !t.isPage() {
		return t.children[1].appendEntriesBelow(t.children[0].appendEntriesBelow(data, size), size)
	}
	for _, entry := range t.page {
		if entry.getNumber() < size {
			data = appendEntries(data, entry)
		}
	}
	return data
}

// proveAbsence extends siblings, which lead from the root to t, to the bucket of
// target. It reports false if the tree has the fingerprint of target.
func (t *indexTree) proveAbsence(target indexEntry, siblings []Hash) (indexPath, bool) {
	for !t.isPage() {
		bit := target.getBit(len(siblings))
		siblings, t = append(siblings, t.children[1-bit].root), t.children[bit]
	}
	entries := t.page
	if slices.ContainsFunc(entries, target.hasSameFingerprint) {
		return indexPath{}, false
	}
	for depth := len(siblings); !isBucket(entries, depth); depth++ {
		halves, bit := splitEntries(entries, depth), target.getBit(depth)
		siblings, entries = append(siblings, hashEntries(halves[1-bit], depth+1)), halves[bit]
	}
	return indexPath{siblings, entries}, true
}
