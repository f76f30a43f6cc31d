package commitment

import (
	"fmt"
	"slices"
)

// State is an immutable, verified snapshot of what every node keeps: a checkpoint,
// all tile roots, the hashes of the recent tiles and the pending hashes. The zero
// value is the empty state, and Apply derives all others.
type State struct {
	checkpoint *Checkpoint
	final      Tree
	pending    Tree
	// policy is the one under which checkpoint has verified.
	policy Policy
	index  stateIndex
}

// Rotations returns the chain that leads to the checkpoint's signers. The caller must not modify it.
func (s *State) Rotations() []*Rotation { return s.policy.Rotations }

// GetPolicy returns the policy under which the checkpoint has verified. It is zero for the empty state.
func (s *State) GetPolicy() Policy { return s.policy }

// FinalTree returns the tree of the final blocks.
func (s *State) FinalTree() *Tree { return &s.final }

// Checkpoint returns the verified checkpoint, or nil for the empty state. The
// caller must not modify it.
func (s *State) Checkpoint() *Checkpoint { return s.checkpoint }

// Version returns the checkpoint's version, which is zero for the empty state.
func (s *State) Version() Version { return s.checkpoint.Version() }

// FirstRecentNumber returns the number of the oldest block whose hash the state
// holds. It is a multiple of TileSize.
func (s *State) FirstRecentNumber() uint64 { return s.final.FirstRecentNumber() }

// GetHash returns the hash of a recent final block or a pending block.
func (s *State) GetHash(number uint64) (Hash, bool) {
	if number >= s.final.size {
		return s.pending.GetHash(number - s.final.size)
	}
	return s.final.GetHash(number)
}

// GetSignedHash is like GetHash, but also returns the hash of an unconfirmed block.
func (s *State) GetSignedHash(number uint64) (Hash, bool) {
	if hash, found := s.checkpoint.GetUnconfirmedHash(number); found {
		return hash, true
	}
	return s.GetHash(number)
}

// FindNumber is the inverse of GetSignedHash.
func (s *State) FindNumber(hash Hash) (uint64, bool) {
	if s.checkpoint.IsUnconfirmed(hash) {
		return s.checkpoint.CommittedCount() + uint64(slices.Index(s.checkpoint.Unconfirmed, hash)), true
	}
	if offset, found := s.pending.findNumber(hash); found {
		return s.final.size + offset, true
	}
	return s.final.findNumber(hash)
}

// GetTile returns the hashes of a recent full tile.
func (s *State) GetTile(index uint64) ([]Hash, bool) {
	if !s.final.hasFullTile(index) {
		return nil, false
	}
	return s.final.GetTileHashes(index)
}

// GetTileProof returns the in-tile proof of a block in a recent full tile.
func (s *State) GetTileProof(number uint64) ([]Hash, bool) {
	if !s.final.hasFullTile(number / TileSize) {
		return nil, false
	}
	return s.final.proveInTile(number), true
}

// ProveBlock returns the proof that Checkpoint.CheckInclusion expects. Below
// FirstRecentNumber it extends tileProof, which CheckBlock should have accepted.
// Otherwise it ignores tileProof.
func (s *State) ProveBlock(number uint64, tileProof []Hash) ([]Hash, error) {
	if err := s.checkProvable(number, tileProof); err != nil {
		return nil, wrapBlockError(number, err)
	}
	switch {
	case number >= s.checkpoint.CommittedCount():
		return nil, nil
	case number >= s.final.size:
		return s.pending.completeProof(nil, number-s.final.size, 0), nil
	case number >= s.FirstRecentNumber():
		return s.final.completeProof(nil, number, 0), nil
	}
	return s.final.completeProof(tileProof, number, TileHeight), nil
}

func (s *State) checkProvable(number uint64, tileProof []Hash) error {
	switch {
	case number >= s.checkpoint.BlockCount():
		return ErrNotCommitted
	case number >= s.FirstRecentNumber() || len(tileProof) == TileHeight:
		return nil
	case len(tileProof) == 0:
		return ErrProofRequired
	}
	return fmt.Errorf("in-tile proof of %d hashes, expected %d: %w", len(tileProof), TileHeight, ErrMismatch)
}

// ProveTile returns the proof that Checkpoint.CheckTile expects, for any full tile.
func (s *State) ProveTile(index uint64) ([]Hash, error) {
	if index >= s.final.size/TileSize {
		return nil, fmt.Errorf("tile %d: %w", index, ErrNotCommitted)
	}
	return s.final.completeProof(nil, index*TileSize, TileHeight), nil
}

// CheckBlock verifies that hash is block number. Below FirstRecentNumber it needs
// tileProof. A non-empty tileProof is verified whenever the block's tile is full,
// and is otherwise ignored and must not be stored. Errors match ErrNotCommitted,
// ErrProofRequired or ErrMismatch.
func (s *State) CheckBlock(number uint64, hash Hash, tileProof []Hash) error {
	if err := s.checkProvable(number, tileProof); err != nil {
		return wrapBlockError(number, err)
	}
	if root, isFull := s.final.GetTileRoot(number / TileSize); isFull && len(tileProof) > 0 {
		return wrapBlockError(number, checkProof(tileProof, TileSize, root, number%TileSize, hashLeaf(hash)))
	}
	if expected, found := s.GetSignedHash(number); !found || hash != expected {
		return wrapBlockError(number, ErrMismatch)
	}
	return nil
}

// CheckTile verifies that hashes is the full tile index. Errors match
// ErrNotCommitted or ErrMismatch.
func (s *State) CheckTile(index uint64, hashes []Hash) error {
	proof, err := s.ProveTile(index)
	if err != nil {
		return err
	}
	return s.checkpoint.CheckTile(index, hashes, proof)
}
