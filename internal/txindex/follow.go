package txindex

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/timing"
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
)

// Fetcher returns verified pieces. *client.Client implements it.
type Fetcher interface {
	FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error)
	FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error]
}

// FollowMesh indexes final blocks until ctx is done, and retries after errors.
// Only one call may run at a time.
func (x *Index) FollowMesh(ctx context.Context, fetcher Fetcher, logger *slog.Logger) {
	progressLog, errorLog := rate.Sometimes{Interval: logInterval}, rate.Sometimes{Interval: logInterval}
	for {
		err := x.indexFinalBlocks(ctx, fetcher, func(blockCount, finalCount uint64) {
			progressLog.Do(func() { logger.Info("indexed transactions", "block_count", blockCount, "final_count", finalCount) })
		})
		if err != nil && ctx.Err() == nil {
			errorLog.Do(func() { logger.Warn("transaction indexing failed and will be retried", "error", err) })
		}
		if !timing.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// indexFinalBlocks extends the index to the newest checkpoint. It keeps the blocks before an error.
func (x *Index) indexFinalBlocks(ctx context.Context, fetcher Fetcher, reportProgress func(blockCount, finalCount uint64)) (err error) {
	state, err := x.GetState()
	if err != nil {
		return err
	}
	checkpoint, err := fetcher.FetchCheckpoint(ctx)
	if err != nil || checkpoint.Size <= state.BlockCount {
		return err
	}
	var entries []entry
	committedCount, blockCount, commitTime := state.BlockCount, state.BlockCount, time.Now()
	commitEntries := func() error {
		if blockCount == committedCount {
			return nil
		}
		if err := x.appendRun(entries, blockCount); err != nil {
			return err
		}
		entries, committedCount, commitTime = entries[:0], blockCount, time.Now()
		reportProgress(blockCount, checkpoint.Size)
		return nil
	}
	for piece, err := range fetcher.FetchRange(ctx, content.KindBody, blockCount, checkpoint.Size-1) {
		if err != nil {
			return errors.Join(err, commitEntries())
		}
		body, err := ledger.DecodeBody(piece.Body)
		if err == nil && !piece.Finalized {
			err = errors.New("the mesh returned a pending block for a final number")
		}
		if err != nil {
			return errors.Join(fmt.Errorf("block %d: %w", piece.Number, err), commitEntries())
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
