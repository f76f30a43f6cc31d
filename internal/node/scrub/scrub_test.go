package scrub

import (
	"context"
	"iter"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const recordSize, filledCount = 1_000_000, 10_000

// fillingStore has 1 record until its second sweep has begun, and then filledCount.
type fillingStore struct {
	sweepCount, recordCount int
	finishSweep             context.CancelFunc
}

func (s *fillingStore) Get(content.ID) ([]byte, error) { return nil, nil }

func (s *fillingStore) GetUsage() store.Usage {
	return store.Usage{RecordBytes: int64(s.recordCount) * recordSize}
}

func (s *fillingStore) All() iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		if s.sweepCount++; s.sweepCount == 2 {
			s.recordCount = filledCount
			defer s.finishSweep()
		}
		for range s.recordCount {
			if !yield(store.Entry{Size: recordSize}) {
				return
			}
		}
	}
}

func TestSweepKeepsItsDurationWhileStoreFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		startTime := time.Now()
		Run(ctx, &fillingStore{recordCount: 1, finishSweep: cancel}, slog.New(slog.DiscardHandler))
		if duration := time.Since(startTime); (duration - laterSweepDuration).Abs() > time.Minute {
			t.Errorf("the sweep took %v, expected %v", duration, laterSweepDuration)
		}
	})
}
