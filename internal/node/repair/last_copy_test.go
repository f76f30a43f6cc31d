package repair_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestLastHolderRepairsOverSlowUplink(t *testing.T) {
	const bytesPerSecond = 128_000 / 8
	for name, test := range map[string]struct{ uploadLimit, linkRate int64 }{
		"upload limit": {uploadLimit: bytesPerSecond},
		"link rate":    {linkRate: bytesPerSecond * 5 / 8},
		"72 kbit link": {linkRate: 9000},
		"64 kbit link": {linkRate: 8000},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			others := mesh.StartNodes(12, nil)
			holder := mesh.StartNodes(1, func(config *node.Config) { config.UploadLimit = test.uploadLimit })[0]
			history := testmesh.NewLedger(t, mesh.Signers, 4, 4, 200_000)
			holder.StoreRecords(history.State, history.Records...)
			mesh.SetLink(holder.Address.Addr(), netsim.Config{RTT: testmesh.RoundTrip, Uplink: test.linkRate})
			waitForCopies(t, 5*time.Minute, others, 1, history.Records...)
		})
	}
}

func TestStarvedOfferUsesUrgentThrottle(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		newThrottle := func(bytesPerSecond int) transport.Throttle {
			return func(_ context.Context, _ netip.AddrPort, byteCount int) (int, error) {
				grantedCount := min(byteCount, 1000)
				time.Sleep(time.Duration(grantedCount) * time.Second / time.Duration(bytesPerSecond))
				return grantedCount, nil
			}
		}
		receiver, history, sender := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000), mesh.Requester.Sender
		sender.Throttle = newThrottle(2000)
		result, err := sender.Offer(t.Context(), receiver.Contact, history.State, testmesh.NewItems(history.Records...), false)
		testmesh.RequireEqual(t, "failure due to the throttle", err != nil && result.Pace.IsThrottled(), true)

		sender.UrgentThrottle = newThrottle(20_000)
		result, err = sender.Offer(t.Context(), receiver.Contact, history.State, testmesh.NewItems(history.Records...), false)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "outcome", result.Outcomes[0], replication.OutcomeConfirmed)
	})
}

func TestLateNodeRepairsLastCopyAtOnce(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes, history := mesh.StartNodes(40, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		repairer := newRepairer(t, mesh, history, mesh.ListContacts())
		for _, holder := range nodes {
			holder.StoreRecords(history.State)
		}
		go repairer.RunWithLateness(t.Context(), 40*time.Millisecond)
		// The first pass that plans the record is at 20 s, and the next regular one at 40 s.
		waitForCopies(t, 26*time.Second, nodes, 1, history.Records...)
	})
}

func TestLateNodePlansAtOnceAfterFailureOfPartner(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(network.SavedCopies-1, 1, 100)
		repairer := newRepairer(t, mesh, history, mesh.ListContacts())
		go repairer.RunWithLateness(t.Context(), 40*time.Millisecond)
		time.Sleep(65 * time.Second)
		testmesh.RequireEqual(t, "BelowSavedCount", repairer.GetSummary().BelowSavedCount, 0)
		nodes[0].Stop()
		repairer.Table.RecordFailure(nodes[0].Contact, time.Now())
		testmesh.WaitUntil(t, 2*time.Second, "the record counts as unsaved", func() bool { return repairer.GetSummary().BelowSavedCount == 1 })
	})
}

func TestRestartedNodeRepairsLastCopyAtOnce(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(80, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		time.Sleep(30 * time.Second)
		nodes[0].StoreRecords(history.State, history.Records...)
		nodes[0].Stop()
		nodes[0].Start()
		time.Sleep(20 * time.Second)
		if copyCount := testmesh.CountCopies(nodes, history.Records...)[0]; copyCount < network.SavedCopies-1 {
			t.Errorf("the record has %d copies 20 s after the start, expected at least 7", copyCount)
		}
	})
}

// A receiver stores nothing until its whole batch has arrived.
func TestLastCopyDoesNotWaitForOtherRecordsOfItsBatch(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		receivers, history := mesh.StartNodes(12, nil), testmesh.NewLedger(t, mesh.Signers, 16, 16, 100_000)
		holders := mesh.StartNodes(3, func(config *node.Config) { config.UploadLimit = 200_000 })
		lastCopy, others := history.Records[:1], history.Records[1:]
		holders[0].StoreRecords(history.State, history.Records...)
		for _, holder := range holders[1:] {
			holder.StoreRecords(history.State, others...)
		}
		testmesh.WaitUntil(t, time.Minute, "a receiver has a record", func() bool {
			return slices.Max(testmesh.CountCopies(receivers, history.Records...)) > 0
		})
		testmesh.RequireEqual(t, "a receiver has the last copy", testmesh.CountCopies(receivers, lastCopy...)[0] > 0, true)
		testmesh.RequireEqual(t, "most copies of another record at receivers", slices.Max(testmesh.CountCopies(receivers, others...)), 0)
		waitForCopies(t, 5*time.Minute, receivers, network.SavedCopies, history.Records...)
	})
}

// Sending all of them to each of 6 owners at once takes 30 s.
func TestConcurrentOffersCarryDifferentLastCopies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		receivers, history := mesh.StartNodes(12, nil), testmesh.NewLedger(t, mesh.Signers, 32, 32, 60_000)
		holder := mesh.StartNodes(1, func(config *node.Config) { config.UploadLimit = 500_000 })[0]
		holder.StoreRecords(history.State, history.Records...)
		time.Sleep(11 * time.Second) // A new record's first plan is after 10 s.
		waitForCopies(t, 20*time.Second, receivers, 1, history.Records...)
	})
}
