package chain

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/source"
)

const (
	// maxBatchSize amortizes a source call and a write over 256 kB of hashes.
	maxBatchSize = 8192
	// commitInterval bounds the work that a crash loses during a long catch-up.
	commitInterval = 5 * time.Second
	// headCheckInterval is how often the head hash is compared while the extent is
	// unchanged, which detects a reorganization to a chain of equal length.
	headCheckInterval = time.Second
)

// poller reads the source and extends the store. It is not safe for concurrent use.
type poller struct {
	source source.Source
	logger *slog.Logger
	store  *store
	now    func() time.Time
	// readHash is Follower.readHash.
	readHash func(*Snapshot, uint64) (commitment.Hash, error)
	// final is ahead of the last snapshot during a poll and after a failed one.
	final         *commitment.Tree
	batchSize     uint64
	headCheckTime time.Time
	pendingAge    time.Duration
	blockTimes    *lru.Cache[commitment.Hash, time.Time]
}

func wrapSourceError(err error) error { return fmt.Errorf("%w: %w", ErrSourceUnavailable, err) }

// readSnapshot returns the successor of previous. Its final hashes are durable.
func (p *poller) readSnapshot(ctx context.Context, previous *Snapshot) (*Snapshot, error) {
	startTime := p.now()
	extent, err := p.readExtent(ctx)
	if err != nil {
		return nil, err
	}
	next := &Snapshot{final: previous.final, nonFinal: previous.nonFinal, current: observation{classifyBlocks(extent), startTime, extent.IsSyncing}}
	isResized := extent.FinalCount != previous.current.extent.FinalCount || extent.BlockCount != previous.current.extent.BlockCount
	if isResized || startTime.Sub(p.headCheckTime).Abs() >= headCheckInterval {
		if err := p.updateHashes(ctx, previous, next); err != nil {
			return nil, err
		}
		p.headCheckTime = startTime
	}
	if err := p.confirmByAge(ctx, next); err != nil {
		p.headCheckTime = time.Time{} // The hashes of next are discarded.
		return nil, err
	}
	next.history = previous.buildHistory(next.current)
	return next, nil
}

// updateHashes reads the hashes of the extent of next.
func (p *poller) updateHashes(ctx context.Context, previous, next *Snapshot) (err error) {
	if err := p.extendFinal(ctx, next.Extent().FinalCount); err != nil {
		return err
	}
	next.final = p.final
	next.nonFinal, err = p.readNonFinal(ctx, previous.getDescendants(p.final), next.Extent().BlockCount)
	if err != nil || next.final == previous.final {
		return err
	}
	return p.store.commitTree(next.final)
}

// confirmByAge makes the unconfirmed blocks of next pending that have reached
// pendingAge. The age counts from the block's own time, not from its first poll,
// so followers agree on it even after a restart or a source outage.
func (p *poller) confirmByAge(ctx context.Context, next *Snapshot) error {
	for extent := &next.current.extent; extent.CommittedCount < next.Extent().BlockCount; extent.CommittedCount++ {
		hash, _ := next.getRecentHash(extent.CommittedCount)
		blockTime, found := p.blockTimes.Get(hash)
		if !found {
			var err error
			if blockTime, err = p.source.ReadBlockTime(ctx, extent.CommittedCount); err != nil {
				return wrapSourceError(err)
			}
			p.blockTimes.Add(hash, blockTime)
		}
		if next.PollTime().Sub(blockTime) < p.pendingAge {
			break
		}
	}
	return nil
}

// readExtent never reports fewer final blocks than were stored: a restarted full
// node can temporarily report an older finalized block.
func (p *poller) readExtent(ctx context.Context) (source.Extent, error) {
	extent, err := p.source.GetExtent(ctx)
	switch {
	case err != nil:
		return source.Extent{}, wrapSourceError(err)
	case extent.FinalCount > extent.BlockCount || extent.BlockCount > commitment.MaxSize:
		return source.Extent{}, fmt.Errorf("%w: source reports %d final blocks of %d", ErrInvalidChain, extent.FinalCount, extent.BlockCount)
	case extent.BlockCount < p.final.Size():
		if err := p.checkFinalPrefix(ctx, extent.FinalCount); err != nil {
			return source.Extent{}, err
		}
		return source.Extent{}, fmt.Errorf("%w: it has %d blocks, fewer than the %d stored final blocks", ErrSourceUnavailable, extent.BlockCount, p.final.Size())
	}
	extent.FinalCount = max(extent.FinalCount, p.final.Size())
	return extent, nil
}

// readHashes returns exactly the hashes in [first, end), and their parent.
func (p *poller) readHashes(ctx context.Context, first, end uint64) (commitment.Hash, []commitment.Hash, error) {
	parent, hashes, err := p.source.ReadHashes(ctx, first, int(end-first))
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return parent, nil, wrapSourceError(err)
	}
	if uint64(len(hashes)) != end-first {
		return parent, nil, fmt.Errorf("%w: gap: source returned %d hashes for blocks %d-%d", ErrInvalidChain, len(hashes), first, end-1)
	}
	return parent, hashes, nil
}

func (p *poller) extendFinal(ctx context.Context, finalCount uint64) error {
	for commitTime := time.Now(); p.final.Size() < finalCount; {
		if err := p.appendFinalBatch(ctx, min(finalCount, p.final.Size()+p.batchSize)); err != nil {
			// The source reports a broken link inside a batch like any other error.
			// Bisection moves the link to a batch boundary, where it is recognized.
			p.batchSize = max(p.batchSize/2, 1)
			return err
		}
		p.batchSize = min(p.batchSize*2, maxBatchSize)
		if time.Since(commitTime) >= commitInterval {
			if err := p.store.commitTree(p.final); err != nil {
				return err
			}
			commitTime = time.Now()
			p.logger.Info("reading block hashes", "read_count", p.final.Size(), "final_count", finalCount)
		}
	}
	return nil
}

func (p *poller) appendFinalBatch(ctx context.Context, end uint64) error {
	first := p.final.Size()
	parent, hashes, err := p.readHashes(ctx, first, end)
	if err != nil {
		return err
	}
	if err := p.checkParent(ctx, parent, ErrInvalidChain); err != nil {
		return err
	}
	p.final, err = p.store.appendHashes(p.final, hashes)
	return err
}

// readNonFinal returns the hashes from the end of the final tree to blockCount.
// It reads known again only if its last hash is no longer canonical.
func (p *poller) readNonFinal(ctx context.Context, known []commitment.Hash, blockCount uint64) ([]commitment.Hash, error) {
	first := p.final.Size()
	if blockCount == first {
		return nil, p.checkFinalPrefix(ctx, first)
	}
	if keptCount := min(uint64(len(known)), blockCount-first); keptCount > 0 {
		_, hashes, err := p.readHashes(ctx, first+keptCount-1, blockCount)
		if err != nil {
			return nil, err
		}
		if hashes[0] == known[keptCount-1] {
			return slices.Concat(known[:keptCount], hashes[1:]), nil
		}
	}
	parent, hashes, err := p.readHashes(ctx, first, blockCount)
	if err != nil {
		return nil, err
	}
	// A reorganization can still replace a non-final block with a wrong parent.
	return slices.Clone(hashes), p.checkParent(ctx, parent, ErrSourceUnavailable)
}

// checkParent verifies the parent hash of the block after the final tree. It
// reports a contradicted final block as ErrInvalidChain and a broken link as linkError.
func (p *poller) checkParent(ctx context.Context, parent commitment.Hash, linkError error) error {
	number, expected := p.final.Size(), getLastHash(p.final)
	if number == 0 || parent == expected {
		return nil
	}
	if err := p.checkFinalPrefix(ctx, number); err != nil {
		return err
	}
	return fmt.Errorf("%w: broken parent link: block %d has parent %s, but block %d has hash %s", linkError, number, parent, number-1, expected)
}

// checkFinalPrefix compares the first size final blocks with the source's, through
// the last hash, which depends on all earlier ones.
func (p *poller) checkFinalPrefix(ctx context.Context, size uint64) error {
	if size == 0 {
		return nil
	}
	_, hashes, err := p.readHashes(ctx, size-1, size)
	if err != nil {
		return err
	}
	expected, err := p.readHash(&Snapshot{final: p.final}, size-1)
	if err != nil {
		return err
	}
	if hashes[0] != expected {
		return fmt.Errorf("%w: source contradicts final block %d: it has hash %s, but %s was recorded", ErrInvalidChain, size-1, hashes[0], expected)
	}
	return nil
}
