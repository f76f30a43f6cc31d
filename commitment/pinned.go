package commitment

import (
	"fmt"
	"iter"
	"math/bits"
)

// PinnedTree verifies blocks against a root that the user supplies, and so trusts
// no signer. It holds the peaks of the pinned tree: its maximal complete subtrees.
// Every larger tree contains them, so a proof in any larger tree begins with the
// path to a peak. The zero value is the empty tree.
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
	if tree.derivePeaks(lastHash, proofOfLastLeaf, proofTreeSize) && tree.Root() == root {
		return tree, nil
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

// Root returns the root of the pinned blocks.
func (t *PinnedTree) Root() Hash {
	edge := computeRightEdge(t.size, func(level int, _ uint64) Hash { return t.peaks[level] })
	return edge[len(edge)-1]
}

// listPeakLevels yields the level of each peak and the number of its first block, largest peak first.
func (t *PinnedTree) listPeakLevels() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for firstNumber := uint64(0); firstNumber < t.size; {
			level := bits.Len64(t.size-firstNumber) - 1
			if !yield(level, firstNumber) {
				return
			}
			firstNumber += 1 << level
		}
	}
}

// CanCheckProof reports whether block number is pinned, and a final tree of proofTreeSize leaves contains its peak.
func (t *PinnedTree) CanCheckProof(number, proofTreeSize uint64) bool {
	if number >= t.size {
		return false
	}
	level := bits.Len64(number^t.size) - 1
	return number>>level < proofTreeSize>>level
}

// CheckTile verifies that the full tile index agrees with the pinned tree, in as many blocks as that has.
// proof is the one that Checkpoint.CheckTile takes. Errors match ErrMismatch.
func (t *PinnedTree) CheckTile(index uint64, hashes, proof []Hash) error {
	isValid := len(hashes) == TileSize
	switch fullTileCount := t.size / TileSize; {
	case isValid && index < fullTileCount:
		isValid = t.CheckInclusion(index*TileSize, hashes[0], append(ProveInTile(hashes, 0), proof...)) == nil
	case isValid && index == fullTileCount:
		for level, firstNumber := range t.listPeakLevels() {
			if level < TileHeight && ComputeRoot(hashes[firstNumber%TileSize:][:1<<level]) != t.peaks[level] {
				isValid = false
			}
		}
	}
	if !isValid {
		return fmt.Errorf("tile %d with %d hashes and the pinned tree: %w", index, len(hashes), ErrMismatch)
	}
	return nil
}

// Pin returns the peaks of t.
func (t *Tree) Pin() PinnedTree {
	pinned := PinnedTree{size: t.size}
	for level, firstNumber := range pinned.listPeakLevels() {
		pinned.peaks[level] = t.getNode(level, firstNumber>>level)
	}
	return pinned
}

// Contradicts reports whether t has another subtree in place of a peak of pinned. It skips the
// peaks that end beyond t, and those inside a tile whose hashes t no longer retains.
func (t *Tree) Contradicts(pinned *PinnedTree) bool {
	for level, firstNumber := range pinned.listPeakLevels() {
		isKnown := firstNumber+1<<level <= t.size && (level >= TileHeight || t.hasHash(firstNumber))
		if isKnown && t.getNode(level, firstNumber>>level) != pinned.peaks[level] {
			return true
		}
	}
	return false
}
