package bridge

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// requireSentBlocks requires each of the blocks [first, end) on network.SavedCopies reachable nodes, or on all of them.
func (f *fixture) requireSentBlocks(first, end uint64) {
	f.t.Helper()
	for number := first; number < end; number++ {
		id, holderCount, nodeCount := f.getBlockID(number), 0, 0
		f.updateNodes(func(_ int, node *fakeNode) {
			if node.isUnreachable {
				return
			}
			nodeCount++
			if node.held[id] {
				holderCount++
			}
		})
		if holderCount < min(nodeCount, network.SavedCopies) {
			f.t.Fatalf("block %d is on %d of the %d reachable nodes", number, holderCount, nodeCount)
		}
	}
}

// discardBlocks deletes all copies of the blocks [first, end) and of their tiles, so that checkCopies sees only later ones.
func (f *fixture) discardBlocks(first, end uint64) {
	for number := first; number < end; number++ {
		id := f.getBlockID(number)
		f.updateNodes(func(_ int, node *fakeNode) {
			delete(node.held, id)
			delete(node.held, content.TileID(number/commitment.TileSize))
		})
	}
}

// readLog is a source that lists the numbers of the blocks that are read.
type readLog struct {
	source.Source
	mutex   sync.Mutex
	numbers []uint64
}

func (l *readLog) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	l.mutex.Lock()
	l.numbers = append(l.numbers, number)
	l.mutex.Unlock()
	return l.Source.ReadBlock(ctx, number)
}

func (l *readLog) takeNumbers() (numbers []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	numbers, l.numbers = l.numbers, nil
	return numbers
}

func TestCutOffBridgeSendsEveryBlockAndThenPlacesNewestFirst(t *testing.T) {
	runInBothModes(t, testCutOffBridgeSendsEveryBlockAndThenPlacesNewestFirst)
}

func testCutOffBridgeSendsEveryBlockAndThenPlacesNewestFirst(t *testing.T, newFixture fixtureFactory) {
	runCases(t, map[string]int{"2%": 2, "30%": 30, "50%": 50}, func(t *testing.T, percent int) {
		f := newFixture.newGrowingFixture(t, 500*time.Millisecond)
		reads := &readLog{Source: f.source}
		f.config.Source = reads
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		savedCount := b.getStatus().SavedCount
		f.keepReachable(percent)
		f.updateListing()
		f.followSource(3 * time.Minute)
		time.Sleep(10 * time.Second)
		assertCutOff(t, b, savedCount)
		status := b.getStatus()
		f.requireSentBlocks(savedCount, status.CommittedCount)
		reads.takeNumbers()
		time.Sleep(time.Minute)
		if readCount := len(reads.takeNumbers()); status.InFlightCount > 0 || readCount > 0 {
			t.Fatalf("the idle bridge holds %d records, and read %d again", status.InFlightCount, readCount)
		}

		f.discardBlocks(savedCount, status.CommittedCount)
		f.keepReachable(100)
		f.updateListing()
		time.Sleep(20 * time.Second)
		assertAllSaved(t, b)
		f.checkCopies(status.CommittedCount, 16)
		numbers := reads.takeNumbers()
		if first := numbers[:minUnsavedWindow]; slices.Min(first) < slices.Max(numbers[minUnsavedWindow:]) {
			t.Errorf("blocks %v of %d were read first, expected the newest", first, status.CommittedCount)
		}
	})
}

func TestSentClaimsAreBounded(t *testing.T) {
	const boundary = maxCursorLag + maxWindowSize
	claims := newTracker(units.BlockRange{Last: units.NoLastBlock}, 0)
	claims.initialSize = boundary + 10*commitment.TileSize
	for number := uint64(boundary - 1); number <= claims.initialSize; number++ {
		sent := claims.appendClaim(nil, recordKey{number: number}, ledger.Hash{})[0]
		claims.markSent(sent)
		claims.finishClaim(sent)
	}
	if claims.forgetDistantClaims(); len(claims.claims) != 2 {
		t.Errorf("%d claims remain, expected one within reach of backfill and one of a new block", len(claims.claims))
	}
}
