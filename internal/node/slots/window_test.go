package slots

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// testWindow is the window of slot 3, on a ledger that grows.
type testWindow struct {
	window
	t       *testing.T
	signers *commitmenttest.Signers
	now     time.Time
}

func newTestWindow(t *testing.T, firstNumber uint64) *testWindow {
	return &testWindow{window: window{slot: 3, firstNumber: firstNumber}, t: t, signers: commitmenttest.NewSigners(1), now: time.Unix(1, 0)}
}

func (w *testWindow) growLedger(blockCount int) {
	w.applyState(w.signers.BuildState(w.t, commitmenttest.GenerateHashes(1, blockCount), nil), func(content.ID) bool { return false }, w.now)
}

// runFills completes every due fill with a block of size bytes, or fails it if size is 0. It returns their count.
func (w *testWindow) runFills(size int) (fillCount int) {
	for selected, _ := w.selectFill(w.now); selected != nil; selected, _ = w.selectFill(w.now) {
		var entry *cache.Entry
		if size > 0 {
			entry = &cache.Entry{Record: &record.Record{Payload: make([]byte, size)}}
		}
		w.finishFill(selected, entry, w.now)
		fillCount++
	}
	return fillCount
}

func (w *testWindow) requireStart(reason string, firstNumber uint64) {
	w.t.Helper()
	if start := w.computeStart(); start != wire.NewSlotStart(firstNumber) {
		w.t.Fatalf("%s: the slot starts at block %d, expected %d", reason, start-1, firstNumber)
	}
}

func TestStartChangesOnlyWithAGap(t *testing.T) {
	w := newTestWindow(t, 1000)
	fillCount := 0
	for blockCount := 1000; blockCount <= 1320; blockCount += 4 {
		w.growLedger(blockCount)
		w.requireStart("during a fill", 1000)
		fillCount += w.runFills(1)
	}
	if fillCount != 20 || len(w.blocks) > 17 || wire.IsInSlotWindow(w.blocks[0].number-wire.SlotCount, w.committedCount) {
		t.Fatalf("%d fills left %d blocks from %d on, expected 20 and the whole window", fillCount, len(w.blocks), w.blocks[0].number)
	}
	w.growLedger(1332)
	w.runFills(0)
	w.requireStart("after a failure", 1332)
	w.now = w.now.Add(minRetryDelay)
	w.runFills(1)
	w.requireStart("after the retry", 1000)
	w.growLedger(1348)
	w.skipMissingBlocks()
	if w.runFills(1) > 0 {
		t.Fatal("a skipped block was fetched")
	}
	w.requireStart("after a skipped block", 1348)
}

func TestLargeBlocksShortenTheWindow(t *testing.T) {
	w := newTestWindow(t, 0)
	w.growLedger(wire.SlotDepth)
	w.runFills(maxHeldSize / 4)
	w.requireStart("with room for 4 blocks", wire.SlotDepth-5*wire.SlotCount+4)
}

func TestImportIsFetchedOnlyAfterItsLastCheckpoint(t *testing.T) {
	w := newTestWindow(t, 0)
	for blockCount := 1000; blockCount <= 5000; blockCount += 1000 {
		w.growLedger(blockCount)
		if w.now = w.now.Add(importDelay / 2); w.runFills(1) > 0 {
			t.Fatalf("a fill started at %d blocks", blockCount)
		}
	}
	w.now = w.now.Add(importDelay / 2)
	if fillCount := w.runFills(1); fillCount < wire.SlotDepth/wire.SlotCount {
		t.Errorf("%d fills followed the import, expected the whole window", fillCount)
	}
}

func TestAddedAndReplacedBlocksSpread(t *testing.T) {
	w := newTestWindow(t, 0)
	hashes := commitmenttest.GenerateHashes(1, 10)
	for _, test := range []struct {
		name        string
		unconfirmed []ledger.Hash
		// firstNumber is 0 if no block spreads.
		firstNumber uint64
	}{
		{"start", []ledger.Hash{{1}, {2}}, 0},
		{"same blocks", []ledger.Hash{{1}, {2}}, 0},
		{"new block", []ledger.Hash{{1}, {2}, {3}}, 12},
		{"reorganization", []ledger.Hash{{1}, {4}, {5}, {6}}, 11},
	} {
		w.applyState(w.signers.BuildState(t, nil, hashes, test.unconfirmed...), func(content.ID) bool { return false }, w.now)
		var firstNumber uint64
		if w.now.Before(w.spreadEnd) {
			firstNumber = w.firstSpreadingNumber
		}
		if firstNumber != test.firstNumber {
			t.Errorf("%s: blocks spread from number %d, expected %d", test.name, firstNumber, test.firstNumber)
		}
		w.now = w.now.Add(spreadTime)
	}
}
