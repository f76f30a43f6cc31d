package bridge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// The memory budgets bound the records that are loaded and not yet placed.
	// New blocks have their own, so that they never wait for backfill.
	backfillMemoryBudget = 192 << 20
	liveMemoryBudget     = 64 << 20
	// taskOverhead is charged for each record, which bounds the count of tiny ones.
	taskOverhead = 16 << 10
	// loaderCount hides the latency of a remote source and verifies on several cores.
	loaderCount = 16
	// A backfill window has windowBlocksPerNode blocks for each node, so that
	// each owner's share of it is about one batch.
	windowBlocksPerNode = 2
	maxWindowSize       = 1 << 16
	// maxCursorLag bounds the claims that accumulate above a blocked cursor.
	maxCursorLag = 3 * maxWindowSize
	// rescanInterval is when a feeder looks for revoked claims without a new checkpoint.
	rescanInterval = time.Second
)

// feeder loads the records of one priority and passes them to the scheduler.
type feeder struct {
	*bridge
	priority priority
	budget   int64
	memory   *semaphore.Weighted
	// startPosition is random, so that simultaneous bridges load different nodes.
	startPosition uint64
	// missingTimes has since when neither the source nor the mesh has had a tile, by index.
	missingTimes map[uint64]time.Time
	warnings     *rate.Sometimes
}

func (b *bridge) feedLive(ctx context.Context) error {
	return b.runFeeder(ctx, priorityLive, liveMemoryBudget, func(f *feeder) error {
		return f.feedSpan(ctx, b.tracker.getLiveStart(), math.MaxUint64)
	})
}

func (b *bridge) feedBackfill(ctx context.Context) error {
	ctx = source.MarkBackfill(ctx)
	return b.runFeeder(ctx, priorityBackfill, backfillMemoryBudget, func(f *feeder) error {
		liveStart := b.tracker.getLiveStart()
		for first := b.tracker.getCursor(); first < min(liveStart, b.tracker.getCursor()+maxCursorLag) && first <= b.Last; {
			nodes, err := b.waitForNodes(ctx)
			if err != nil {
				return err
			}
			windowSize := min(max(commitment.TileSize, uint64(len(nodes))*windowBlocksPerNode), maxWindowSize)
			end := min(first+windowSize, liveStart)
			if err := f.feedSpan(ctx, first, end); err != nil {
				return err
			}
			first = end
		}
		return nil
	})
}

// runFeeder calls feedBlocks after every change of the state.
func (b *bridge) runFeeder(ctx context.Context, level priority, budget int64, feedBlocks func(*feeder) error) error {
	f := &feeder{bridge: b, priority: level, budget: budget, memory: semaphore.NewWeighted(budget), startPosition: rand.Uint64()}
	f.missingTimes, f.warnings = map[uint64]time.Time{}, newWarningLimiter()
	for {
		_, changed, err := b.tracker.state.waitForValue(ctx)
		if err == nil {
			err = feedBlocks(f)
		}
		if err != nil {
			return err
		}
		waitForChange(ctx, changed, rescanInterval)
	}
}

// feedSpan submits the unclaimed records of blocks [first, end).
func (f *feeder) feedSpan(ctx context.Context, first, end uint64) error {
	// A state that came from the mesh can be ahead of the source.
	return f.feedClaims(ctx, f.tracker.claimSpan(first, min(end, f.getSourceExtent().BlockCount)))
}

// feedClaims submits records in content ID order, so that those of one owner are
// adjacent and share a connection.
func (f *feeder) feedClaims(ctx context.Context, claims []*claim) error {
	descriptors, err := f.describeClaims(ctx, claims)
	if err != nil {
		return err
	}
	slices.SortFunc(descriptors, func(a, b descriptor) int {
		return cmp.Compare(a.position-f.startPosition, b.position-f.startPosition)
	})
	loaders, ctx := errgroup.WithContext(ctx)
	loaders.SetLimit(loaderCount)
	for _, next := range descriptors {
		if ctx.Err() != nil {
			break
		}
		loaders.Go(func() error { return f.submitRecord(ctx, next) })
	}
	return loaders.Wait()
}

func (f *feeder) submitRecord(ctx context.Context, described descriptor) error {
	item, memorySize, err := f.loadItem(ctx, described)
	if errors.Is(err, ledger.ErrUpgradeRequired) {
		return f.postponeUnknownFork(described.claim, err)
	}
	if errors.Is(err, errSuperseded) {
		f.Logger.Debug("postponing a block", "number", described.number, "error", err)
		f.tracker.finishClaim(described.claim)
		return nil
	}
	if err != nil {
		return err
	}
	weight := min(int64(memorySize)+taskOverhead, f.budget)
	isForwarded := f.priority == priorityBackfill && f.Forwards
	if isForwarded {
		current, _ := f.membership.getValue()
		weight = max(weight, f.budget/int64(maxRecordsPerNode*max(len(current.nodes), network.SavedCopies)))
	}
	if err := f.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	submitted := &task{
		item: item, position: described.position, priority: f.priority, isRevoked: described.isRevoked.Load,
		isForwarded: isForwarded,
		onSaved:     func() { f.tracker.markSaved(described.claim) },
		onSent:      func() { f.tracker.markSent(described.claim) },
		onFinished: func() {
			f.tracker.finishClaim(described.claim)
			f.memory.Release(weight)
		},
	}
	select {
	case f.tasks <- submitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
