package statesync

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

var errOtherSize = errors.New("the shard is not of the node's current index")

// Neighborhood is the part of the ID space that a node knows completely.
type Neighborhood interface {
	GetPosition() uint64
	GetDepth() int
}

// Slice is the shards of the hash index that cover a node's neighborhood. It extends them from
// the hashes of the keeper's state, and keeps them in memory only. It is safe for concurrent use.
type Slice struct {
	keeper       *Keeper
	neighborhood Neighborhood
	maxSize      uint64

	// mutex serializes the replacements of index.
	mutex sync.Mutex
	index atomic.Pointer[commitment.Index]
}

// NewSlice returns a slice that covers a smaller prefix than the neighborhood's if its entries would exceed maxSize bytes.
func NewSlice(keeper *Keeper, neighborhood Neighborhood, maxSize int) *Slice {
	slice := &Slice{keeper: keeper, neighborhood: neighborhood, maxSize: uint64(maxSize)}
	slice.index.Store(commitment.NewIndex())
	return slice
}

// GetIndex returns the shards that the node has.
func (s *Slice) GetIndex() *commitment.Index {
	return s.index.Load()
}

// ProveAbsence returns the proof that no block of state has hash, or nil.
func (s *Slice) ProveAbsence(state *commitment.State, hash commitment.Hash) []byte {
	if state.Statement() != nil && s.index.Load().Size() != commitment.ComputeBaseSize(state.Version().Size) {
		s.UpdateStatus()
	}
	return state.ProveAbsence(s.index.Load(), hash)
}

// computePrefixBits returns the length of the prefix whose shards the node needs, if its neighborhood has depth.
func (s *Slice) computePrefixBits(depth int, blockCount uint64) int {
	bitCount := min(max(depth, 0), commitment.ShardBits)
	for bitCount < commitment.ShardBits && blockCount*commitment.IndexEntrySize>>bitCount > s.maxSize {
		bitCount++
	}
	return bitCount
}

// listShards returns the shards of that prefix, closest first.
func (s *Slice) listShards(depth int, blockCount uint64) []uint8 {
	shards := make([]uint8, commitment.ShardCount>>s.computePrefixBits(depth, blockCount))
	for distance := range shards {
		shards[distance] = uint8(s.neighborhood.GetPosition()>>(64-commitment.ShardBits)) ^ uint8(distance)
	}
	return shards
}

// UpdateStatus adapts the slice to the current state and neighborhood, and returns what it has and needs.
func (s *Slice) UpdateStatus() *wire.ShardStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, depth := s.keeper.GetState(), s.neighborhood.GetDepth()
	status := &wire.ShardStatus{Size: commitment.ComputeBaseSize(state.Version().Size)}
	// The adjacent prefix is kept, so that a depth that alternates causes no transfers.
	needed, kept := s.listShards(depth, status.Size), s.listShards(depth-1, status.Size)
	index := state.ExtendIndex(s.index.Load().RetainShards(kept))
	if state.FirstRecentNumber() == 0 && slices.ContainsFunc(needed, func(shard uint8) bool { return !index.HasShard(shard) }) {
		index = state.ExtendIndex(commitment.NewIndex().RetainShards(needed)) // The state has every hash.
	}
	s.index.Store(index)
	status.Held = slices.DeleteFunc(kept, func(shard uint8) bool { return !index.HasShard(shard) })
	if state.Statement() != nil {
		status.Missing = slices.DeleteFunc(needed, index.HasShard)
	}
	return status
}

// addShard verifies an untrusted shard of an index of size blocks, and adopts it.
func (s *Slice) addShard(size uint64, shard uint8, encoded []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, index := s.keeper.GetState(), s.index.Load()
	if state.Statement() == nil || size != index.Size() || size != commitment.ComputeBaseSize(state.Version().Size) {
		return errOtherSize
	}
	index, err := index.AddShard(shard, encoded, state.ShardRoots()[shard])
	if err == nil {
		s.index.Store(index)
	}
	return err
}
