package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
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
	final *commitment.Tree
	// unlinked are the hashes after final that are not yet known to lead to the finalized block.
	unlinked []commitment.Hash
	// forkTime is since when every poll has found a fork that is older than the known head, or zero.
	forkTime           time.Time
	batchSize          uint64
	headCheckTime      time.Time
	upgradeWarningTime time.Time
	pendingAge         time.Duration
	blockTimes         *lru.Cache[commitment.Hash, time.Time]
}

func wrapSourceError(err error) error {
	if errors.Is(err, source.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrInvalidChain, err)
	}
	return fmt.Errorf("%w: %w", ErrSourceUnavailable, err)
}

// readSnapshot returns the successor of previous. Its final hashes are durable.
func (p *poller) readSnapshot(ctx context.Context, previous *Snapshot) (*Snapshot, error) {
	startTime := p.now()
	reported, err := p.readExtent(ctx)
	if err != nil {
		return nil, err
	}
	if reported.HasUnknownFork && startTime.Sub(p.upgradeWarningTime).Abs() >= logInterval {
		p.upgradeWarningTime = startTime
		p.logger.Warn("upgrade required: the source has headers of an unknown fork; only their hashes can be read")
	}
	extent := reported
	extent.FinalCount = max(extent.FinalCount, p.final.Size())
	next := &Snapshot{final: previous.final, nonFinal: previous.nonFinal, current: observation{classifyBlocks(extent), startTime, extent.IsSyncing}}
	isResized := extent.FinalCount != previous.current.extent.FinalCount || extent.BlockCount != previous.current.extent.BlockCount
	if isResized || startTime.Sub(p.headCheckTime).Abs() >= headCheckInterval {
		if err := p.updateHashes(ctx, previous, next, reported); err != nil {
			p.headCheckTime = time.Time{}
			return nil, err
		}
		p.headCheckTime = startTime
	}
	if err := p.confirmByAge(ctx, next); err != nil {
		p.headCheckTime = time.Time{} // The hashes of next are discarded.
		return nil, err
	}
	next.headTime = time.UnixMilli(p.store.head.Time)
	next.history = previous.buildHistory(next.current)
	return next, nil
}

// updateHashes reads the hashes of the extent of next.
func (p *poller) updateHashes(ctx context.Context, previous, next *Snapshot, reported source.Extent) (err error) {
	next.nonFinal, err = p.readChain(ctx, previous, reported, next.Extent().BlockCount)
	if errors.Is(err, errBrokenLink) || err == nil && len(next.nonFinal) == 0 {
		p.unlinked = nil
		err = cmp.Or(p.checkFinalPrefix(ctx, reported), err)
	}
	if err != nil {
		return err
	}
	next.final = p.final
	head, err := p.checkHead(ctx, next)
	if err != nil || next.final == previous.final && head == p.store.head {
		return err
	}
	return p.store.commitTree(next.final, head)
}

// discardUncommitted makes the next poll write again all that is not durable. After a
// failed fsync, a later one can succeed without having stored the same data.
func (p *poller) discardUncommitted() {
	p.final, p.unlinked = p.store.committed, nil
}

// confirmByAge makes the unconfirmed blocks of next pending that have reached
// pendingAge. The age counts from the block's own time, so followers agree on it even
// after a restart or a source outage. A block dated in the future ages from its first poll.
func (p *poller) confirmByAge(ctx context.Context, next *Snapshot) error {
	extent := &next.current.extent
	for number := extent.CommittedCount; number < next.Extent().BlockCount; number++ {
		hash, _ := next.getRecentHash(number)
		blockTime, found := p.blockTimes.Get(hash)
		if !found {
			var err error
			if blockTime, err = p.source.ReadBlockTime(ctx, number, hash); err != nil {
				return wrapSourceError(err)
			}
			if now := p.now(); blockTime.After(now) {
				blockTime = now
			}
			p.blockTimes.Add(hash, blockTime)
		}
		if number == extent.CommittedCount && next.PollTime().Sub(blockTime) >= p.pendingAge {
			extent.CommittedCount++
		}
	}
	return nil
}

// readExtent returns what the source reports, which can be fewer final blocks than
// were stored: a restarted full node can temporarily report an older finalized block.
func (p *poller) readExtent(ctx context.Context) (source.Extent, error) {
	extent, err := p.source.GetExtent(ctx)
	switch {
	case err != nil:
		return source.Extent{}, wrapSourceError(err)
	case extent.FinalCount > extent.BlockCount || extent.BlockCount > commitment.MaxSize:
		return source.Extent{}, fmt.Errorf("%w: source reports %d final blocks of %d", ErrInvalidChain, extent.FinalCount, extent.BlockCount)
	case extent.BlockCount < p.final.Size():
		if err := p.checkFinalPrefix(ctx, extent); err != nil {
			return source.Extent{}, err
		}
		return source.Extent{}, fmt.Errorf("%w: it has %d blocks, fewer than the %d stored final blocks", ErrSourceUnavailable, extent.BlockCount, p.final.Size())
	}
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

// readNonFinal returns the hashes from the end of final to blockCount.
// It reads known again only if its last hash is no longer canonical.
func (p *poller) readNonFinal(ctx context.Context, final *commitment.Tree, known []commitment.Hash, blockCount uint64) ([]commitment.Hash, error) {
	first := final.Size()
	if blockCount == first {
		return nil, nil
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
	return slices.Clone(hashes), checkParent(first, parent, getLastHash(final), ErrSourceUnavailable)
}
