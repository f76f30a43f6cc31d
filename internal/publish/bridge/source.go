package bridge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

// meshDataTimeout is how long a finite range waits for a checkpoint or a tile that only the mesh can supply.
const meshDataTimeout = 45 * time.Second

// prunedTimeout is how long a bridge that follows its source asks for pruned blocks. Another server of the endpoint may have them.
const prunedTimeout = time.Minute

// followSource runs the follower and collects its checkpoints. That needs every
// hash from block 0 on, so a finite range of a pruned source uses the mesh's checkpoints.
func (b *bridge) followSource(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return b.follower.Run(groupContext) })
	group.Go(func() error { return b.collectCheckpoints(groupContext) })
	err := group.Wait()
	if !errors.Is(err, source.ErrPruned) {
		return err
	}
	if b.Last == units.NoLastBlock {
		return fmt.Errorf("following new blocks needs the hashes from block 0 on; use a source or --data-dir that has them, or a --range with a last block: %w", err)
	}
	b.Logger.Info("publishing under the mesh's checkpoint", "reason", err)
	return b.followMesh(ctx)
}

// followMesh ends once the range is final in the mesh and in the source.
func (b *bridge) followMesh(ctx context.Context) error {
	warnings, hasHadRange := newWarningLimiter(), b.Last < b.follower.GetExtent().BlockCount
	for progressTime := time.Now(); ctx.Err() == nil; timing.Sleep(ctx, checkpointRetryDelay) {
		previous := b.tracker.getState()
		extent, err := b.Source.GetExtent(ctx)
		if err == nil {
			// A full node that returns with an old disk reports no sync until it has found peers.
			if hasHadRange = hasHadRange || b.Last < extent.BlockCount; !hasHadRange && !extent.IsSyncing {
				return b.describeShortSource(extent.BlockCount)
			}
			b.prunedExtent.setValue(chain.Extent{FinalCount: extent.FinalCount, BlockCount: extent.BlockCount})
		}
		if err := errors.Join(err, b.adoptMeshState(ctx)); err != nil {
			warnings.Do(func() {
				b.Logger.Warn("reading the source's extent or the mesh's checkpoint failed, retrying", "error", err)
			})
		}
		switch state := b.tracker.getState(); {
		case min(state.Version().Size, extent.FinalCount) > b.Last:
			return nil
		case state != previous || state.Version().Size > b.Last || b.isBlocked():
			progressTime = time.Now()
		case time.Since(progressTime) > meshDataTimeout:
			return fmt.Errorf("range %v ends beyond the mesh's %d final blocks, and a new checkpoint needs the hashes from block 0 on; "+
				"run a bridge whose source or --data-dir has them: %w", b.getRange(), state.Version().Size, source.ErrPruned)
		}
	}
	return ctx.Err()
}

func (b *bridge) isBlocked() bool {
	state, _ := b.blockedState.getValue()
	return state != ""
}

// getSourceExtent returns the blocks that the bridge can read.
func (b *bridge) getSourceExtent() chain.Extent {
	if extent, isPruned := b.prunedExtent.getValue(); isPruned {
		return extent
	}
	return b.follower.GetExtent()
}

// checkRange waits for the first poll, and refuses a finite range that the source lacks once it is in sync.
func (b *bridge) checkRange(ctx context.Context) error {
	warnings := newWarningLimiter()
	isShort := func(snapshot *chain.Snapshot) bool {
		return b.Last != units.NoLastBlock && b.Last >= snapshot.Extent().BlockCount
	}
	snapshot, err := b.follower.WaitUntil(ctx, func(snapshot *chain.Snapshot) bool {
		if snapshot.IsSyncing() && isShort(snapshot) {
			warnings.Do(func() {
				b.Logger.Warn("the source is syncing, waiting for it to reach the range", "range", b.getRange())
			})
			return false
		}
		return !snapshot.PollTime().IsZero()
	})
	if err != nil {
		return err
	}
	blockCount := snapshot.Extent().BlockCount
	if isShort(snapshot) {
		return b.describeShortSource(blockCount)
	}
	if b.First >= blockCount {
		b.Logger.Warn("the range starts beyond the source, waiting for the source to reach it", "range", b.getRange(), "source_block_count", blockCount)
	}
	return nil
}

func (b *bridge) describeShortSource(blockCount uint64) error {
	return fmt.Errorf("range %v ends beyond the source, which has %d blocks", b.getRange(), blockCount)
}
