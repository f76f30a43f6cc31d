package commitment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Delta carries a checkpoint and the hashes that advance a State to it. Both lists
// are suffixes, so the checkpoint determines their positions.
type Delta struct {
	// Checkpoint is the checkpoint of the resulting state.
	Checkpoint *Checkpoint
	// TileRoots are the roots of the tiles that immediately precede tile
	// ComputeFirstRecentTile(Checkpoint.Size).
	TileRoots []Hash
	// Hashes are the newest committed block hashes, final and then pending, in
	// ascending order. None precedes the first recent tile.
	Hashes []Hash
	// Rotations lead to the checkpoint's signers.
	Rotations []*Rotation
}

// BuildDelta returns everything that a state with fromSize final blocks needs to
// reach s, or nil if s is empty. BuildDelta(0) is the stored form of a state.
func (s *State) BuildDelta(fromSize uint64) *Delta {
	if s.checkpoint == nil {
		return nil
	}
	firstNumber := max(min(fromSize, s.final.size), s.FirstRecentNumber())
	return &Delta{
		Checkpoint: s.checkpoint,
		TileRoots:  collectHashes(fromSize/TileSize, s.FirstRecentNumber()/TileSize, s.final.GetTileRoot),
		Hashes:     collectHashes(firstNumber, s.checkpoint.CommittedCount(), s.GetHash),
		Rotations:  s.Rotations(),
	}
}

// BuildTipDelta returns the checkpoint and at most the newest hashCount committed
// hashes, or nil if s is empty. The receiver supplies the other hashes, and the rotations.
func (s *State) BuildTipDelta(hashCount int) *Delta {
	if s.checkpoint == nil {
		return nil
	}
	end := s.checkpoint.CommittedCount()
	count := min(uint64(max(hashCount, 0)), end-s.FirstRecentNumber())
	return &Delta{Checkpoint: s.checkpoint, Hashes: collectHashes(end-count, end, s.GetHash)}
}

// collectHashes returns the hashes in [first, end), all of which getHash has.
func collectHashes(first, end uint64, getHash func(uint64) (Hash, bool)) []Hash {
	hashes := make([]Hash, max(first, end)-first)
	for offset := range hashes {
		hashes[offset], _ = getHash(first + uint64(offset))
	}
	return hashes
}

// Apply verifies an untrusted delta and returns the resulting state. Only
// ErrMismatch proves that the delta is forged.
//
// The new final tree is built by extending the old one, so a matching root proves
// both the supplied hashes and consistency. One case rests on the signatures
// alone: if the old partial tile is no longer recent, only the root of its
// completion is known, and its hashes are discarded without comparison.
//
// A state of retired signers has no authority, so a complete delta replaces it even if it is larger or differs.
func (s *State) Apply(policy Policy, delta *Delta) (*State, error) {
	if delta == nil {
		return nil, ErrStale
	}
	if policy.Lease != nil && s.policy.GetLeaseVersion() > policy.GetLeaseVersion() {
		policy = s.policy
	}
	policy, err := policy.Extend(slices.Concat(s.Rotations(), delta.Rotations))
	if err != nil {
		return nil, err
	}
	isRetired := s.IsRetiredBy(policy)
	if s.checkpoint != nil && !isRetired && !delta.Checkpoint.Version().IsNewerThan(s.Version()) {
		return nil, ErrStale
	}
	if err := policy.Verify(delta.Checkpoint); err != nil {
		return nil, err
	}
	if delta.Checkpoint.Size >= s.final.size {
		if next, err := s.extendTrees(delta, policy); !isRetired || !isContradiction(err) {
			return next, err
		}
	}
	return new(State).extendTrees(delta, policy)
}

func isContradiction(err error) bool {
	return errors.Is(err, ErrMismatch) || errors.Is(err, ErrConflictingHistories)
}

// IsRetiredBy reports whether the state has a checkpoint that has no authority under policy: one of
// other signers, or one whose final blocks contradict the lease.
func (s *State) IsRetiredBy(policy Policy) bool {
	return s.checkpoint != nil && (!s.policy.HasSameSigners(policy) || s.contradictsLease(policy.Lease))
}

// Supersedes reports whether s has more authority than other. Both must derive from one network file.
func (s *State) Supersedes(other *State) bool {
	order := cmp.Or(cmp.Compare(s.policy.GetLeaseVersion(), other.policy.GetLeaseVersion()),
		cmp.Compare(s.policy.GetGeneration(), other.policy.GetGeneration()))
	switch {
	case order > 0 && other.IsRetiredBy(s.policy):
		return true
	case order < 0 && s.IsRetiredBy(other.policy):
		return false
	}
	return cmp.Or(s.Version().Compare(other.Version()), order) > 0
}

func (s *State) contradictsLease(lease *Lease) bool {
	return lease != nil && s.final.Contradicts(&lease.Tree)
}

func (s *State) extendTrees(delta *Delta, policy Policy) (*State, error) {
	checkpoint := delta.Checkpoint.Clone()
	base, err := s.applyTileRoots(delta)
	if err != nil {
		return nil, err
	}
	hashes, reusedCount, err := s.mergeHashes(base, delta)
	if err != nil {
		return nil, err
	}
	finalCount := checkpoint.Size - base.size
	next := &State{
		checkpoint,
		*base.Append(hashes[:finalCount]),
		*new(Tree).Append(hashes[finalCount:]),
		policy,
		stateIndex{table: s.index.table},
	}
	switch {
	case next.final.Root() == checkpoint.Root && (checkpoint.PendingCount == 0 || next.pending.Root() == checkpoint.PendingRoot):
		if next.contradictsLease(policy.Lease) {
			return nil, fmt.Errorf("%w: the checkpoint of size %d contradicts the root of lease %d",
				ErrConflictingHistories, checkpoint.Size, policy.Lease.Version)
		}
		return next, nil
	case reusedCount > 0:
		return nil, fmt.Errorf("%w: a reorganization may have replaced %d pending hashes", ErrIncomplete, reusedCount)
	}
	return nil, fmt.Errorf("delta from size %d to size %d: %w", s.final.size, checkpoint.Size, ErrMismatch)
}

// applyTileRoots extends the final tree up to the delta's first recent tile.
func (s *State) applyTileRoots(delta *Delta) (*Tree, error) {
	end, count := ComputeFirstRecentTile(delta.Checkpoint.Size), uint64(len(delta.TileRoots))
	if count > end {
		return nil, fmt.Errorf("%w: delta has %d tile roots, expected at most %d", ErrMalformed, count, end)
	}
	if knownCount := s.final.size / TileSize; end-count > knownCount {
		return nil, fmt.Errorf("%w: root of tile %d is missing", ErrIncomplete, knownCount)
	}
	roots, err := trimKnownHashes(delta.TileRoots, end-count, s.final.GetTileRoot)
	if err != nil {
		return nil, fmt.Errorf("tile root %w", err)
	}
	return s.final.AppendTileRoots(roots), nil
}

// mergeHashes returns the committed hashes that follow base. The first reusedCount
// of them are pending hashes of s, and the others come from the delta.
func (s *State) mergeHashes(base *Tree, delta *Delta) (hashes []Hash, reusedCount int, err error) {
	end, count := delta.Checkpoint.CommittedCount(), uint64(len(delta.Hashes))
	if limit := end - ComputeFirstRecentTile(delta.Checkpoint.Size)*TileSize; count > limit {
		return nil, 0, fmt.Errorf("%w: delta has %d hashes, expected at most %d", ErrMalformed, count, limit)
	}
	first := end - count
	if knownCount := max(base.size, s.checkpoint.CommittedCount()); first > knownCount {
		return nil, 0, fmt.Errorf("%w: hash of block %d is missing", ErrIncomplete, knownCount)
	}
	supplied, err := trimKnownHashes(delta.Hashes, first, base.GetHash)
	if err != nil {
		return nil, 0, fmt.Errorf("final block %w", err)
	}
	reused := collectHashes(base.size, first, s.GetHash)
	return append(reused, supplied...), len(reused), nil
}

// trimKnownHashes removes the leading hashes that getHash has, after comparing
// them. hashes[0] has the index first.
func trimKnownHashes(hashes []Hash, first uint64, getHash func(uint64) (Hash, bool)) ([]Hash, error) {
	for offset, hash := range hashes {
		known, found := getHash(first + uint64(offset))
		if !found {
			return hashes[offset:], nil
		}
		if hash != known {
			return nil, fmt.Errorf("%d: %w", first+uint64(offset), ErrMismatch)
		}
	}
	return nil, nil
}
