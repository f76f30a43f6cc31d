package routing_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/wire"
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

func TestOneFailedProbeDetectsGroupOutage(t *testing.T) {
	for name, test := range map[string]struct {
		arePartners                 bool
		referralsPerSecond, seconds int
	}{
		"partners":           {true, 0, 20},
		"peers of busy node": {false, 20, 20},
		"peers of idle node": {false, 0, deadPeerCount + 10},
	} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			table, prober, live := startOutage(t, mesh, test.arePartners)
			for range test.seconds {
				for range test.referralsPerSecond {
					prober.ObserveReferral()
				}
				time.Sleep(time.Second)
			}
			testmesh.RequireEqual(t, "usable "+name, table.FindClosest(0, deadPeerCount+1, time.Now()), []wire.Contact{live})
		})
	}
}

func TestSweepOfIdleNodeIsPaced(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const intervalCount = 30
		table, _, _ := startOutage(t, mesh, false)
		time.Sleep(intervalCount * routing.SweepInterval)
		if downCount := deadPeerCount + 1 - table.CountUsable(time.Now()); downCount > intervalCount {
			t.Errorf("%d peers were probed in %d intervals", downCount, intervalCount)
		}
	})
}
