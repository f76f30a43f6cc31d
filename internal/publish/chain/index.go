package chain

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// maxIndexLag blocks take about 50 ms to index, so a checkpoint can wait for them.
const maxIndexLag = 1 << 16

// ErrIndexBehind reports that Run has not yet indexed enough blocks.
var ErrIndexBehind = errors.New("the hash index is still being built")

// indexCache holds complete indexes of the final blocks, which share most of their memory.
type indexCache struct {
	mutex sync.Mutex
	// oldest ends before the recent tiles, and so before every checkpoint that can still be
	// signed. latest is the last result of BuildIndex.
	oldest, latest *commitment.Index
}

// findBase returns the largest index of at most size blocks.
func (c *indexCache) findBase(size uint64) *commitment.Index {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base := commitment.NewIndex()
	for _, cached := range []*commitment.Index{c.oldest, c.latest} {
		if cached != nil && cached.Size() <= size && cached.Size() > base.Size() {
			base = cached
		}
	}
	return base
}

// BuildIndex returns the complete base index of checkpoint, whose final blocks the follower must have.
func (f *Follower) BuildIndex(checkpoint *commitment.Checkpoint) (*commitment.Index, error) {
	size := commitment.ComputeBaseSize(checkpoint.Size)
	index := f.indexes.findBase(size)
	if size-index.Size() > maxIndexLag {
		return nil, fmt.Errorf("%w: it has %d of %d blocks", ErrIndexBehind, index.Size(), size)
	}
	index, err := index.Extend(size, f.GetTile)
	if err != nil {
		return nil, err
	}
	f.indexes.mutex.Lock()
	defer f.indexes.mutex.Unlock()
	f.indexes.latest = index
	return index, nil
}

// BuildStatement returns the unsigned statement of a checkpoint that BuildCheckpoint
// has built from snapshot, and the roots of its shards.
func (f *Follower) BuildStatement(snapshot *Snapshot, checkpoint *commitment.Checkpoint) (*commitment.IndexStatement, []commitment.Hash, error) {
	base, err := f.BuildIndex(checkpoint)
	if err != nil {
		return nil, nil, err
	}
	tipHashes, err := f.readHashRange(snapshot, base.Size(), checkpoint.BlockCount())
	if err != nil {
		return nil, nil, err
	}
	return commitment.NewIndexStatement(base, tipHashes), base.ListShardRoots(), nil
}

// maintainIndex indexes the blocks before the recent tiles until ctx ends, so that neither polls nor checkpoints wait for that.
func (f *Follower) maintainIndex(ctx context.Context) {
	readTile := func(tileIndex uint64) ([]commitment.Hash, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return f.GetTile(tileIndex)
	}
	for index := commitment.NewIndex(); ctx.Err() == nil; {
		changed, startTime := f.WatchChanges(), time.Now()
		if size := f.GetSnapshot().final.FirstRecentNumber(); size > index.Size() {
			if extended, err := index.Extend(size, readTile); err == nil {
				if size-index.Size() > maxIndexLag {
					f.logger.Info("built the hash index", "block_count", size, "duration", time.Since(startTime).Round(time.Millisecond))
				}
				index = extended
				f.indexes.replaceOldest(index)
			} else if ctx.Err() == nil {
				f.logger.Warn("building the hash index failed, retrying", "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(logInterval):
		}
	}
}

// replaceOldest also drops the latest index once per commitment.RecentTileCount tiles. Each
// of the two copies the pages that it changes, so they would otherwise come to share none.
func (c *indexCache) replaceOldest(index *commitment.Index) {
	const period = commitment.RecentTileCount * commitment.TileSize
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.oldest != nil && index.Size()/period != c.oldest.Size()/period {
		c.latest = nil
	}
	c.oldest = index
}
