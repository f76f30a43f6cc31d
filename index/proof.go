package index

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// ErrInvalidProof reports a bucket proof that is malformed or leads to another root.
var ErrInvalidProof = errors.New("invalid bucket proof")

// Subtree describes the entries of a run that start with one prefix.
type Subtree struct {
	Hash       ledger.Hash
	EntryCount int
}

// TrieReader is the part of a run that a proof needs: the subtrees on and beside the path of a prefix, and the entries
// at its end.
type TrieReader interface {
	ReadSubtree(Prefix) (Subtree, error)
	// ReadEntries returns the entries that start with the prefix, in order.
	ReadEntries(Prefix) ([]Entry, error)
}

// ProveBucket returns the proof of all entries that start with prefix. It is the depth of the subtree of prefix, or of
// the leaf above it; the sibling at each depth, from the root down; and the entries of that subtree.
func ProveBucket(trie TrieReader, prefix Prefix) ([]byte, error) {
	proof := []byte{0}
	var path Prefix
	for path.length < prefix.length {
		subtree, err := trie.ReadSubtree(path)
		if err != nil {
			return nil, err
		}
		if subtree.EntryCount <= maxLeafLength {
			break
		}
		bit := prefix.bits.getBit(path.length)
		sibling, err := trie.ReadSubtree(path.appendBit(1 - bit))
		if err != nil {
			return nil, err
		}
		proof = append(proof, sibling.Hash[:]...)
		path = path.appendBit(bit)
	}
	proof[0] = byte(path.length)
	entries, err := trie.ReadEntries(path)
	return appendEntries(slices.Grow(proof, len(entries)*EntrySize), entries), err
}

// CheckBucket verifies a result of ProveBucket against the root of a run, and returns all of the run's entries that
// start with prefix, in order. It accepts only one proof for a root and a prefix. Errors match ErrInvalidProof.
func CheckBucket(root ledger.Hash, prefix Prefix, proof []byte) ([]Entry, error) {
	siblings, entries, isValid := parseProof(proof)
	if !isValid || len(siblings) > prefix.length || len(siblings) < prefix.length && len(entries) > maxLeafLength {
		return nil, fmt.Errorf("%w: %d bytes are not a proof of prefix %v", ErrInvalidProof, len(proof), prefix)
	}
	path := NewPrefix(prefix.bits[:], len(siblings))
	for index, entry := range entries {
		if path.compareEntry(entry) != 0 || index > 0 && compareEntries(entries[index-1], entry) >= 0 {
			return nil, fmt.Errorf("%w: entry %d is out of order or lacks prefix %v", ErrInvalidProof, index, path)
		}
	}
	hash := hashSubtree(path, entries, nil)
	for depth, sibling := range slices.Backward(siblings) {
		children := [2]ledger.Hash{sibling, sibling}
		children[prefix.bits.getBit(depth)] = hash
		hash = hashChildren(children)
	}
	if hash != root {
		return nil, fmt.Errorf("%w: prefix %v leads to root %v, expected %v", ErrInvalidProof, prefix, hash, root)
	}
	return selectEntries(entries, prefix), nil
}

func parseProof(proof []byte) (siblings []ledger.Hash, entries []Entry, isValid bool) {
	input := cryptobyte.String(proof)
	var depth uint8
	var hashes []byte
	if !input.ReadUint8(&depth) || !input.ReadBytes(&hashes, int(depth)*len(ledger.Hash{})) ||
		len(input)%EntrySize != 0 {
		return nil, nil, false
	}
	entries = make([]Entry, len(input)/EntrySize)
	for index := range entries {
		entries[index] = Entry(input[index*EntrySize:])
	}
	return commitment.SplitHashes(hashes), entries, true
}
