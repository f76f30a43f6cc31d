package bridge

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// partialSource has only the final blocks [first, end).
type partialSource struct {
	source.Source
	first     uint64
	end       atomic.Uint64
	isSyncing bool
	// Until bodyTime, the source has only headers.
	bodyTime time.Time
}

func (f *fixture) limitSource(first, end uint64) *partialSource {
	limited := &partialSource{Source: f.source, first: first}
	limited.end.Store(end)
	f.config.Source, f.config.First, f.config.Last = limited, first, end-1
	return limited
}

func (s *partialSource) GetExtent(context.Context) (source.Extent, error) {
	end := s.end.Load()
	return source.Extent{BlockCount: end, FinalCount: end, IsSyncing: s.isSyncing}, nil
}

func (s *partialSource) ReadHashes(ctx context.Context, first uint64, count int) (ledger.Hash, []ledger.Hash, error) {
	if first < s.first {
		return ledger.Hash{}, nil, source.ErrPruned
	}
	if first+uint64(count) > s.end.Load() {
		return ledger.Hash{}, nil, errors.New("not found")
	}
	return s.Source.ReadHashes(ctx, first, count)
}

func (s *partialSource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	time.Sleep(100 * time.Millisecond)
	if time.Now().Before(s.bodyTime) {
		return ledger.Block{}, errors.New("not found")
	}
	if _, _, err := s.ReadHashes(ctx, number, 1); err != nil {
		return ledger.Block{}, err
	}
	return s.Source.ReadBlock(ctx, number)
}

func TestRangeNeedsOnlyItsOwnBlocks(t *testing.T) {
	runCases(t, map[string][2]uint64{"whole tile": {512, 768}, "starts inside a tile": {300, 512}, "ends inside a tile": {0, 300}}, func(t *testing.T, bounds [2]uint64) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 9000})
		f.limitSource(bounds[0], bounds[1])
		f.nodes[0].held[content.TileID(1)] = true
		f.publishRange(time.Minute)
		for number := bounds[0]; number < bounds[1]; number++ {
			f.checkRecord(f.getBlockID(number), 16)
		}
	})
}

func TestRangeFailsWithoutDataThatOnlyTheMeshCanSupply(t *testing.T) {
	runCases(t, map[string]string{"tile": "hashes of blocks 256-511", "checkpoint": "hashes from block 0"}, func(t *testing.T, expected string) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 9000})
		if f.limitSource(300, 400); strings.HasSuffix(t.Name(), "checkpoint") {
			f.state = emptyState
		}
		if _, waitForResult := f.startBridge(time.Minute); waitForResult() == nil || !strings.Contains(waitForResult().Error(), expected) {
			t.Errorf("got error %v, expected %q", waitForResult(), expected)
		}
	})
}

func TestBridgeWaitsForSyncingSource(t *testing.T) {
	type testCase struct{ initialCount, last uint64 }
	runCases(t, map[string]testCase{"following": {400, units.NoLastBlock}, "range": {400, 767}, "old disk": {768, 767}}, func(t *testing.T, test testCase) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 9000})
		syncing := f.limitSource(0, test.initialCount)
		syncing.isSyncing, f.config.Last = true, test.last
		f.startBridge(time.Hour)
		time.Sleep(time.Second)
		syncing.end.Store(400)
		time.Sleep(2 * time.Minute)
		syncing.end.Store(768)
		time.Sleep(30 * time.Second)
		f.checkCopies(768, 16)
	})
}

func TestBridgeWaitsForBodiesOfSyncingSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 9000})
		syncing := f.limitSource(0, 256)
		syncing.isSyncing, syncing.bodyTime = true, time.Now().Add(2*time.Minute)
		f.publishRange(5 * time.Minute)
		f.checkCopies(256, 16)
	})
}

func TestPrunedRangeWaitsForSourceWithOldDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 1024})
		complete, limited := f.state, f.limitSource(512, 768)
		f.state = emptyState
		_, waitForResult := f.startBridge(time.Hour)
		for _, end := range []uint64{600, 768} {
			time.Sleep(10 * time.Second)
			limited.end.Store(end)
		}
		f.updateNodes(func(int, *fakeNode) { f.state = complete })
		if err := waitForResult(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestBridgeOutlastsFailedWrites(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 100})
		f.config.Last, f.config.DataDirectory = units.NoLastBlock, t.TempDir()
		f.resumeTime = time.Now().Add(2 * time.Second)
		b, waitForResult := f.startBridge(time.Minute)
		time.Sleep(time.Second)
		// A directory in a file's place fails each write of that file.
		paths := []string{b.cursor.path, filepath.Join(f.config.DataDirectory, sizeFileName)}
		for _, path := range paths {
			if err := errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)); err != nil {
				t.Fatal(err)
			}
		}
		f.addNodes(4)
		time.Sleep(30 * time.Second)
		if err := errors.Join(os.Remove(paths[0]), os.Remove(paths[1]), waitForResult()); err != nil || b.cursor.nextBlock != 100 {
			t.Errorf("got error %v and the stored cursor %d, expected 100", err, b.cursor.nextBlock)
		}
	})
}

func TestOpenRangeOfPrunedSourceEndsWithAnError(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 1024})
		f.limitSource(512, 768)
		f.config.Last = units.NoLastBlock
		startTime := time.Now()
		_, waitForResult := f.startBridge(2 * prunedTimeout)
		if err := waitForResult(); !errors.Is(err, source.ErrPruned) || time.Since(startTime) < prunedTimeout {
			t.Errorf("got error %v after %v, expected %v after %v", err, time.Since(startTime), source.ErrPruned, prunedTimeout)
		}
	})
}

func TestRestartedBridgeTakesPrunedBlocksFromTheMesh(t *testing.T) {
	runCases(t, map[string]error{"saved": nil, "one block is lost": source.ErrPruned}, func(t *testing.T, expected error) {
		const blockCount = 100
		f := newFixture(t, 16, synthetic.Config{BlockCount: blockCount})
		f.config.Last, f.config.DataDirectory = units.NoLastBlock, t.TempDir()
		killed, waitForResult := f.startBridge(10 * time.Second)
		// A kill before the first write of the cursor leaves no file.
		if err := errors.Join(waitForResult(), killed.cursor.removeFile()); err != nil {
			t.Fatal(err)
		}
		f.limitSource(blockCount/2, blockCount)
		f.config.First, f.config.Last = 0, units.NoLastBlock
		id := f.getBlockID(7)
		f.updateNodes(func(index int, node *fakeNode) { node.held[id] = index == 0 && expected == nil })
		restarted, waitForResult := f.startBridge(time.Minute)
		if err := waitForResult(); !errors.Is(err, expected) || (restarted.cursor.nextBlock == blockCount) != (expected == nil) {
			t.Fatalf("got error %v and cursor %d, expected error %v", err, restarted.cursor.nextBlock, expected)
		}
		if expected == nil {
			f.checkCopies(blockCount, 16)
		}
	})
}

// priorityCountingSource counts the block reads with and without source.MarkBackfill.
type priorityCountingSource struct {
	source.Source
	backfillCount, liveCount atomic.Uint64
}

func (s *priorityCountingSource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	if source.IsBackfill(ctx) {
		s.backfillCount.Add(1)
	} else {
		s.liveCount.Add(1)
	}
	return s.Source.ReadBlock(ctx, number)
}

func TestOnlyOldBlocksAreReadAsBackfill(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const finalCount, pendingCount = 90, 10
		f := newFixture(t, 16, synthetic.Config{BlockCount: finalCount + pendingCount})
		_, hashes, err := f.source.ReadHashes(t.Context(), 0, finalCount+pendingCount)
		if err != nil {
			t.Fatal(err)
		}
		counter := &priorityCountingSource{Source: f.source}
		f.state = f.signers.BuildState(t, hashes[:finalCount], hashes[finalCount:])
		f.config.Source, f.config.Last = counter, units.NoLastBlock
		_, waitForResult := f.startBridge(10 * time.Second)
		if err := waitForResult(); err != nil || counter.backfillCount.Load() != finalCount || counter.liveCount.Load() != pendingCount {
			t.Errorf("got error %v after %d backfill reads and %d others, expected %d and %d", err, counter.backfillCount.Load(), counter.liveCount.Load(), finalCount, pendingCount)
		}
	})
}
