package bridge

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestRangeEndsOnlyOnceNodesShowItFinal(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 10, BlockInterval: time.Second})
		time.Sleep(time.Second)
		f.config.Last = f.commitSource().Checkpoint().BlockCount() - 1
		_, waitForResult := f.startBridge(time.Hour)
		time.Sleep(2 * time.Minute)
		f.commitSource()
		err, finalCount := waitForResult(), 0
		f.updateNodes(func(_ int, node *fakeNode) {
			if node.status.Version.Size > f.config.Last {
				finalCount++
			}
		})
		if err != nil || finalCount < network.SavedCopies {
			t.Errorf("got error %v, and the range is final on %d nodes, expected at least 8", err, finalCount)
		}
	})
}

// openIdleBridge returns a bridge without running stages, for a mesh with 10 final and 10 pending blocks.
func openIdleBridge(t *testing.T) (*fixture, *bridge, []commitment.Hash) {
	f, hashes := newFixture(t, 8, synthetic.Config{BlockCount: 1}), commitmenttest.GenerateHashes(1, 20)
	f.state = f.signers.BuildState(t, hashes[:10], hashes[10:])
	b, err := openBridge(f.config, f, new(transport.Counters))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.closeFiles)
	b.membership.setValue(membership{})
	return f, b, hashes
}

func TestLaggingBridgeRetractsNoSignedBlock(t *testing.T) {
	type testCase struct {
		age           time.Duration
		forkCount     int
		expectedCount uint64
	}
	runCases(t, map[string]testCase{
		"fresh": {renewalInterval, 0, 20}, "abandoned": {takeoverAge + time.Second, 0, 18}, "reorganized": {time.Second, 1, 19},
	}, func(t *testing.T, test testCase) {
		f, b, hashes := openIdleBridge(t)
		time.Sleep(test.age)
		own := f.signers.BuildState(t, hashes[:10], slices.Concat(hashes[10:18], commitmenttest.GenerateHashes(2, test.forkCount)))
		err := b.advanceCollected(t.Context(), own, true)
		if count := b.tracker.getState().Checkpoint().BlockCount(); err != nil || count != test.expectedCount {
			t.Errorf("got error %v and a state of %d blocks, expected %d", err, count, test.expectedCount)
		}
	})
}

func TestFallbackRetractsNoSignedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, b, hashes := openIdleBridge(t)
		b.tracker.advanceState(f.state)
		time.Sleep(time.Second)
		err := b.advanceCollected(t.Context(), f.signers.BuildState(t, hashes[:10], hashes[10:18]), false)
		if count := b.tracker.getState().Checkpoint().BlockCount(); err != nil || count != 20 {
			t.Errorf("got error %v and a state of %d blocks, expected 20", err, count)
		}
	})
}

func TestBridgeProposesAgainOnlyWithMoreBlocks(t *testing.T) {
	runCases(t, map[string]int{"fewer blocks": 19, "equal blocks": 20}, func(t *testing.T, otherCount int) {
		f, b, hashes := openIdleBridge(t)
		b.tracker.advanceState(f.state)
		time.Sleep(time.Second)
		f.state = f.signers.BuildState(t, hashes[:10], hashes[10:otherCount])
		_, _ = f.OfferItems(t.Context(), f.nodes[0].Contact, f.state, nil)
		_, _ = b.offerItems(t.Context(), f.nodes[0].Contact, b.tracker.getState(), nil)
		startTime := time.Now()
		b.waitForNextCollection(t.Context(), nil, renewalInterval)
		if delay := time.Since(startTime); (delay < time.Second) != (otherCount < 20) {
			t.Errorf("the next collection starts after %v", delay)
		}
	})
}

func TestLongRangeFollowsTilesOfTheMesh(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 16, synthetic.Config{BlockCount: 9000})
		_, hashes, _ := f.source.ReadHashes(t.Context(), 0, 9000)
		current := f.state
		f.state, f.config.First, f.config.Last, f.requiresMeshState = f.signers.BuildState(t, hashes[:100], nil), 0, 99, true
		f.updateNodes(func(_ int, node *fakeNode) { node.outcome = replication.OutcomeDeclined })
		b, waitForResult := f.startBridge(10 * time.Minute)
		time.Sleep(10 * time.Second)
		f.updateNodes(func(_ int, node *fakeNode) { f.state, node.outcome = current, replication.OutcomeConfirmed })
		if err := waitForResult(); err != nil {
			t.Fatalf("got error %v in state %q", err, b.getStatus().State)
		}
		f.checkRecord(f.getBlockID(99), 16)
	})
}
