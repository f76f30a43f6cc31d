package commitment

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

const (
	// ShardBits leading bits of a block's ID select its shard. A shard is the
	// neighborhood of one node in a mesh of 50,000.
	ShardBits = 8
	// ShardCount is the number of shards of an Index.
	ShardCount = 1 << ShardBits
)

// Index is some or all shards of the base tree, which maps the hashes of the first
// Size blocks to their numbers. It is immutable, and shares memory with its origin.
type Index struct {
	size uint64
	// shards has nil for each shard that the index lacks.
	shards [ShardCount]*indexTree
}

// ComputeBaseSize returns the number of blocks in the base tree of a checkpoint with size final blocks.
func ComputeBaseSize(size uint64) uint64 { return size - size%TileSize }

// NewIndex returns the index of no blocks, with all shards.
func NewIndex() *Index {
	return &Index{shards: [ShardCount]*indexTree(slices.Repeat([]*indexTree{emptyIndexTree}, ShardCount))}
}

// Size returns the number of blocks in all shards together.
func (x *Index) Size() uint64 { return x.size }

// HasShard reports whether the index has the entries of shard.
func (x *Index) HasShard(shard uint8) bool { return x.shards[shard] != nil }

// RetainShards returns the index without any other shards than the given ones.
func (x *Index) RetainShards(shards []uint8) *Index {
	next := &Index{size: x.size}
	for _, shard := range shards {
		next.shards[shard] = x.shards[shard]
	}
	return next
}

// Extend returns the same shards for size blocks, which is a multiple of TileSize
// and at least x.Size. readTile supplies the trusted hashes of each added tile.
func (x *Index) Extend(size uint64, readTile func(tileIndex uint64) ([]Hash, error)) (*Index, error) {
	if size < x.size || size%TileSize != 0 {
		return nil, fmt.Errorf("index size is %d, expected a multiple of %d from %d on", size, TileSize, x.size)
	}
	var added [ShardCount][]indexEntry
	for first := x.size; first < size; first += TileSize {
		tile, err := readTile(first / TileSize)
		if err != nil {
			return nil, err
		}
		for offset, hash := range tile {
			if entry := newIndexEntry(hash, first+uint64(offset)); x.HasShard(entry[0]) {
				added[entry[0]] = append(added[entry[0]], entry)
			}
		}
	}
	next := &Index{size, x.shards}
	for shard := range added {
		slices.SortFunc(added[shard], compareEntries)
		next.shards[shard], added[shard] = x.shards[shard].insertEntries(added[shard], ShardBits), nil
	}
	return next, nil
}

// ListShardRoots returns the root of each shard. The index must have all of them.
func (x *Index) ListShardRoots() []Hash {
	roots := make([]Hash, ShardCount)
	for shard, tree := range x.shards {
		roots[shard] = tree.root
	}
	return roots
}

// EncodeShard returns the sorted entries that shard had at size blocks. The index must have the shard.
func (x *Index) EncodeShard(shard uint8, size uint64) []byte {
	return x.shards[shard].appendEntriesBelow(nil, size)
}

// WalkShard yields the first 64 bits of the ID, and the number, of each block
// that shard had at size blocks. It yields nothing if the index lacks the shard.
func (x *Index) WalkShard(shard uint8, size uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(position, number uint64) bool) {
		if !x.HasShard(shard) {
			return
		}
		for _, entry := range decodeEntries(x.EncodeShard(shard, size)) {
			if !yield(binary.BigEndian.Uint64(entry[:]), entry.getNumber()) {
				return
			}
		}
	}
}

// AddShard verifies an untrusted result of EncodeShard against root, which is the shard's
// at x.Size blocks, and returns the index with that shard. Errors match ErrMismatch.
func (x *Index) AddShard(shard uint8, encoded []byte, root Hash) (*Index, error) {
	if entries := decodeEntries(encoded); len(encoded)%IndexEntrySize == 0 && slices.IsSortedFunc(entries, compareEntries) {
		next := *x
		if next.shards[shard] = emptyIndexTree.insertEntries(entries, ShardBits); next.shards[shard].root == root {
			return &next, nil
		}
	}
	return nil, fmt.Errorf("shard %d of %d bytes: %w", shard, len(encoded), ErrMismatch)
}

// shardTable is the levels of a base tree down to its shard roots, in binary heap order from index 1.
type shardTable [2 * ShardCount]Hash

func newShardTable(shardRoots []Hash) *shardTable {
	table := new(shardTable)
	copy(table[ShardCount:], shardRoots)
	for index := ShardCount - 1; index > 0; index-- {
		table[index] = hashChildren(table[2*index], table[2*index+1])
	}
	return table
}

func (t *shardTable) getRoot() Hash { return t[1] }

// listSiblings returns the siblings of the path from the root to shard.
func (t *shardTable) listSiblings(shard uint8) []Hash {
	siblings := make([]Hash, ShardBits, maxProofLength)
	for depth := range siblings {
		siblings[depth] = t[(ShardCount+int(shard))>>(ShardBits-1-depth)^1]
	}
	return siblings
}

// buildTipTree returns the tree of hashes, of which the first is that of block firstNumber.
func buildTipTree(firstNumber uint64, hashes []Hash) *indexTree {
	entries := make([]indexEntry, len(hashes))
	for offset, hash := range hashes {
		entries[offset] = newIndexEntry(hash, firstNumber+uint64(offset))
	}
	slices.SortFunc(entries, compareEntries)
	return emptyIndexTree.insertEntries(entries, 0)
}
