package bridge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

const (
	// renewalInterval keeps the checkpoint of a static ledger fresh enough for
	// clients to resolve the latest block and to report a block as absent.
	renewalInterval = 15 * time.Second
	// pendingDelay is how long after commitment.PendingAge a bridge proposes a block
	// that lacks confirmations. It is the middle of the period in which signers accept
	// proposals with and without the block. On a regular chain the fifth descendant
	// arrives first, so a block causes one checkpoint, not two.
	pendingDelay = commitment.MaxSignerLag / 2
	// checkpointRetryDelay follows a failed collection or delivery.
	checkpointRetryDelay = 500 * time.Millisecond
	// gossipDelay lets a checkpoint that another bridge has just collected reach the nodes.
	gossipDelay = time.Second
	// takeoverAge is the age from which the mesh's checkpoint counts as abandoned by its bridge.
	takeoverAge = renewalInterval + 5*time.Second
)

// collectCheckpoints updates the tracker's state on every change of the source.
// It ends once a finite range is final, so that many backfilling bridges do not
// each make the mesh gossip a checkpoint for every new block.
func (b *bridge) collectCheckpoints(ctx context.Context) error {
	if err := b.checkRange(ctx); err != nil {
		return err
	}
	warnings := newWarningLimiter()
	for retryDelay := checkpointRetryDelay; ctx.Err() == nil && b.tracker.getState().Version().Size <= b.Last; {
		changed, delay := b.follower.WatchChanges(), renewalInterval
		if err := b.collectCheckpoint(ctx, changed); err != nil && ctx.Err() == nil {
			b.metrics.checkpointFailures.Inc()
			err, delay = errors.Join(err, b.adoptMeshState(ctx)), checkpointRetryDelay
			warnings.Do(func() {
				b.Logger.Warn("no new checkpoint, publishing only committed blocks",
					"committed_count", b.tracker.getState().Checkpoint().CommittedCount(), "error", err)
			})
		} else if state := b.tracker.getState(); err == nil {
			// Until a checkpoint lists the newest blocks, their hashes are proven absent.
			if state.Checkpoint().BlockCount() < b.follower.GetExtent().BlockCount {
				delay, retryDelay = retryDelay, min(2*retryDelay, renewalInterval)
			} else {
				retryDelay = checkpointRetryDelay
			}
			if state.Statement() == nil {
				warnings.Do(func() {
					b.Logger.Warn("the checkpoint has no index statement, so unknown hashes are unavailable: signers need an upgrade, or an index is still being built")
				})
			}
		}
		b.waitForNextCollection(ctx, changed, delay)
	}
	return ctx.Err()
}

// followMeshTiles keeps the state of a finite range within a tile of the mesh's, once no other stage advances it.
// Nodes accept a block without its in-tile proof only while its tile is recent.
func (b *bridge) followMeshTiles(ctx context.Context) error {
	warnings := newWarningLimiter()
	for b.Last != units.NoLastBlock && timing.Sleep(ctx, minCrawlInterval) {
		size := b.tracker.getState().Version().Size
		if size <= b.Last || size/commitment.TileSize >= b.neededTiles.getMeshSize()/commitment.TileSize {
			continue
		}
		if err := b.fetchMeshState(ctx); err != nil {
			warnings.Do(func() { b.Logger.Warn("reading the mesh's checkpoint failed, retrying", "error", err) })
		}
	}
	return nil
}

// waitForNextCollection is like waitForChange, but also returns if another bridge has
// superseded the state with fewer blocks. Equal ones do not count, or two bridges would loop.
func (b *bridge) waitForNextCollection(ctx context.Context, changed <-chan struct{}, timeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for timing.Sleep(ctx, checkpointRetryDelay) {
			if !b.isSuperseded.Swap(false) {
				continue
			}
			own := b.tracker.getState().Checkpoint()
			if other, err := b.mesh.FetchCheckpoint(ctx); err == nil && other.Version().IsNewerThan(own.Version()) && other.BlockCount() < own.BlockCount() {
				cancel()
			}
		}
	})
	waitForChange(ctx, changed, timeout)
	cancel()
	watcher.Wait()
}

func (b *bridge) collectCheckpoint(ctx context.Context, changed <-chan struct{}) error {
	signed, err := b.collector.CollectCheckpoint(ctx)
	if err != nil {
		return err
	}
	state, err := b.collector.BuildState(signed)
	if err != nil {
		return err
	}
	if signed.IsBehindSigners {
		waitForChange(ctx, changed, gossipDelay)
	}
	return b.advanceCollected(ctx, state, signed.IsBehindSigners)
}

// advanceCollected takes a newly signed state. A fallback to a lagging signer's chain is shorter than the bridge's own state.
func (b *bridge) advanceCollected(ctx context.Context, state *commitment.State, isBehindSigners bool) error {
	if own := b.tracker.getState().Checkpoint(); isBehindSigners || own != nil && state.Checkpoint().BlockCount() < own.BlockCount() {
		return b.advanceUnlessPrefix(ctx, state)
	}
	return b.advanceState(state)
}

// advanceUnlessPrefix takes the mesh's state in place of state if that is fresh and extends
// state. The later timestamp of state would otherwise retract signed blocks.
func (b *bridge) advanceUnlessPrefix(ctx context.Context, state *commitment.State) error {
	blockCount := state.Checkpoint().BlockCount()
	other, err := b.mesh.FetchCheckpoint(ctx)
	if err != nil || other.BlockCount() <= blockCount || state.Version().Time-other.Time >= takeoverAge.Milliseconds() {
		return b.advanceState(state)
	}
	if other.Version().IsNewerThan(b.tracker.getState().Version()) {
		if err := b.fetchMeshState(ctx); err != nil {
			return err
		}
	}
	current := b.tracker.getState()
	head, _ := state.GetSignedHash(blockCount - 1)
	if hash, found := current.GetSignedHash(blockCount - 1); found && hash != head || current.IsRetiredBy(state.GetPolicy()) {
		return b.advanceState(state)
	}
	return nil
}

// advanceState stores which tiles state makes the nodes skip, before any offer can carry it.
func (b *bridge) advanceState(state *commitment.State) error {
	err := b.neededTiles.observeState(state)
	if err == nil {
		b.tracker.advanceState(state)
	}
	return err
}

// adoptMeshState takes the nodes' state if the last crawl showed a newer one.
// The loader checks every record against it.
func (b *bridge) adoptMeshState(ctx context.Context) error {
	nodes, err := b.waitForNodes(ctx)
	version := b.tracker.getState().Version()
	isNewer := func(node crawl.Node) bool { return node.Status != nil && node.Status.Version.IsNewerThan(version) }
	if err != nil || !slices.ContainsFunc(nodes, isNewer) {
		return err
	}
	return b.fetchMeshState(ctx)
}

func (b *bridge) fetchMeshState(ctx context.Context) error {
	nodes, err := b.waitForNodes(ctx)
	if err != nil {
		return err
	}
	state, err := b.mesh.FetchState(ctx, nodes)
	if err != nil {
		return err
	}
	if err := errors.Join(b.signers.Merge(state.GetPolicy()), b.signers.GetPolicy().Verify(state.Checkpoint())); err != nil {
		return err
	}
	return b.advanceState(state)
}
