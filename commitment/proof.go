package commitment

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// maxProofLength is the height of a tree of MaxSize leaves.
const maxProofLength = 40

func hashLeaf(blockHash Hash) Hash { return Hash(tlog.RecordHash(blockHash[:])) }

func hashChildren(left, right Hash) Hash {
	return Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

// ComputeRoot returns the RFC 6962 root of any number of block hashes.
func ComputeRoot(hashes []Hash) Hash {
	switch len(hashes) {
	case 0:
		root, _ := tlog.TreeHash(0, nil) // The empty tree reads nothing and cannot fail.
		return Hash(root)
	case 1:
		return hashLeaf(hashes[0])
	}
	leftCount := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	return hashChildren(ComputeRoot(hashes[:leftCount]), ComputeRoot(hashes[leftCount:]))
}

// ComputeTileRoot returns the tree node above the block hashes of one tile.
func ComputeTileRoot(hashes []Hash) Hash { return ComputeRoot(hashes) }

// ProveInTile returns the TileHeight hashes that link tile[offset] to the root of
// a full tile, or nil if the tile is not full or offset is outside it. It hashes
// the whole tile: for many proofs of one tile, use NewTileProver.
func ProveInTile(tile []Hash, offset int) []Hash {
	prover, err := NewTileProver(tile)
	if err != nil || offset < 0 || offset >= TileSize {
		return nil
	}
	return prover.ProveBlock(uint64(offset))
}

// TileProver produces the in-tile proofs of one full tile. It is immutable.
type TileProver struct{ tree *Tree }

// NewTileProver hashes a full tile once.
func NewTileProver(tile []Hash) (*TileProver, error) {
	if len(tile) != TileSize {
		return nil, fmt.Errorf("tile has %d hashes, expected %d", len(tile), TileSize)
	}
	return &TileProver{new(Tree).Append(tile)}, nil
}

// ProveBlock returns the in-tile proof of the hash at offset number % TileSize.
func (p *TileProver) ProveBlock(number uint64) []Hash { return p.tree.proveInTile(number % TileSize) }

// checkProof verifies that node is entry index of a tree of size entries.
func checkProof(proof []Hash, size uint64, root Hash, index uint64, node Hash) error {
	if size > MaxSize || len(proof) > maxProofLength {
		return ErrMismatch
	}
	path := make(tlog.RecordProof, 0, maxProofLength)
	for _, sibling := range proof {
		path = append(path, tlog.Hash(sibling))
	}
	if tlog.CheckRecord(path, int64(size), tlog.Hash(root), int64(index), tlog.Hash(node)) != nil {
		return ErrMismatch
	}
	return nil
}

// wrapBlockError adds the block number to err, unless err is nil.
func wrapBlockError(number uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("block %d: %w", number, err)
}

// CheckInclusion verifies that the checkpoint commits to hash as block number: in
// the final tree below Size, in the pending tree from Size on, or with an empty proof
// in Unconfirmed. It does not verify signatures. Errors match ErrNotCommitted or ErrMismatch.
func (c *Checkpoint) CheckInclusion(number uint64, hash Hash, proof []Hash) error {
	err := ErrNotCommitted
	if number < c.Size {
		err = checkProof(proof, c.Size, c.Root, number, hashLeaf(hash))
	} else if number < c.CommittedCount() {
		err = checkProof(proof, uint64(c.PendingCount), c.PendingRoot, number-c.Size, hashLeaf(hash))
	} else if listed, found := c.GetUnconfirmedHash(number); found {
		err = checkProof(proof, 1, listed, 0, hash)
	}
	return wrapBlockError(number, err)
}

// CheckTile verifies that hashes is the full tile index of the final tree. Errors
// match ErrNotCommitted or ErrMismatch.
func (c *Checkpoint) CheckTile(index uint64, hashes, proof []Hash) error {
	if index >= c.Size/TileSize {
		return fmt.Errorf("tile %d: %w", index, ErrNotCommitted)
	}
	// The levels above the tiles form an RFC 6962 tree over the tile roots, in
	// which a partial tile is the last entry.
	entryCount := (c.Size + TileSize - 1) / TileSize
	if len(hashes) != TileSize || checkProof(proof, entryCount, c.Root, index, ComputeTileRoot(hashes)) != nil {
		return fmt.Errorf("tile %d with %d hashes: %w", index, len(hashes), ErrMismatch)
	}
	return nil
}
