package bridge

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func runCases[T any](t *testing.T, cases map[string]T, runCase func(*testing.T, T)) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) { runInBubble(t, func(t *testing.T) { runCase(t, testCase) }) })
	}
}

func TestLoadedMeshGetsExactlyTheClosestOwners(t *testing.T) {
	runInBothModes(t, testLoadedMeshGetsExactlyTheClosestOwners)
}

func testLoadedMeshGetsExactlyTheClosestOwners(t *testing.T, newFixture fixtureFactory) {
	runCases(t, map[string]func(*fixture, int, *fakeNode){
		"idle":            func(*fixture, int, *fakeNode) {},
		"unevenly slow":   func(_ *fixture, index int, node *fakeNode) { node.latency = time.Duration(4+index%4) * time.Second },
		"stalled at once": func(f *fixture, _ int, _ *fakeNode) { f.resumeTime = time.Now().Add(15 * time.Second) },
	}, func(t *testing.T, applyLoad func(*fixture, int, *fakeNode)) {
		f := newFixture(t, 40, synthetic.Config{BlockCount: 1000})
		_, waitForResult := f.startBridge(2 * time.Minute)
		time.Sleep(50 * time.Millisecond)
		f.updateNodes(func(index int, node *fakeNode) { applyLoad(f, index, node) })
		if err := waitForResult(); err != nil {
			t.Fatal(err)
		}
		f.checkCopies(1000, 16)
	})
}

func TestFaultyOwnersAreReplaced(t *testing.T) {
	runInBothModes(t, testFaultyOwnersAreReplaced)
}

func testFaultyOwnersAreReplaced(t *testing.T, newFixture fixtureFactory) {
	runCases(t, map[string]func(*fakeNode){
		"dead":          func(node *fakeNode) { node.latency, node.err = 3*time.Second, transport.ErrTimeout },
		"paused":        func(node *fakeNode) { node.latency = time.Hour },
		"wrong proof":   func(node *fakeNode) { node.err = record.ErrInvalidConfirmation },
		"retry forever": func(node *fakeNode) { node.outcome = replication.OutcomeRetry },
		"declining":     func(node *fakeNode) { node.outcome = replication.OutcomeDeclined },
		"zero radius":   func(node *fakeNode) { node.outcome, node.status.Radius = replication.OutcomeDeclined, 0 },
	}, func(t *testing.T, injectFault func(*fakeNode)) {
		f := newFixture(t, 200, synthetic.Config{BlockCount: 600})
		f.updateNodes(func(index int, node *fakeNode) {
			if index%3 == 0 {
				injectFault(node)
			}
		})
		f.publishRange(30 * time.Second)
		f.checkCopies(600, 40)
	})
}

func TestBackfillSendsEachOwnerAboutOneBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, offerCount := newFixture(t, 2000, synthetic.Config{BlockCount: 1000}), 0
		f.publishRange(time.Minute)
		f.updateNodes(func(_ int, node *fakeNode) { offerCount += node.offerCount })
		if offerCount > 2100 {
			t.Errorf("2000 nodes got %d offers for 16,000 copies, expected at most 2100", offerCount)
		}
	})
}

func TestBlockedPublishingResumes(t *testing.T) {
	runInBothModes(t, testBlockedPublishingResumes)
}

func testBlockedPublishingResumes(t *testing.T, newFixture fixtureFactory) {
	type shortage struct {
		nodeCount     int
		restrictNode  func(*fakeNode)
		expectedState string
	}
	runCases(t, map[string]shortage{
		"7 nodes":     {7, func(*fakeNode) {}, StateTooFewNodes},
		"dead nodes":  {20, func(node *fakeNode) { node.latency, node.err = 3*time.Second, transport.ErrTimeout }, StateTooFewNodes},
		"one address": {20, func(node *fakeNode) { node.Address = netip.MustParseAddrPort("192.0.2.1:9000") }, StateTooFewNodes},
		"no room":     {20, func(node *fakeNode) { node.outcome = replication.OutcomeDeclined }, StateMeshFull},
		"full flag":   {20, func(node *fakeNode) { node.outcome, node.status.Flags = replication.OutcomeDeclined, wire.FlagFull }, StateMeshFull},
	}, func(t *testing.T, testCase shortage) {
		f := newFixture(t, testCase.nodeCount, synthetic.Config{BlockCount: 50})
		f.updateNodes(func(_ int, node *fakeNode) { testCase.restrictNode(node) })
		b, waitForResult := f.startBridge(2 * time.Minute)
		time.Sleep(10 * time.Second)
		for range 100 {
			if status := b.getStatus(); status.State != testCase.expectedState || status.SavedCount != 0 || status.Cursor != 0 {
				t.Fatalf("got status %+v, expected state %q and nothing saved", status, testCase.expectedState)
			}
			time.Sleep(70 * time.Millisecond)
		}
		f.addNodes(8)
		if err := waitForResult(); err != nil || len(f.listHolderRanks(f.getBlockID(49))) < 8 {
			t.Errorf("got error %v and status %+v, expected every block to be saved", err, b.getStatus())
		}
	})
}

func TestFullMeshGivesNewSpaceToOldestBlocks(t *testing.T) {
	runInBothModes(t, testFullMeshGivesNewSpaceToOldestBlocks)
}

func testFullMeshGivesNewSpaceToOldestBlocks(t *testing.T, newFixture fixtureFactory) {
	runCases(t, map[string]synthetic.Config{
		"backfill":   {BlockCount: 1500},
		"new blocks": {BlockCount: 50, BlockInterval: 50 * time.Millisecond},
	}, func(t *testing.T, ledgerConfig synthetic.Config) {
		f := newFixture(t, 8, ledgerConfig)
		f.config.Last = units.NoLastBlock
		f.updateNodes(func(_ int, node *fakeNode) { node.capacity = 100 })
		b, _ := f.startBridge(time.Hour)
		followSource := func() Status {
			for range 30 {
				f.commitSource()
				time.Sleep(time.Second)
			}
			return b.getStatus()
		}
		if status := followSource(); status.State != StateMeshFull || status.InFlightCount > minOrderedWindow+1 {
			t.Errorf("got status %+v, expected a full mesh and at most %d blocks and a tile in flight", status, minOrderedWindow)
		}
		f.updateNodes(func(_ int, node *fakeNode) { node.capacity = 400 })
		if status := followSource(); status.State != StateMeshFull || status.Cursor < 300 {
			t.Errorf("got status %+v, expected a full mesh that has the oldest 300 blocks among its 400 records", status)
		}
	})
}

func TestLaterRangePublishesTileThatNodesSkip(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 9000})
		f.config.First = 8990
		f.updateNodes(func(index int, node *fakeNode) { node.staleSize = 300 * uint64(min(index, 1)) })
		f.publishRange(time.Minute)
		f.checkRecord(content.TileID(1), 16)
	})
}

func TestPendingBlocksArePlacedAgainAfterReorganization(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 250, BlockInterval: 12 * time.Second, ReorgDepth: 2, ReorgPeriod: 4})
		f.config.Last = units.NoLastBlock
		b, _ := f.startBridge(time.Hour)
		placedIDs := map[content.ID]bool{}
		for range 16 {
			checkpoint := f.commitSource().Checkpoint()
			time.Sleep(11 * time.Second)
			for number := range checkpoint.BlockCount() {
				id := f.getBlockID(number)
				placedIDs[id] = true
				f.checkRecord(id, 16)
			}
			if status := b.getStatus(); status.State != StateFollowing || status.Cursor != checkpoint.Size || status.SavedCount != checkpoint.BlockCount() {
				t.Fatalf("got status %+v for %d final and %d pending blocks", status, checkpoint.Size, checkpoint.PendingCount)
			}
			time.Sleep(time.Second)
		}
		if uint64(len(placedIDs)) == b.getStatus().SavedCount {
			t.Error("the source replaced no block")
		}
		f.checkCopies(256, 16)
	})
}

func TestNewBlockOvertakesBackfill(t *testing.T) {
	runInBothModes(t, testNewBlockOvertakesBackfill)
}

func testNewBlockOvertakesBackfill(t *testing.T, newFixture fixtureFactory) {
	runInBubble(t, func(t *testing.T) {
		const blockCount = 1000 * transfersPerQueue // 8 rounds of full batches.
		f := newFixture(t, 16, synthetic.Config{BlockCount: blockCount, BlockInterval: time.Second})
		f.config.Last = units.NoLastBlock
		f.updateNodes(func(_ int, node *fakeNode) { node.latency = 5 * time.Second })
		b, _ := f.startBridge(time.Hour)
		time.Sleep(9 * time.Second)
		f.commitSource()
		time.Sleep(12 * time.Second)
		if ranks, status := f.listHolderRanks(f.getBlockID(blockCount)), b.getStatus(); len(ranks) != 16 || status.SavedCount > blockCount*3/4 {
			t.Errorf("the new block has %d copies at status %+v, expected 16 during backfill", len(ranks), status)
		}
	})
}

// faultySource modifies the result of reading one block.
type faultySource struct {
	source.Source
	number      uint64
	modifyBlock func(*ledger.Block) error
}

func (s faultySource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	block, err := s.Source.ReadBlock(ctx, number)
	if err == nil && number == s.number {
		err = s.modifyBlock(&block)
	}
	return block, err
}

func failRead(*ledger.Block) error { return errors.New("corrupt entry") }

func TestInvalidSourceBlockIsAnError(t *testing.T) {
	runCases(t, map[string]func(*ledger.Block) error{
		"header":     func(block *ledger.Block) error { block.Header[40] ^= 1; return nil },
		"body":       func(block *ledger.Block) error { block.Body = append(block.Body, 0); return nil },
		"receipts":   func(block *ledger.Block) error { block.Receipts = nil; return nil },
		"unreadable": failRead,
	}, func(t *testing.T, modifyBlock func(*ledger.Block) error) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 30})
		f.config.Source = faultySource{f.source, 17, modifyBlock}
		_, waitForResult := f.startBridge(time.Minute)
		if err := waitForResult(); err == nil || !strings.Contains(err.Error(), "block 17") || f.listHolderRanks(f.getBlockID(17)) != nil {
			t.Errorf("got error %v, expected one that names block 17, and no copy of it", err)
		}
	})
}

func TestUnsuitableSourceIsAnError(t *testing.T) {
	runCases(t, map[string]synthetic.Config{
		"another chain": {Seed: 9, BlockCount: 30, BlockSize: synthetic.MinBlockSize},
		"too short":     {BlockCount: 29, BlockSize: synthetic.MinBlockSize},
	}, func(t *testing.T, other synthetic.Config) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 30})
		f.config.Source = newFixture(t, 0, other).source
		_, waitForResult := f.startBridge(time.Minute)
		if err := waitForResult(); err == nil || !strings.Contains(err.Error(), "source") {
			t.Errorf("got error %v, expected one about the source", err)
		}
	})
}

func TestCursorResumesOnlyAnUnfinishedRange(t *testing.T) {
	runInBothModes(t, testCursorResumesOnlyAnUnfinishedRange)
}

func testCursorResumesOnlyAnUnfinishedRange(t *testing.T, newFixture fixtureFactory) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 400})
		f.config.DataDirectory, f.config.Source = t.TempDir(), faultySource{f.source, 300, failRead}
		if _, waitForResult := f.startBridge(time.Minute); waitForResult() == nil {
			t.Fatal("an unreadable block did not stop the bridge")
		}
		f.config.Source = f.source
		f.updateNodes(func(_ int, node *fakeNode) { clear(node.held) })
		f.publishRange(time.Minute)
		if below, at := f.listHolderRanks(f.getBlockID(299)), f.listHolderRanks(f.getBlockID(300)); len(below) != 0 || len(at) != 16 {
			t.Errorf("blocks 299 and 300 got %d and %d copies, expected 0 and 16", len(below), len(at))
		}
		f.publishRange(time.Minute)
		f.checkCopies(400, 16)
	})
}

func TestCursorWaitsForTileAndFinality(t *testing.T) {
	signers, hashes := commitmenttest.NewSigners(1), commitmenttest.GenerateHashes(1, 270)
	progress := newTracker(units.BlockRange{Last: units.NoLastBlock}, 250)
	progress.advanceState(signers.BuildState(t, hashes[:260], hashes[260:]))
	claims := progress.claimSpan(0, 270)
	for _, claimed := range claims[1:] {
		progress.markSaved(claimed)
	}
	if cursor := progress.getCursor(); !claims[0].isTile || cursor != 250 {
		t.Errorf("got cursor %d while the tile is not saved, expected 250", cursor)
	}
	progress.markSaved(claims[0])
	if progress.getCursor() != 260 {
		t.Errorf("got cursor %d, expected the final size 260", progress.getCursor())
	}
}

func TestLoadCursorRefusesInvalidFiles(t *testing.T) {
	directory := t.TempDir()
	for _, document := range []string{``, `{"version":2,"next_block":15}`, `{"version":1,"next_block":9}`, `{"version":1,"next_block":22}`} {
		if err := os.WriteFile(filepath.Join(directory, "cursor-10-20.json"), []byte(document), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadCursor(directory, units.BlockRange{First: 10, Last: 20}, Selection{}); err == nil {
			t.Errorf("cursor %q was accepted", document)
		}
	}
}
