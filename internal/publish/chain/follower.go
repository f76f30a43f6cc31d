// Package chain follows the block hashes of a source for signers and bridges. It
// checks parent links, persists the final hashes, tracks reorganizations above
// them, and builds checkpoints, commitment states and the hash index.
//
// # Files
//
//	chain-hashes      32-byte hash of each final block, by number
//	chain-tile-roots  32-byte root of each full tile, by index
//	chain.json        {"version": 1, "size": N, "root": "0x...", "head": {...}}
//
// chain.json is replaced only after both arrays are synced. Array entries beyond
// its size are from an interrupted append and get overwritten.
//
// # Concurrency
//
// A Follower is safe for concurrent use. Polls are serialized and each publishes
// an immutable Snapshot, so readers do not wait for a poll.
package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

const (
	// pollInterval bounds the delay from a new block to its checkpoint.
	pollInterval = 100 * time.Millisecond
	// minPollInterval bounds the load that RequestPoll can put on the source.
	minPollInterval = 20 * time.Millisecond
	// writeRetryDelay keeps a follower with a full disk from reading the same hashes 10 times a second.
	writeRetryDelay = time.Second
	// logInterval limits repeated progress and failure messages.
	logInterval = 10 * time.Second
	// cachedTileCount serves several sequential readers of old hashes in 512 kB.
	cachedTileCount = 64
)

var (
	// ErrInvalidChain reports a source whose finalized chain contradicts a final block, or has a
	// gap or a broken parent link among its final blocks.
	ErrInvalidChain = errors.New("invalid chain")
	// ErrUnknownBlock reports a block or tile that the follower has not reached.
	ErrUnknownBlock = errors.New("beyond the followed chain")
	// ErrSourceUnavailable reports a failed poll that a later one may overcome.
	ErrSourceUnavailable = errors.New("source unavailable")
	// ErrWriteFailed reports a poll whose result could not be stored, as on a full disk. A later one may succeed.
	ErrWriteFailed = errors.New("writing to the data directory failed")
)

// Config configures a Follower.
type Config struct {
	// Directory receives the chain's files. The caller holds its lock.
	Directory string
	// Source is the ledger to follow. The caller closes it.
	Source source.Source
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Now is the clock of Snapshot.PollTime. It defaults to time.Now.
	Now func() time.Time
	// PendingDelay is added to commitment.PendingAge.
	PendingDelay time.Duration
	// StopsIfPruned makes Run return source.ErrPruned instead of retrying.
	StopsIfPruned bool
	// PrunedTimeout is how long that error must first recur without any progress.
	PrunedTimeout time.Duration
}

// Follower tracks the canonical block hashes of a source.
type Follower struct {
	source         source.Source
	logger         *slog.Logger
	store          *store
	tiles          *lru.Cache[uint64, []commitment.Hash]
	pollRequests   chan struct{}
	isHeadCheckDue atomic.Bool
	indexes        indexCache
	prunedTimeout  time.Duration
	stopsIfPruned  bool

	pollMutex sync.Mutex
	poller    poller

	mutex     sync.Mutex
	snapshot  *Snapshot
	lastState *commitment.State
	failure   error         // permanent once set
	polled    chan struct{} // closed by the next poll
	changed   chan struct{} // closed by the next poll that changes the chain
}

// Open loads the stored final hashes without contacting the source. If they are
// corrupt, the first poll reads them again. Call Run or Poll next.
func Open(config Config) (*Follower, error) {
	if config.Now == nil {
		config.Now = time.Now
	}
	tiles, err := lru.New[uint64, []commitment.Hash](cachedTileCount)
	if err != nil {
		return nil, err
	}
	blockTimes, err := lru.New[commitment.Hash, time.Time](2 * commitment.PendingConfirmations)
	if err != nil {
		return nil, err
	}
	files, err := openStore(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open chain: %w", err)
	}
	f := &Follower{
		source: config.Source, logger: cmp.Or(config.Logger, slog.Default()), store: files, tiles: tiles,
		pollRequests: make(chan struct{}, 1), polled: make(chan struct{}), changed: make(chan struct{}),
		lastState: new(commitment.State), stopsIfPruned: config.StopsIfPruned, prunedTimeout: config.PrunedTimeout,
	}
	final, err := files.loadTree()
	if errors.Is(err, errCorrupt) {
		f.logger.Warn("rebuilding the stored chain from the source", "error", err)
		final, err = new(commitment.Tree), nil
	}
	if err != nil {
		return nil, fmt.Errorf("open chain: %w", errors.Join(err, f.Close()))
	}
	size := final.Size()
	f.poller = poller{
		source: f.source, logger: f.logger, store: files, now: config.Now, readHash: f.readHash, final: final, batchSize: maxBatchSize,
		pendingAge: commitment.PendingAge + config.PendingDelay, blockTimes: blockTimes,
	}
	f.snapshot = &Snapshot{final: final, current: observation{extent: Extent{size, size, size}}}
	return f, nil
}

// Close closes the files. Run must have returned.
func (f *Follower) Close() error { return errors.Join(f.store.hashes.Close(), f.store.roots.Close()) }

// Run polls until ctx ends, and then returns nil. It retries while the source is
// unavailable or writes fail, and returns ErrInvalidChain.
func (f *Follower) Run(ctx context.Context) error {
	var indexer sync.WaitGroup
	defer indexer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	indexer.Go(func() { f.maintainIndex(ctx) })
	warnings := rate.Sometimes{Interval: logInterval}
	for progressTime := time.Now(); ; {
		extent := f.GetExtent()
		err := f.Poll(ctx)
		if !timing.Sleep(ctx, minPollInterval) {
			return nil
		}
		isPruned := errors.Is(err, source.ErrPruned)
		if !isPruned || f.GetExtent() != extent {
			progressTime = time.Now()
		}
		if f.stopsIfPruned && isPruned && time.Since(progressTime) >= f.prunedTimeout {
			return err
		}
		if isTransient(err) {
			warnings.Do(func() { f.logger.Warn("poll failed, retrying", "error", err) })
		} else if err != nil {
			return err
		}
		if errors.Is(err, ErrWriteFailed) {
			timing.Sleep(ctx, writeRetryDelay)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pollInterval - minPollInterval):
		case <-f.pollRequests:
		}
	}
}

// RequestPoll makes Run start its next poll early, and compare the head hash in it. It does not block.
func (f *Follower) RequestPoll() {
	f.isHeadCheckDue.Store(true)
	select {
	case f.pollRequests <- struct{}{}:
	default:
	}
}

// Poll catches up with the source once. Any error other than ErrSourceUnavailable
// and ErrWriteFailed is permanent.
func (f *Follower) Poll(ctx context.Context) error {
	f.pollMutex.Lock()
	defer f.pollMutex.Unlock()
	previous, _, err := f.getPollResult()
	if err != nil {
		return err
	}
	if f.isHeadCheckDue.Swap(false) {
		f.poller.headCheckTime = time.Time{}
	}
	next, err := f.poller.readSnapshot(ctx, previous)
	if errors.Is(err, ErrWriteFailed) {
		f.poller.discardUncommitted()
	}
	if !isTransient(err) {
		f.publishPollResult(cmp.Or(next, previous), err)
	}
	return err
}

func isTransient(err error) bool {
	return errors.Is(err, ErrSourceUnavailable) || errors.Is(err, ErrWriteFailed)
}

func (f *Follower) publishPollResult(next *Snapshot, failure error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.snapshot.PollTime().IsZero() || next.Extent() != f.snapshot.Extent() || !slices.Equal(next.nonFinal, f.snapshot.nonFinal) {
		close(f.changed)
		f.changed = make(chan struct{})
	}
	close(f.polled)
	f.snapshot, f.failure, f.polled = next, failure, make(chan struct{})
}

func (f *Follower) getPollResult() (snapshot *Snapshot, nextPoll <-chan struct{}, failure error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.snapshot, f.polled, f.failure
}

// GetSnapshot returns the result of the last successful poll.
func (f *Follower) GetSnapshot() *Snapshot {
	snapshot, _, _ := f.getPollResult()
	return snapshot
}

// GetExtent returns the extent of the current snapshot.
func (f *Follower) GetExtent() Extent { return f.GetSnapshot().Extent() }

// WatchChanges returns a channel that is closed by the first poll and by the next
// change of the chain. To miss no change, call it before reading the chain.
func (f *Follower) WatchChanges() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changed
}

// WaitUntil evaluates condition now, after each poll and once more when ctx ends,
// and returns the first snapshot that satisfies it. Otherwise it returns the error
// of ctx or the follower's permanent failure.
func (f *Follower) WaitUntil(ctx context.Context, condition func(*Snapshot) bool) (*Snapshot, error) {
	for {
		snapshot, nextPoll, err := f.getPollResult()
		if err != nil {
			return nil, err
		}
		if condition(snapshot) {
			return snapshot, nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		select {
		case <-ctx.Done():
		case <-nextPoll:
		}
	}
}
