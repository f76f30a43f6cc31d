package commitment

import (
	"fmt"
	"slices"
	"sync"
)

// stateIndex is the part of a State that absence proofs need.
type stateIndex struct {
	// statement is that of the state's checkpoint, or nil.
	statement *IndexStatement
	// table is that of the latest statement, or nil. It outlasts checkpoints, because it changes once per tile.
	table *shardTable
	// getTipTree builds the tree on its first call.
	getTipTree func() *indexTree
}

var getEmptyShardTable = sync.OnceValue(func() *shardTable { return newShardTable(NewIndex().ListShardRoots()) })

func (s *State) getShardTable() *shardTable {
	if s.index.table == nil {
		return getEmptyShardTable()
	}
	return s.index.table
}

// Statement returns the verified statement of the checkpoint, or nil. The caller must not modify it.
func (s *State) Statement() *IndexStatement { return s.index.statement }

// ShardRoots returns the shard roots of the latest statement of s or its predecessors, or else those of the empty index.
func (s *State) ShardRoots() []Hash { return slices.Clone(s.getShardTable()[ShardCount:]) }

// BaseRoot returns the root above ShardRoots.
func (s *State) BaseRoot() Hash { return s.getShardTable().getRoot() }

// AttachStatement verifies an untrusted statement of the checkpoint, and returns the state
// with it. shardRoots is ignored if the statement has s.BaseRoot. Errors match ErrMismatch.
func (s *State) AttachStatement(statement *IndexStatement, shardRoots []Hash) (*State, error) {
	if s.checkpoint == nil {
		return nil, fmt.Errorf("index statement %w: the state has no checkpoint", ErrMismatch)
	}
	if err := s.policy.VerifyStatement(s.checkpoint, statement); err != nil {
		return nil, err
	}
	table := s.getShardTable()
	if table.getRoot() != statement.BaseRoot {
		table = newShardTable(shardRoots)
	}
	if table.getRoot() != statement.BaseRoot {
		return nil, fmt.Errorf("list of %d shard roots %w", len(shardRoots), ErrMismatch)
	}
	next := *s
	next.index = stateIndex{statement, table, sync.OnceValue(func() *indexTree {
		first := ComputeBaseSize(s.checkpoint.Size)
		return buildTipTree(first, collectHashes(first, s.checkpoint.BlockCount(), s.GetSignedHash))
	})}
	return &next, nil
}

// ProveAbsence returns the proof that Policy.CheckAbsence expects. It returns nil if a block has
// the fingerprint of hash, if the state has no statement, or if base lacks the current shard of hash.
func (s *State) ProveAbsence(base *Index, hash Hash) []byte {
	statement, target := s.index.statement, newIndexEntry(hash, 0)
	shard := base.shards[target[0]]
	if statement == nil || shard == nil || shard.root != s.index.table[ShardCount+int(target[0])] {
		return nil
	}
	basePath, isAbsent := shard.proveAbsence(target, s.index.table.listSiblings(target[0]))
	if !isAbsent || s.index.getTipTree().root != statement.TipRoot {
		return nil
	}
	tipPath, isAbsent := s.index.getTipTree().proveAbsence(target, nil)
	if !isAbsent {
		return nil
	}
	return tipPath.appendFields(basePath.appendFields(statement.Encode()))
}

// ExtendIndex returns the shards of base at the state's own base size. It omits all of them if
// the state lacks hashes for that, and those that contradict its statement.
func (s *State) ExtendIndex(base *Index) *Index {
	size := ComputeBaseSize(s.final.size)
	if base.size < s.FirstRecentNumber() || base.size > size {
		return &Index{size: size}
	}
	extended, _ := base.Extend(size, func(tileIndex uint64) ([]Hash, error) { // The state has each of these tiles.
		tile, _ := s.GetTile(tileIndex)
		return tile, nil
	})
	for shard, tree := range extended.shards {
		if tree != nil && s.index.statement != nil && tree.root != s.index.table[ShardCount+shard] {
			extended.shards[shard] = nil // It is that of a replaced state of retired signers.
		}
	}
	return extended
}
