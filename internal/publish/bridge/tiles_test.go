package bridge

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

func TestSkippedTilesOfNonFinalBlocksSurviveRestart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 9000})
		f.config.First, f.config.DataDirectory = 8990, t.TempDir()
		f.updateNodes(func(_ int, node *fakeNode) { node.staleSize, node.outcome = 256, replication.OutcomeDeclined })
		if _, waitForResult := f.startBridge(time.Second); waitForResult() == nil {
			t.Fatal("a full mesh saved the range")
		}
		f.updateNodes(func(_ int, node *fakeNode) { node.staleSize, node.outcome = 0, replication.OutcomeConfirmed })
		f.publishRange(time.Minute)
		f.checkRecord(content.TileID(1), 16)
		f.checkRecord(content.TileID(2), 16)
	})
}

func TestAnyRangePublishesTileThatOneNodeRequests(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 9000})
		f.config.Last = 10
		f.nodes[3].status.OldestNeededTile, f.nodes[4].status.OldestNeededTile = 1+2, 1<<60
		f.publishRange(time.Minute)
		f.checkRecord(content.TileID(2), 16)
	})
}

func TestNoOfferBeforeSkippedTilesAreStored(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 9000})
		f.config.First, f.config.DataDirectory = 8990, t.TempDir()
		f.updateNodes(func(_ int, node *fakeNode) { node.staleSize, node.isUnlisted = 256, true })
		b, waitForResult := f.startBridge(time.Minute)
		// The signers answer before the nodes do. A directory at the file's path fails each write.
		if err := errors.Join(b.advanceState(f.state), os.Mkdir(b.neededTiles.path, 0o700)); err != nil {
			t.Fatal(err)
		}
		f.updateNodes(func(_ int, node *fakeNode) { node.isUnlisted = false })
		time.Sleep(20 * time.Second)
		f.updateNodes(func(index int, node *fakeNode) {
			if node.offerCount > 0 {
				t.Errorf("node %d got %d offers, expected none", index, node.offerCount)
			}
		})
		if err := errors.Join(os.Remove(b.neededTiles.path), waitForResult()); err != nil {
			t.Fatal(err)
		}
		f.checkRecord(content.TileID(1), 16)
	})
}
