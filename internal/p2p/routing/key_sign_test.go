package routing_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestNegatedKeyIsReplacedByTheRealOne(t *testing.T) {
	for name, reportsSign := range map[string]bool{"current release": true, "earlier release": false} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var peer *testmesh.Peer
			peer = mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				var pong wire.Pong
				if challenge, isChallenge := request.Message.(*wire.Challenge); isChallenge {
					request.Reply(record.SignConfirmation(peer.PrivateKey, mesh.Config.ID, pong.Status, challenge, nil))
					return
				}
				if reportsSign {
					pong.Status.KeySign = peer.GetKeySign()
				}
				request.Reply(&pong)
			}})
			table := mesh.NewTable()
			routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact}).Schedule(peer.NegateKey())
			time.Sleep(5 * time.Second)
			testmesh.RequireEqual(t, "usable peers", table.FindClosest(0, 2, time.Now()), []wire.Contact{peer.Contact})
		})
	}
}
