package chain

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

// historyDuration is how far back WasCurrentSince can answer: the allowed lag,
// and as much again for timestamps in the past.
const historyDuration = 2 * commitment.MaxSignerLag

// Extent gives the lengths of three nested prefixes of a chain.
type Extent struct {
	// FinalCount is the number of final blocks.
	FinalCount uint64 `json:"final_count"`
	// CommittedCount also counts the pending blocks.
	CommittedCount uint64 `json:"committed_count"`
	// BlockCount also counts the unconfirmed blocks.
	BlockCount uint64 `json:"block_count"`
}

func classifyBlocks(extent source.Extent) Extent {
	unconfirmedCount := min(extent.BlockCount-extent.FinalCount, commitment.PendingConfirmations)
	return Extent{extent.FinalCount, extent.BlockCount - unconfirmedCount, extent.BlockCount}
}

// GetCheckpointExtent returns the blocks that checkpoint covers.
func GetCheckpointExtent(checkpoint *commitment.Checkpoint) Extent {
	committedCount := checkpoint.CommittedCount()
	return Extent{checkpoint.Size, committedCount, committedCount + uint64(len(checkpoint.Unconfirmed))}
}

// Intersect returns the largest extent that both e and other contain.
func (e Extent) Intersect(other Extent) Extent {
	blockCount := min(e.BlockCount, other.BlockCount)
	committedCount := min(e.CommittedCount, other.CommittedCount, blockCount)
	return Extent{min(e.FinalCount, other.FinalCount, committedCount), committedCount, blockCount}
}

// Contains reports whether no count of other exceeds that of e.
func (e Extent) Contains(other Extent) bool { return e.Intersect(other) == other }

// applyFormatLimits returns the largest part of e that a checkpoint can hold.
func (e Extent) applyFormatLimits() Extent {
	e.CommittedCount = min(e.CommittedCount, e.FinalCount+commitment.MaxPendingCount)
	e.BlockCount = min(e.BlockCount, e.CommittedCount+commitment.PendingConfirmations)
	return e
}

// observation records the start of the last poll that returned an extent.
type observation struct {
	extent Extent
	time   time.Time
	// isSyncing is source.Extent.IsSyncing.
	isSyncing bool
}

// Snapshot is the immutable result of one successful poll.
type Snapshot struct {
	final    *commitment.Tree
	nonFinal []commitment.Hash
	current  observation
	history  []observation
	headTime time.Time
}

// Extent returns the blocks whose hashes the snapshot has. It ends below the
// source's head only if more than commitment.MaxPendingCount blocks are pending.
func (s *Snapshot) Extent() Extent { return s.current.extent.applyFormatLimits() }

// PollTime returns when the poll started, or the zero time before the first poll.
func (s *Snapshot) PollTime() time.Time { return s.current.time }

// HeadTime returns the timestamp of the head block. It may be the Unix epoch if that block is final.
func (s *Snapshot) HeadTime() time.Time { return s.headTime }

// IsSyncing reports whether the source knew that it lacked newer blocks.
func (s *Snapshot) IsSyncing() bool { return s.current.isSyncing }

// WasCurrentSince reports whether a poll that started at or after since found no
// final or pending block beyond extent, in a source that was not syncing.
func (s *Snapshot) WasCurrentSince(extent Extent, since time.Time) bool {
	isCovered := func(o observation) bool {
		return !o.isSyncing && !o.time.Before(since) && extent.FinalCount >= o.extent.FinalCount && extent.CommittedCount >= o.extent.CommittedCount
	}
	return isCovered(s.current) || slices.ContainsFunc(s.history, isCovered)
}

// buildHistory returns the history of the snapshot that follows s.
func (s *Snapshot) buildHistory(next observation) []observation {
	if next.extent == s.current.extent && next.isSyncing == s.current.isSyncing {
		return s.history
	}
	return slices.DeleteFunc(append(slices.Clone(s.history), s.current), func(o observation) bool {
		return next.time.Sub(o.time) > historyDuration
	})
}

// getRecentHash returns a hash that is in memory.
func (s *Snapshot) getRecentHash(number uint64) (commitment.Hash, bool) {
	if number >= s.final.Size() && number < s.Extent().BlockCount {
		return s.nonFinal[number-s.final.Size()], true
	}
	return s.final.GetHash(number)
}

// getDescendants returns the non-final hashes of s that follow the last block of
// final, which extends s.final.
func (s *Snapshot) getDescendants(final *commitment.Tree) []commitment.Hash {
	if hash, _ := s.getRecentHash(final.Size() - 1); final.Size() > s.Extent().BlockCount || hash != getLastHash(final) {
		return nil
	}
	return s.nonFinal[final.Size()-s.final.Size():]
}

// getLastHash returns the zero hash for an empty tree.
func getLastHash(tree *commitment.Tree) commitment.Hash {
	hash, _ := tree.GetHash(tree.Size() - 1)
	return hash
}
