package routing_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestNegatedKeyIsReplacedByTheRealOne(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var peer *testmesh.Peer
		peer = mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			request.Reply(&wire.Pong{Status: wire.Status{KeySign: peer.GetKeySign()}})
		}})
		table := mesh.NewTable()
		prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact})
		prober.Schedule(peer.NegateKey())
		time.Sleep(5 * time.Second)
		testmesh.RequireEqual(t, "usable peers", table.FindClosest(0, 2, time.Now()), []wire.Contact{peer.Contact})
	})
}
