package commitment

import (
	"math/bits"
	"slices"
)

// Tree is an immutable RFC 6962 tree over block hashes that retains every tile
// root, and the hashes of only the newest RecentTileCount full tiles and the
// partial tile. A derived Tree shares all full chunks with its origin. The zero
// value is the empty tree.
type Tree struct {
	size uint64
	// tiers[0] holds block hashes, tiers[1] tile roots, and so on.
	tiers [maxProofLength/TileHeight + 1]tier
	// rightEdge[level] is the root of the last size % 2^level leaves, if any.
	rightEdge []Hash
}

// ComputeFirstRecentTile returns the index of the oldest tile whose hashes a tree
// of size leaves retains.
func ComputeFirstRecentTile(size uint64) uint64 {
	return max(size/TileSize, RecentTileCount) - RecentTileCount
}

// Size returns the number of leaves.
func (t *Tree) Size() uint64 { return t.size }

// Root returns the root of the tree.
func (t *Tree) Root() Hash {
	if t.size == 0 {
		return ComputeRoot(nil)
	}
	return t.rightEdge[len(t.rightEdge)-1]
}

// FirstRecentNumber returns the number of the oldest retained block hash.
func (t *Tree) FirstRecentNumber() uint64 { return t.tiers[0].firstChunk * TileSize }

// Append returns the tree extended by block hashes.
func (t *Tree) Append(hashes []Hash) *Tree {
	next := *t
	next.size += uint64(len(hashes))
	next.appendToTier(0, hashes)
	next.tiers[0] = next.tiers[0].discardBefore(ComputeFirstRecentTile(next.size))
	return &next
}

// AppendTileRoots returns the tree of the full tiles of t followed by the tiles
// with the given roots. It retains no block hashes. Without roots, it returns t.
func (t *Tree) AppendTileRoots(roots []Hash) *Tree {
	if len(roots) == 0 {
		return t
	}
	next := *t
	tileCount := t.size/TileSize + uint64(len(roots))
	next.size = tileCount * TileSize
	next.tiers[0] = tier{firstChunk: tileCount}
	next.appendToTier(1, roots)
	return &next
}

// appendToTier modifies a tree that is not shared yet and has its new size.
func (t *Tree) appendToTier(index int, entries []Hash) {
	for ; len(entries) > 0; index++ {
		t.tiers[index], entries = t.tiers[index].appendEntries(entries, index == 0)
	}
	t.rightEdge = computeRightEdge(t.size, t.getNode)
}

// computeRightEdge combines the maximal complete subtrees of a tree of size
// leaves, smallest first. The last element of the result is the root.
func computeRightEdge(size uint64, getNode func(level int, index uint64) Hash) []Hash {
	edge := make([]Hash, bits.Len64(size)+1)
	edge[0] = ComputeRoot(nil)
	for level := range len(edge) - 1 {
		switch {
		case size>>level&1 == 0:
			edge[level+1] = edge[level]
		case level == bits.TrailingZeros64(size):
			edge[level+1] = getNode(level, size>>level-1)
		default:
			edge[level+1] = hashChildren(getNode(level, size>>level-1), edge[level])
		}
	}
	return edge
}

// ComputePrefixRoot returns the root of the first tileCount full tiles followed by
// partialTile. It reports false if the tree has fewer full tiles, or if
// partialTile has TileSize hashes or more.
func (t *Tree) ComputePrefixRoot(tileCount uint64, partialTile []Hash) (Hash, bool) {
	if tileCount > t.size/TileSize || len(partialTile) >= TileSize {
		return Hash{}, false
	}
	edge := computeRightEdge(tileCount*TileSize+uint64(len(partialTile)), func(level int, index uint64) Hash {
		if level >= TileHeight {
			return t.getNode(level, index)
		}
		return ComputeRoot(partialTile[index<<level%TileSize:][:1<<level])
	})
	return edge[len(edge)-1], true
}

// getNode returns the root of a complete subtree of 2^level retained leaves.
func (t *Tree) getNode(level int, index uint64) Hash {
	chunkLevel := level % TileHeight
	firstEntry := index << chunkLevel
	return t.tiers[level/TileHeight].getChunk(firstEntry/TileSize).getNode(chunkLevel, int(firstEntry%TileSize)>>chunkLevel)
}

func (t *Tree) hasHash(number uint64) bool { return number >= t.FirstRecentNumber() && number < t.size }

func (t *Tree) hasFullTile(index uint64) bool {
	return index >= t.tiers[0].firstChunk && index < t.size/TileSize
}

// GetHash returns a retained block hash.
func (t *Tree) GetHash(number uint64) (Hash, bool) {
	if !t.hasHash(number) {
		return Hash{}, false
	}
	return t.tiers[0].getChunk(number / TileSize).entries[number%TileSize], true
}

// GetTileHashes returns the hashes of a retained tile, full or partial.
func (t *Tree) GetTileHashes(index uint64) ([]Hash, bool) {
	if index > t.size/TileSize || !t.hasHash(index*TileSize) {
		return nil, false
	}
	tile := t.tiers[0].getChunk(index)
	return slices.Clone(tile.entries[:tile.count]), true
}

// GetTileRoot returns the root of any full tile.
func (t *Tree) GetTileRoot(index uint64) (Hash, bool) {
	if index >= t.size/TileSize {
		return Hash{}, false
	}
	return t.getNode(TileHeight, index), true
}

// findNumber searches the retained tiles, newest first.
func (t *Tree) findNumber(hash Hash) (uint64, bool) {
	for index, tile := range slices.Backward(t.tiers[0].chunks) {
		if offset, found := tile.findOffset(hash); found {
			return t.FirstRecentNumber() + uint64(index*TileSize+offset), true
		}
	}
	return 0, false
}

// completeProof returns prefix followed by the siblings, from firstLevel up, of
// the path from leaf number to the root.
func (t *Tree) completeProof(prefix []Hash, number uint64, firstLevel int) []Hash {
	height := bits.Len64(t.size - 1)
	proof := append(make([]Hash, 0, len(prefix)+height-firstLevel), prefix...)
	return t.appendSiblings(proof, number, firstLevel, height)
}

func (t *Tree) proveInTile(number uint64) []Hash {
	return t.appendSiblings(make([]Hash, 0, TileHeight), number, 0, TileHeight)
}

func (t *Tree) appendSiblings(proof []Hash, number uint64, firstLevel, endLevel int) []Hash {
	for level := firstLevel; level < endLevel; level++ {
		sibling := number>>level ^ 1
		if sibling < t.size>>level {
			proof = append(proof, t.getNode(level, sibling))
		} else if sibling<<level < t.size {
			proof = append(proof, t.rightEdge[level])
		}
	}
	return proof
}
