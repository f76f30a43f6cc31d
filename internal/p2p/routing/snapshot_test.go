package routing_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestRestoredTableIsKeptOnlyIfItsSampleAnswers(t *testing.T) {
	const peerCount = 60
	for name, test := range map[string]struct {
		liveCount                     int
		isEarlierRelease, isConfirmed bool
	}{
		"current":         {liveCount: peerCount, isConfirmed: true},
		"minority":        {liveCount: 9},
		"earlier release": {liveCount: peerCount, isEarlierRelease: true},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			contacts := testmesh.GenerateContacts(peerCount - test.liveCount)
			for range test.liveCount {
				contacts = append(contacts, mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong))).Contact)
			}
			encoded, expectedCount := wire.Encode(mesh.NewTable(contacts...).ExportPeers(time.Now())), peerCount
			if test.isEarlierRelease {
				var entries []any
				for _, contact := range contacts {
					entries = append(entries, []any{&contact, uint64(1)})
				}
				encoded, expectedCount = wire.Encode(entries), 0
			}
			var saved []routing.SavedPeer
			testmesh.RequireNoError(t, wire.Decode(encoded, &saved))
			table := mesh.NewTable()
			table.RestorePeers(saved, time.Now())
			testmesh.RequireEqual(t, "usable peers before any probe", table.CountUsable(time.Now()), expectedCount)

			prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact})
			testmesh.RequireEqual(t, "ConfirmTable", prober.ConfirmTable(), test.isConfirmed)
			time.Sleep(time.Second)
			testmesh.RequireEqual(t, "usable peers", table.CountUsable(time.Now()), test.liveCount)
			if pingCount := mesh.Requester.Counters.SentRequests.Load(); test.isConfirmed && pingCount > 16 {
				t.Errorf("%d pings, expected at most 16", pingCount)
			}
		})
	}
}
