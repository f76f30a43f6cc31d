// Package migration rewrites the records of an earlier release in the current format.
//
// It keeps no state on disk: each record is replaced atomically, together with the
// store tag that marks it as migrated, so a restart continues with the rest. A record
// that is not migrated yet is converted each time it is read.
package migration

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	// After a batch the migration rests restFactor times as long as the batch took, within
	// these bounds. It thus uses 2% of a core or a disk, and less on a busy host.
	restFactor = 50
	minRest    = 500 * time.Millisecond
	maxRest    = 20 * time.Second
	// maxBatchSize bounds the memory of a batch, and maxBatchCount its fsyncs.
	maxBatchSize  = 2_000_000
	maxBatchCount = 64
	// retryInterval separates the passes. It lets a hand-off make room meanwhile.
	retryInterval = time.Minute
)

// Migrator migrates the records of one node.
type Migrator struct {
	archive        *replication.Archive
	logger         *slog.Logger
	remainingCount atomic.Int64
}

// New counts the records of archive that need migration. It does not read the disk.
func New(archive *replication.Archive, logger *slog.Logger) *Migrator {
	m := &Migrator{archive: archive, logger: logger}
	m.recountRecords()
	return m
}

// CountRemaining returns the number of records that still have an earlier format.
func (m *Migrator) CountRemaining() int {
	return int(m.remainingCount.Load())
}

// Run returns when every record is migrated or ctx ends.
func (m *Migrator) Run(ctx context.Context) {
	if m.CountRemaining() == 0 {
		return
	}
	m.logger.Info("migrating records to the current format", "records", m.CountRemaining())
	// The first pass needs no room, because many records do not grow by a disk block.
	if !m.runPass(ctx, func() bool { return true }) {
		return
	}
	if m.CountRemaining() > 0 {
		m.logger.Info("some records keep their format until there is room; they are still served", "records", m.CountRemaining())
	}
	for m.CountRemaining() > 0 {
		if !timing.Sleep(ctx, retryInterval) || !m.runPass(ctx, m.hasRoom) {
			return
		}
	}
	m.logger.Info("all records have the current format")
}

// runPass tries each remaining record once, while shouldContinue holds. It returns false if ctx ended.
func (m *Migrator) runPass(ctx context.Context, shouldContinue func() bool) bool {
	defer m.recountRecords()
	var rest time.Duration
	for ids := range m.listBatches() {
		if !timing.Sleep(ctx, rest) {
			return false
		}
		if !shouldContinue() || m.archive.GetUsage().WriteFault != nil {
			break
		}
		startTime := time.Now()
		for index, err := range m.archive.MigrateRecords(ids) {
			switch {
			case err == nil || errors.Is(err, store.ErrNotFound):
				m.remainingCount.Add(-1)
			case !errors.Is(err, store.ErrFull):
				m.logger.Warn("migrating a record failed; retrying later", "content_id", ids[index], "error", err)
			}
		}
		rest = min(max(restFactor*time.Since(startTime), minRest), maxRest)
	}
	return true
}

func (m *Migrator) hasRoom() bool {
	fill := m.archive.GetFill()
	return fill.Capacity-fill.Used >= m.archive.EstimateSize(0)
}

func (m *Migrator) recountRecords() {
	count := 0
	for ids := range m.listBatches() {
		count += len(ids)
	}
	m.remainingCount.Store(int64(count))
}

// listBatches yields the records that need migration, nearest first, because a hand-off deletes the farthest.
func (m *Migrator) listBatches() iter.Seq[[]content.ID] {
	return func(yield func([]content.ID) bool) {
		var ids []content.ID
		var size int64
		for entry := range m.archive.All() {
			if !replication.NeedsMigration(entry) {
				continue
			}
			if ids, size = append(ids, entry.ID), size+entry.Size; len(ids) == maxBatchCount || size >= maxBatchSize {
				if !yield(ids) {
					return
				}
				ids, size = nil, 0
			}
		}
		if len(ids) > 0 {
			yield(ids)
		}
	}
}
