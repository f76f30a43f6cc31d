package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

type forwardingBehavior uint8

const (
	forwardingHonest forwardingBehavior = iota
	// forwardingUnsupported is that of e161c7d, and of a node that is short of its monthly upload.
	forwardingUnsupported
	// The others accept a permit. They then never answer, answer without a confirmation, or
	// relay one whose signer is the recipient's key but not at the recipient's address.
	forwardingStalled
	forwardingRefused
	forwardingImpersonating
)

func (f *fixture) RequestForward(
	ctx context.Context, forwarder, recipient wire.Contact, items []replication.Item,
) ([]bool, error) {
	f.mutex.Lock()
	node, state := *f.findNode(forwarder), f.state
	for _, item := range items {
		if !node.permits[item.Describe().ID] {
			f.t.Errorf("%v has no permit for record %v", forwarder, item.Describe().ID)
		}
	}
	f.mutex.Unlock()
	isConfirmed := make([]bool, len(items))
	switch {
	case node.forwarding == forwardingStalled || node.isUnreachable:
		<-ctx.Done()
		return nil, ctx.Err()
	case node.forwarding == forwardingRefused:
		return nil, replication.ErrNotForwarded
	}
	result, err := f.deliverItems(ctx, recipient, state, items)
	for index := range isConfirmed {
		isDelivered := err == nil && result.Outcomes[index] == replication.OutcomeConfirmed
		isConfirmed[index] = isDelivered || node.forwarding == forwardingImpersonating
	}
	return isConfirmed, nil
}

func TestForwardingPlacesAllCopiesWhateverAThirdOfTheNodesDo(t *testing.T) {
	const blockCount = 300
	for name, test := range map[string]struct {
		breakNode func(*fakeNode)
		// maxUploads is the copies for each record that the bridge may send itself.
		maxUploads  float64
		maxDuration time.Duration
		maxRank     int
	}{
		"nothing":         {func(node *fakeNode) { node.forwarding = forwardingHonest }, 2, 5 * time.Second, 16},
		"old release":     {func(node *fakeNode) { node.forwarding = forwardingUnsupported }, 3.5, 5 * time.Second, 16},
		"refusal":         {func(node *fakeNode) { node.forwarding = forwardingRefused }, 5, 5 * time.Second, 16},
		"stalled forward": {func(node *fakeNode) { node.forwarding = forwardingStalled }, 5, 40 * time.Second, 16},
		"stalled offer":   {func(node *fakeNode) { node.latency = time.Hour }, 5, 60 * time.Second, 48},
		"unreachable":     {func(node *fakeNode) { node.isUnreachable = true }, 3, 40 * time.Second, 48},
		"false proof":     {func(node *fakeNode) { node.err = record.ErrInvalidConfirmation }, 5, 10 * time.Second, 48},
		"endless retry":   {func(node *fakeNode) { node.outcome = replication.OutcomeRetry }, 5, 40 * time.Second, 48},
		"no space":        {func(node *fakeNode) { node.outcome = replication.OutcomeDeclined }, 5, 10 * time.Second, 48},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f := newFixture(t, 90, synthetic.Config{BlockCount: blockCount})
				f.config.Forwards = true
				f.updateNodes(func(index int, node *fakeNode) {
					if index%3 == 0 {
						test.breakNode(node)
					}
				})
				startTime := time.Now()
				f.publishRange(test.maxDuration)
				f.checkCopies(blockCount, test.maxRank)
				uploads := float64(f.uploadedCount) / (blockCount + 1)
				t.Logf("%.2f uploads for each record, in %v", uploads, time.Since(startTime))
				if uploads > test.maxUploads {
					t.Errorf("the bridge sent %.2f copies of each record, expected at most %v", uploads, test.maxUploads)
				}
			})
		})
	}
}

func TestSlowUplinkMakesTheBridgeSendNoFurtherCopies(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const blockCount = 200
		f := newFixture(t, 60, synthetic.Config{BlockCount: blockCount})
		f.config.Forwards = true
		f.uploadDelay = 10 * time.Second
		f.publishRange(2 * time.Minute)
		if expected := forwarderCount * blockCount; f.uploadedCount != expected {
			t.Errorf("the bridge sent %d copies, expected %d", f.uploadedCount, expected)
		}
	})
}

func TestBridgeSendsAllCopiesIfNoNodeForwards(t *testing.T) {
	for _, behavior := range []forwardingBehavior{forwardingUnsupported, forwardingStalled, forwardingRefused} {
		runInBubble(t, func(t *testing.T) {
			f := newFixture(t, 60, synthetic.Config{BlockCount: 100})
			f.config.Forwards = true
			f.updateNodes(func(_ int, node *fakeNode) { node.forwarding = behavior })
			f.publishRange(time.Minute)
			f.checkCopies(100, 16)
		})
	}
}

func TestRelayedProofOfAnUnreachableAddressIsNoCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 60, synthetic.Config{BlockCount: 100})
		f.config.Forwards = true
		f.updateNodes(func(index int, node *fakeNode) {
			node.forwarding = forwardingImpersonating
			node.isUnreachable = index%3 == 0
		})
		f.publishRange(time.Minute)
		f.checkCopies(100, 48)
	})
}

// The forwarders relay proofs for both sides of the partition, but the bridge reaches only one.
func TestPartitionDuringForwardingSavesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const blockCount = 300
		f := newFixture(t, 100, synthetic.Config{BlockCount: blockCount})
		f.config.Forwards = true
		f.updateNodes(func(_ int, node *fakeNode) { node.forwarding = forwardingImpersonating })
		b, waitForResult := f.startBridge(3 * time.Minute)
		for f.listHolderRanks(f.getBlockID(0)) == nil {
			time.Sleep(tickInterval)
		}
		f.keepReachable(45)
		time.Sleep(time.Minute)
		assertCutOff(t, b, 0)
		f.keepReachable(100)
		if err := waitForResult(); err != nil {
			t.Fatal(err)
		}
		f.checkSaved(b.getRange())
	})
}

func TestStalledTransfersLeaveRoomForOthers(t *testing.T) {
	limits, now := newAdmission(), time.Now()
	var transfers []*transfer
	for range minTransferCount {
		transfers = append(transfers, &transfer{priority: priorityBackfill, byteCount: 1})
		limits.addTransfer(transfers[len(transfers)-1])
	}
	limits.markStalled(transfers[0])
	if !limits.admitTransfer(new(peer), priorityBackfill, now) {
		t.Error("a stalled transfer keeps its replacement from starting")
	}
	limits.addTransfer(&transfer{priority: priorityBackfill, byteCount: 1})
	limits.removeTransfer(transfers[0], false, now)
	if limits.admitTransfer(new(peer), priorityBackfill, now) {
		t.Errorf("a transfer starts beside %d that are not stalled", minTransferCount)
	}
}
