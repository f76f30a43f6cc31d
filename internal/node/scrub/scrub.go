// Package scrub finds corrupt records by reading all of them in turn.
package scrub

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	// The scrub reads one batch every scrubInterval. The first sweep after a start
	// is fast (4 MB/s), because a crash or an old disk is the likely cause of
	// damage. Later sweeps take laterSweepDuration, and a small store less.
	scrubInterval       = 5 * time.Second
	firstSweepBatchSize = 20_000_000
	laterSweepDuration  = 14 * time.Hour
	minBatchSize        = 100_000
)

// Store is the part of a store.Store that the scrub reads.
type Store interface {
	All() iter.Seq[store.Entry]
	Get(id content.ID) ([]byte, error)
	GetUsage() store.Usage
}

// Run reads every record in turn until ctx ends. The store deletes a
// corrupt record, which changes the node's epoch, and the neighbors then offer it again.
func Run(ctx context.Context, records Store, logger *slog.Logger) {
	for leastBatchSize := int64(firstSweepBatchSize); ; leastBatchSize = minBatchSize {
		// The size follows the store, which may fill during a sweep.
		getBatchSize := func() int64 {
			return max(leastBatchSize, records.GetUsage().RecordBytes/int64(laterSweepDuration/scrubInterval))
		}
		budget := getBatchSize()
		for entry := range records.All() {
			for ; budget <= 0; budget += getBatchSize() {
				if !timing.SleepAligned(ctx, scrubInterval) {
					return
				}
			}
			budget -= entry.Size
			if _, err := records.Get(entry.ID); err != nil && !errors.Is(err, store.ErrNotFound) {
				logger.Warn("scrub found an unreadable record", "content_id", entry.ID, "error", err)
			}
		}
		if !timing.SleepAligned(ctx, scrubInterval) {
			return
		}
	}
}
