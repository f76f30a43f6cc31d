package routing_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// startDelayedPeers returns a table of about 430 peers, which answer after getDelay, or never if it is negative.
// The contacts are closest first.
func startDelayedPeers(t *testing.T, mesh *testmesh.Mesh, getDelay func(index int) time.Duration) (*routing.Table, *routing.Prober, []wire.Contact) {
	contacts := make([]wire.Contact, 600)
	for index := range contacts {
		var contact wire.Contact
		contact = mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			if delay := getDelay(slices.Index(contacts, contact)); delay >= 0 {
				time.AfterFunc(delay, func() { request.Reply(new(wire.Pong)) })
			}
		}}).Contact
		contacts[index] = contact
	}
	table := mesh.NewTable(contacts...)
	routing.SortByDistance(contacts, mesh.Requester.Position)
	return table, routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact}), contacts
}

func TestSlowPeersStayUsableAndCauseFewPings(t *testing.T) {
	for name, test := range map[string]struct {
		delay          time.Duration
		fastProbeCount int
		maxPingCount   uint64
	}{
		"3.5 s from the start":     {3500 * time.Millisecond, 0, 30},
		"3.5 s after fast replies": {3500 * time.Millisecond, 50, 80},
		"8 s after fast replies":   {8 * time.Second, 50, 250},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var delay atomic.Int64
			table, prober, contacts := startDelayedPeers(t, mesh, func(int) time.Duration { return time.Duration(delay.Load()) })
			prober.Schedule(contacts[:test.fastProbeCount]...)
			time.Sleep(time.Minute)
			peerCount := table.CountUsable(time.Now())
			mesh.Requester.Counters.SentRequests.Store(0)
			delay.Store(int64(test.delay))
			prober.Schedule(contacts[0])
			time.Sleep(30 * time.Second)
			pingCount, usableCount := mesh.Requester.Counters.SentRequests.Load(), table.CountUsable(time.Now())
			t.Logf("%d pings; %d of %d peers are usable", pingCount, usableCount, peerCount)
			if pingCount > test.maxPingCount || usableCount != peerCount {
				t.Errorf("expected at most %d pings, and every peer usable", test.maxPingCount)
			}
		})
	}
}

func TestPartialOutageCausesFewPings(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, prober, contacts := startDelayedPeers(t, mesh, func(index int) time.Duration { return time.Duration(index%10 - 3) })
		time.Sleep(time.Minute)
		prober.Schedule(contacts[0])
		time.Sleep(30 * time.Second)
		if pingCount := mesh.Requester.Counters.SentRequests.Load(); pingCount > 120 {
			t.Errorf("%d pings, expected at most 120", pingCount)
		}
	})
}

func TestOneSlowPeerTimesOutOnlyOnce(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		delays := map[int]time.Duration{0: 5 * time.Second, 1: -1}
		_, prober, contacts := startDelayedPeers(t, mesh, func(index int) time.Duration { return delays[index] })
		for round := range 3 {
			prober.Schedule(contacts[2:20]...)
			time.Sleep(time.Minute)
			testmesh.RequireEqual(t, "answer before the timeout", prober.Probe(contacts[0]), round > 0)
		}
		start := time.Now()
		prober.Probe(contacts[1])
		testmesh.RequireEqual(t, "timeout of another peer", time.Since(start), 3*time.Second)
	})
}

func TestPeerMovesOnceItsAddressIsSilent(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		moved := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong))).Contact
		table := mesh.NewTable(wire.NewContact(moved.PublicKey, testmesh.GenerateContacts(1)[0].Address))
		routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact}).Schedule(moved)
		time.Sleep(4 * time.Second)
		testmesh.RequireEqual(t, "usable peers", table.FindClosest(0, 2, time.Now()), []wire.Contact{moved})
	})
}
