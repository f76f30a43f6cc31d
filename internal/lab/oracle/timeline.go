package oracle

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// extentPollInterval is the shortest interval that source.Source permits.
const extentPollInterval = 100 * time.Millisecond

func openTimeline(ctx context.Context, config sourceconfig.Config) (Timeline, error) {
	opened, err := config.Open(ctx)
	if err != nil {
		return nil, err
	}
	if generated, ok := opened.(*synthetic.Source); ok {
		// The source hashes its live blocks on first use, which must not delay a timed request.
		if _, _, err := generated.ReadHashes(ctx, generated.GetExtentAt(time.Now()).BlockCount, 0); err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		return syntheticTimeline{generated}, nil
	}
	extent, err := opened.GetExtent(ctx)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &observedTimeline{Source: opened, initialCount: extent.BlockCount, startTime: cmp.Or(config.StartTime, time.Now())}, nil
}

// syntheticTimeline is exact for any time.
type syntheticTimeline struct{ *synthetic.Source }

func (t syntheticTimeline) ReadExtentAt(_ context.Context, at time.Time) (source.Extent, error) {
	return t.GetExtentAt(at), nil
}

// observedTimeline adapts a source that shows only its present state. It gives
// that state for every time, and dates a new block by when it first saw it.
type observedTimeline struct {
	source.Source
	initialCount uint64
	startTime    time.Time

	mutex    sync.Mutex
	extent   source.Extent
	polledAt time.Time
	// publishTimes[i] belongs to block initialCount+i.
	publishTimes []time.Time
}

func (t *observedTimeline) ReadExtentAt(ctx context.Context, _ time.Time) (source.Extent, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.polledAt) < extentPollInterval {
		return t.extent, nil
	}
	extent, err := t.GetExtent(ctx)
	if err != nil {
		return source.Extent{}, err
	}
	t.extent, t.polledAt = extent, time.Now()
	for t.initialCount+uint64(len(t.publishTimes)) < extent.BlockCount {
		t.publishTimes = append(t.publishTimes, t.polledAt)
	}
	return extent, nil
}

func (t *observedTimeline) GetPublishTime(number uint64) time.Time {
	if number < t.initialCount {
		return t.startTime.Add(-time.Duration(t.initialCount-1-number) * workload.DefaultBlockInterval)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.publishTimes[number-t.initialCount]
}

func (t *observedTimeline) ReadHashAt(ctx context.Context, number uint64, _ time.Time) (ledger.Hash, error) {
	_, hashes, err := t.ReadHashes(ctx, number, 1)
	if err != nil {
		return ledger.Hash{}, err
	}
	return hashes[0], nil
}

func (t *observedTimeline) ReadBlockAt(ctx context.Context, number uint64, _ time.Time, parts synthetic.Parts) (ledger.Block, error) {
	block, err := t.ReadBlock(ctx, number)
	if parts&synthetic.PartBody == 0 {
		block.Body = nil
	}
	if parts&synthetic.PartReceipts == 0 {
		block.Receipts = nil
	}
	return block, err
}
