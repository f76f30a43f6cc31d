package txindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A commit follows commitEntryCount transactions or commitInterval, which bounds the work that a crash loses.
	commitEntryCount = 1 << 16
	commitInterval   = 10 * time.Second
	// pollInterval is under half of Ethereum's block interval.
	pollInterval = 5 * time.Second
	// logInterval keeps the log short during a build of several days.
	logInterval = time.Minute
	// verificationInterval separates the reads of the whole index, which find the damage that no lookup has met.
	verificationInterval = 24 * time.Hour
)

var errBlockFailed = errors.New("cannot index block")

// Fetcher returns verified pieces. *client.Client implements it.
type Fetcher interface {
	FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error)
	FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error]
}

// FollowMesh indexes final blocks until ctx is done, rebuilds damaged runs, and retries after errors.
// Only one call may run at a time.
func (x *Index) FollowMesh(ctx context.Context, fetcher Fetcher, logger *slog.Logger) {
	progressLog, errorLog := rate.Sometimes{Interval: logInterval}, rate.Sometimes{Interval: logInterval}
	if x.conversionError != nil {
		logger.Warn("indexing the transactions of some blocks again", "error", x.conversionError)
	}
	verification := rate.Sometimes{Interval: verificationInterval}
	for {
		verification.Do(func() { x.verifyRuns(ctx) })
		err := errors.Join(x.removeDamagedRuns(logger), x.indexFinalBlocks(ctx, fetcher, func(blockCount, finalCount uint64) {
			progressLog.Do(func() { logger.Info("indexed transactions", "block_count", blockCount, "final_count", finalCount) })
		}))
		if err != nil && ctx.Err() == nil {
			errorLog.Do(func() { logger.Warn("transaction indexing failed and will be retried", "error", err) })
		}
		if !timing.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// verifyRuns reads every page, which marks the damaged runs.
func (x *Index) verifyRuns(ctx context.Context) {
	for _, r := range x.runs {
		if ctx.Err() == nil {
			_ = r.visitEntries(func([]entry) {}) // Lookups report the errors that are not damage.
		}
	}
}

// removeDamagedRuns leaves a gap for each run that is known to be damaged.
func (x *Index) removeDamagedRuns(logger *slog.Logger) (err error) {
	for index, r := range slices.Backward(x.runs) {
		if damage := r.damage.Load(); damage != nil {
			logger.Warn("indexing the transactions of some blocks again", "first", r.first, "last", r.end-1, "error", *damage)
			err = errors.Join(err, x.replaceRuns(index, index+1))
		}
	}
	return err
}

// indexFinalBlocks fills every gap below the newest checkpoint.
func (x *Index) indexFinalBlocks(ctx context.Context, fetcher Fetcher, reportProgress func(blockCount, finalCount uint64)) error {
	checkpoint, err := fetcher.FetchCheckpoint(ctx)
	if err != nil {
		return err
	}
	for first, end := x.findGap(0); first < checkpoint.Size; first, end = x.findGap(end) {
		err = errors.Join(err, x.fillGap(ctx, fetcher, first, min(end, checkpoint.Size), func(blockCount uint64) { reportProgress(blockCount, checkpoint.Size) }))
	}
	return err
}

// fillGap indexes the blocks from first to end-1, continues after those that fail, and returns the first error. Consecutive
// failures skip exponentially more blocks, so a long gap costs few fetches. The count is random, so repeated calls try every block.
func (x *Index) fillGap(ctx context.Context, fetcher Fetcher, first, end uint64, reportProgress func(blockCount uint64)) (firstErr error) {
	for maxStep := uint64(1); first < end && ctx.Err() == nil; maxStep *= 2 {
		err := x.indexRange(ctx, fetcher, first, end, reportProgress)
		if !errors.Is(err, errBlockFailed) {
			return errors.Join(firstErr, err)
		}
		firstErr = cmp.Or(firstErr, err)
		failedNumber, _ := x.findGap(first)
		if failedNumber > first {
			maxStep = 1
		}
		maxStep = max(1, min(maxStep, end-1-failedNumber))
		first = failedNumber + 1 + rand.Uint64N(maxStep)
	}
	return cmp.Or(firstErr, ctx.Err())
}

// indexRange indexes the blocks from first to end-1. It keeps the blocks before an error.
func (x *Index) indexRange(ctx context.Context, fetcher Fetcher, first, end uint64, reportProgress func(blockCount uint64)) error {
	var entries []entry
	committedCount, blockCount, commitTime := first, first, time.Now()
	commitEntries := func() error {
		if blockCount == committedCount {
			return nil
		}
		if err := x.addRun(committedCount, blockCount, entries); err != nil {
			return err
		}
		entries, committedCount, commitTime = entries[:0], blockCount, time.Now()
		reportProgress(blockCount)
		return nil
	}
	for piece, err := range fetcher.FetchRange(ctx, content.KindBody, first, end-1) {
		if err != nil {
			return cmp.Or(commitEntries(), fmt.Errorf("%w %d: %w", errBlockFailed, blockCount, err))
		}
		body, err := ledger.DecodeBody(piece.Body)
		if err == nil && !piece.Finalized {
			err = errors.New("the mesh returned a pending block for a final number")
		}
		if err != nil {
			return cmp.Or(commitEntries(), fmt.Errorf("%w %d: %w", errBlockFailed, blockCount, err))
		}
		for _, transaction := range body.Transactions {
			entries = append(entries, encodeEntry(transaction.Hash(), piece.Number))
		}
		blockCount++
		if len(entries) >= commitEntryCount || time.Since(commitTime) >= commitInterval {
			if err := commitEntries(); err != nil {
				return err
			}
		}
	}
	return commitEntries()
}
