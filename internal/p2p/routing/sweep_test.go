package routing_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const deadPeerCount = 100

// startOutage probes one of the dead peers of a table that has one live peer.
func startOutage(t *testing.T, mesh *testmesh.Mesh, arePartners bool) (*routing.Table, *routing.Prober, wire.Contact) {
	live, dead := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong))), testmesh.GenerateContacts(deadPeerCount)
	table := mesh.NewTable(append(dead, live.Contact)...)
	table.SetPartners(func(wire.Contact) bool { return arePartners })
	time.Sleep(time.Minute)
	prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact})
	prober.Schedule(dead[0])
	return table, prober, live.Contact
}

func TestSweepFindsEveryDeadPeer(t *testing.T) {
	for name, test := range map[string]struct {
		arePartners                 bool
		referralsPerSecond, seconds int
	}{
		"partners":           {true, 0, 20},
		"peers of busy node": {false, 20, 20},
		"peers at peak load": {false, 6, 20},
		"peers of idle node": {false, 0, 20},
	} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			table, prober, live := startOutage(t, mesh, test.arePartners)
			for range test.seconds {
				for range test.referralsPerSecond {
					prober.ObserveReferral()
				}
				time.Sleep(time.Second)
			}
			synctest.Wait()
			testmesh.RequireEqual(t, "usable "+name, table.FindClosest(0, deadPeerCount+1, time.Now()), []wire.Contact{live})
		})
	}
}

func TestSweepOfIdleNodeIsPacedWhilePeersAnswer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const intervalCount = 30
		table, prober, live := startOutage(t, mesh, false)
		for range intervalCount {
			prober.Schedule(live)
			time.Sleep(liveness.SweepInterval)
		}
		if downCount := deadPeerCount + 1 - table.CountUsable(time.Now()); downCount > intervalCount {
			t.Errorf("%d peers were probed in %d intervals", downCount, intervalCount)
		}
	})
}

func TestSecondOutageDuringSweepIsDetected(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Second, 115 * time.Second} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			contacts, peers := testmesh.GenerateContacts(40), make([]*testmesh.Peer, 60)
			for index := range peers {
				peers[index] = mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong)))
				contacts = append(contacts, peers[index].Contact)
			}
			table := mesh.NewTable(contacts...)
			time.Sleep(time.Minute)
			prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact})
			prober.Schedule(append(contacts[:8:8], peers[1].Contact)...)
			time.Sleep(delay)
			for _, peer := range peers[1:] {
				peer.Stop()
			}
			time.Sleep(liveness.SweepMinAge)
			prober.Schedule(peers[1].Contact)
			time.Sleep(3 * time.Minute)
			testmesh.RequireEqual(t, "usable peer count", table.CountUsable(time.Now()), 1)
		})
	}
}

func TestRepeatedSweepsReachDistantPeers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const peerCount, failureCount = 60, 10
		peers, table := map[wire.Contact]*testmesh.Peer{}, mesh.NewTable()
		for range peerCount {
			peer := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong)))
			peers[peer.Contact] = peer
			table.RecordAnswer(peer.Contact, wire.Status{}, time.Now())
		}
		contacts := table.FindClosest(table.GetPosition(), peerCount, time.Now())
		for _, distant := range contacts[peerCount-failureCount:] {
			peers[distant].Stop()
		}
		time.Sleep(time.Minute)
		prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact})
		prober.Schedule(contacts[:peerCount-failureCount]...)
		for _, neighbor := range contacts[:failureCount] {
			time.Sleep(30 * time.Second)
			peers[neighbor].Stop()
			prober.Schedule(neighbor)
		}
		time.Sleep(30 * time.Second)
		testmesh.RequireEqual(t, "usable peer count", table.CountUsable(time.Now()), peerCount-2*failureCount)
	})
}
