package chain

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// BuildCheckpoint returns the unsigned checkpoint of the largest part of extent
// that snapshot contains and the format can hold. timestamp is in Unix milliseconds.
func (f *Follower) BuildCheckpoint(snapshot *Snapshot, extent Extent, timestamp int64) (*commitment.Checkpoint, error) {
	extent = snapshot.Extent().Intersect(extent).applyFormatLimits()
	root, err := f.ComputeRoot(extent.FinalCount)
	if err != nil {
		return nil, err
	}
	hashes, err := f.readHashRange(snapshot, extent.FinalCount, extent.BlockCount)
	if err != nil {
		return nil, err
	}
	pendingCount := extent.CommittedCount - extent.FinalCount
	return &commitment.Checkpoint{
		Size: extent.FinalCount, Root: root, Time: timestamp,
		PendingCount: uint16(pendingCount), PendingRoot: commitment.ComputeRoot(hashes[:pendingCount]),
		Unconfirmed: append([]commitment.Hash(nil), hashes[pendingCount:]...),
	}, nil
}

// BuildState returns the state for any signed checkpoint of the followed chain. For
// a newer checkpoint than that of the previous call, it works incrementally. The
// error matches ErrUnknownBlock if checkpoint is ahead of the follower, and
// commitment.ErrMismatch if it commits to other hashes.
func (f *Follower) BuildState(policy commitment.Policy, checkpoint *commitment.Checkpoint) (*commitment.State, error) {
	f.mutex.Lock()
	snapshot, base := f.snapshot, f.lastState
	f.mutex.Unlock()
	if !checkpoint.Version().IsNewerThan(base.Version()) {
		base = new(commitment.State)
	}
	delta, err := f.buildDelta(snapshot, base.Version().Size, checkpoint)
	if err != nil {
		return nil, err
	}
	state, err := base.Apply(policy, delta)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastState = state
	return state, nil
}

func (f *Follower) buildDelta(snapshot *Snapshot, fromSize uint64, checkpoint *commitment.Checkpoint) (*commitment.Delta, error) {
	delta := &commitment.Delta{Checkpoint: checkpoint}
	firstRecentTile := commitment.ComputeFirstRecentTile(checkpoint.Size)
	for index := fromSize / commitment.TileSize; index < firstRecentTile; index++ {
		root, found := snapshot.final.GetTileRoot(index)
		if !found {
			return nil, fmt.Errorf("checkpoint of size %d: %w", checkpoint.Size, ErrUnknownBlock)
		}
		delta.TileRoots = append(delta.TileRoots, root)
	}
	var err error
	delta.Hashes, err = f.readHashRange(snapshot, max(fromSize, firstRecentTile*commitment.TileSize), checkpoint.CommittedCount())
	return delta, err
}
