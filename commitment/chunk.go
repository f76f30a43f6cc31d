package commitment

import (
	"bytes"
	"slices"
)

// firstStoredLevel is the lowest level of interior nodes that a chunk stores.
// Recomputing the levels below it costs at most 11 hashes per chunk and proof,
// and reduces the interior nodes from 100% to 25% of the entries.
const firstStoredLevel = 3

// chunk is a subtree of TileHeight levels. It is immutable once shared.
type chunk struct {
	// tags holds the last byte of each entry, for searching. It is non-nil
	// exactly when the entries are block hashes rather than tree nodes.
	tags    *[TileSize]byte
	count   int
	entries [TileSize]Hash
	// nodes holds the complete interior nodes in binary heap order.
	nodes [2*TileSize>>firstStoredLevel - 1]Hash
}

func getHeapIndex(level, index int) int { return TileSize>>level - 1 + index }

// getNode returns a node whose entries are all present.
func (c *chunk) getNode(level, index int) Hash {
	switch {
	case level >= firstStoredLevel:
		return c.nodes[getHeapIndex(level, index)]
	case level > 0:
		return c.computeNode(level, index)
	case c.tags != nil:
		return hashLeaf(c.entries[index])
	}
	return c.entries[index]
}

func (c *chunk) computeNode(level, index int) Hash {
	return hashChildren(c.getNode(level-1, 2*index), c.getNode(level-1, 2*index+1))
}

// appendEntries returns a copy of c with entries added. They must fit.
func (c *chunk) appendEntries(entries []Hash, areBlockHashes bool) *chunk {
	next := *c
	next.count += copy(next.entries[c.count:], entries)
	if areBlockHashes {
		next.tags = new([TileSize]byte)
		for index := range next.count {
			next.tags[index] = getTag(next.entries[index])
		}
	}
	for level := firstStoredLevel; level <= TileHeight; level++ {
		for index := c.count >> level; index < next.count>>level; index++ {
			next.nodes[getHeapIndex(level, index)] = next.computeNode(level, index)
		}
	}
	return &next
}

func getTag(hash Hash) byte { return hash[len(hash)-1] }

// findOffset searches a chunk of block hashes.
func (c *chunk) findOffset(hash Hash) (int, bool) {
	for offset := 0; ; offset++ {
		distance := bytes.IndexByte(c.tags[offset:c.count], getTag(hash))
		if distance < 0 {
			return 0, false
		}
		offset += distance
		if c.entries[offset] == hash {
			return offset, true
		}
	}
}

// tier is a row of chunks. The roots of its full chunks are the entries of the
// next tier.
type tier struct {
	firstChunk uint64 // index of chunks[0]; earlier chunks were discarded
	chunks     []*chunk
}

var emptyChunk chunk

// appendEntries returns a tier that shares the full chunks of t, and the roots of
// the chunks that entries filled.
func (t tier) appendEntries(entries []Hash, areBlockHashes bool) (tier, []Hash) {
	var roots []Hash
	chunks := slices.Clone(t.chunks)
	for len(entries) > 0 {
		last := &emptyChunk
		if count := len(chunks); count > 0 && chunks[count-1].count < TileSize {
			last, chunks = chunks[count-1], chunks[:count-1]
		}
		addedCount := min(len(entries), TileSize-last.count)
		last = last.appendEntries(entries[:addedCount], areBlockHashes)
		chunks, entries = append(chunks, last), entries[addedCount:]
		if last.count == TileSize {
			roots = append(roots, last.getNode(TileHeight, 0))
		}
	}
	return tier{t.firstChunk, chunks}, roots
}

// discardBefore returns t without the chunks below index.
func (t tier) discardBefore(index uint64) tier {
	if index <= t.firstChunk {
		return t
	}
	return tier{index, slices.Clone(t.chunks[index-t.firstChunk:])}
}

func (t tier) getChunk(index uint64) *chunk { return t.chunks[index-t.firstChunk] }
