package commitment

import (
	"fmt"
	"math/bits"
)

// PinnedTree verifies blocks against a root that the user supplies, and so trusts
// no signer. It holds the peaks of the pinned tree: its maximal complete subtrees.
// Every larger tree contains them, so a proof in any larger tree begins with the
// path to a peak.
type PinnedTree struct {
	size uint64
	// peaks[level] is valid if bit level of size is set.
	peaks [maxProofLength + 1]Hash
}

// NewPinnedTree derives the peaks of the trusted tree (size, root) from untrusted
// values: the hash of block size-1, and its inclusion proof in a final tree of
// proofTreeSize leaves. Errors match ErrNotCommitted if that tree is smaller than
// the pinned one, and ErrMismatch if the values do not lead to root.
func NewPinnedTree(size uint64, root, lastHash Hash, proofOfLastLeaf []Hash, proofTreeSize uint64) (*PinnedTree, error) {
	if size == 0 || size > MaxSize {
		return nil, fmt.Errorf("pinned tree size is %d, expected 1 to %d", size, MaxSize)
	}
	if proofTreeSize < size {
		return nil, wrapBlockError(size-1, ErrNotCommitted)
	}
	tree := &PinnedTree{size: size}
	if tree.derivePeaks(lastHash, proofOfLastLeaf, proofTreeSize) {
		edge := computeRightEdge(size, func(level int, _ uint64) Hash { return tree.peaks[level] })
		if edge[len(edge)-1] == root {
			return tree, nil
		}
	}
	return nil, fmt.Errorf("proof of block %d for pinned root %s: %w", size-1, root, ErrMismatch)
}

// derivePeaks reports false if proof is too short. The left siblings of the last
// leaf first complete the smallest peak, and the remaining ones are the others.
func (t *PinnedTree) derivePeaks(lastHash Hash, proof []Hash, proofTreeSize uint64) bool {
	last, smallestLevel := t.size-1, bits.TrailingZeros64(t.size)
	t.peaks[smallestLevel] = hashLeaf(lastHash)
	for level := range bits.Len64(last) {
		if sibling := last>>level ^ 1; sibling<<level >= proofTreeSize {
			continue
		}
		if len(proof) == 0 {
			return false
		}
		if level < smallestLevel {
			t.peaks[smallestLevel] = hashChildren(proof[0], t.peaks[smallestLevel])
		} else if last>>level&1 == 1 {
			t.peaks[level] = proof[0]
		}
		proof = proof[1:]
	}
	return true
}

// Size returns the number of pinned blocks.
func (t *PinnedTree) Size() uint64 { return t.size }

// CheckInclusion verifies that hash is block number of the pinned tree, given its
// proof in a final tree of at least the pinned size. Proof hashes above the peak
// are ignored. Errors match ErrNotCommitted or ErrMismatch.
func (t *PinnedTree) CheckInclusion(number uint64, hash Hash, proof []Hash) error {
	if number >= t.size {
		return wrapBlockError(number, ErrNotCommitted)
	}
	level := bits.Len64(number^t.size) - 1
	peakSize := uint64(1) << level
	return wrapBlockError(number, checkProof(proof[:min(level, len(proof))], peakSize, t.peaks[level], number%peakSize, hashLeaf(hash)))
}
