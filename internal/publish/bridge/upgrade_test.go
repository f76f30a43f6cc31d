package bridge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const forkedBlockCount, forkedNumber = 40, 20

// forkedSource cannot read block forkedNumber until isSupported is set.
type forkedSource struct {
	source.Source
	isSupported atomic.Bool
	readCount   atomic.Int32
}

func (s *forkedSource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	if number == forkedNumber && !s.isSupported.Load() {
		s.readCount.Add(1)
		return ledger.Block{}, ledger.ErrUpgradeRequired
	}
	return s.Source.ReadBlock(ctx, number)
}

func TestOnlyBlocksOfAnUnknownForkWait(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: forkedBlockCount})
		forked := &forkedSource{Source: f.source}
		f.config.Source = forked
		f.config.Last = units.NoLastBlock
		b, _ := f.startBridge(time.Hour)
		time.Sleep(5 * time.Minute)
		if status := b.getStatus(); status.SavedCount != forkedBlockCount-1 || status.Cursor != forkedNumber || forked.readCount.Load() > 10 {
			t.Errorf("status is %+v after %d reads, expected all other blocks saved, and at most 10 reads", status, forked.readCount.Load())
		}
		forked.isSupported.Store(true)
		time.Sleep(5 * time.Minute)
		if status := b.getStatus(); status.SavedCount != forkedBlockCount {
			t.Errorf("status is %+v, expected all blocks saved once the source is repaired", status)
		}
	})
}

func TestRangeWithAnUnknownForkFailsAfterItsOtherBlocks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: forkedBlockCount})
		f.config.Source = &forkedSource{Source: f.source}
		b, waitForResult := f.startBridge(time.Minute)
		if err := waitForResult(); !errors.Is(err, ledger.ErrUpgradeRequired) || b.getStatus().SavedCount != forkedBlockCount-1 {
			t.Errorf("error is %v with %+v, expected ErrUpgradeRequired and all other blocks saved", err, b.getStatus())
		}
	})
}

func TestSharedRangeWithAnUnknownForkFailsAfterItsOtherBlocks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const blockCount = 2 * sliceCount
		g := &bridgeGroup{fixture: newFixture(t, 16, synthetic.Config{BlockCount: blockCount}), size: 2}
		g.memberSource = &forkedSource{Source: g.source}
		results := []func() error{g.startMember(0, 0, 2*time.Minute), g.startMember(1, 0, 2*time.Minute)}
		for index, waitForResult := range results {
			if err := waitForResult(); !errors.Is(err, ledger.ErrUpgradeRequired) {
				t.Errorf("bridge %d ended with error %v, expected ErrUpgradeRequired", index, err)
			}
		}
		for number := range uint64(blockCount) {
			if number != forkedNumber {
				g.checkRecord(g.getBlockID(number), 16)
			}
		}
	})
}
