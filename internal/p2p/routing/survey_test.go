package routing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestJoiningNodeFindsNeighborsThatClosestNodesHide(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const crowdSize = 30
		contacts := make([]wire.Contact, 200)
		for index := range contacts {
			var self wire.Contact
			self = mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				find, isLookup := request.Message.(*wire.FindNodes)
				if !isLookup {
					request.Reply(new(wire.Pong))
					return
				}
				known := slices.Clone(contacts)
				if slices.Index(contacts, self) < crowdSize {
					known = known[:crowdSize]
				}
				routing.SortByDistance(known, find.Target)
				if find.Target == mesh.Requester.Position {
					known = known[:crowdSize] // A crowd of wire.MaxNodeCount fills even an honest reply.
				}
				request.Reply(&wire.Nodes{Contacts: known[:min(int(find.Count), len(known))]})
			}}).Contact
			contacts[index] = self
		}
		routing.SortByDistance(contacts, mesh.Requester.Position)
		table := mesh.NewTable()
		discovery := &routing.Discovery{
			Prober: routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact}),
			Seeds:  []wire.Contact{contacts[80], contacts[120], contacts[160], contacts[199]},
		}
		discovery.FindNeighbors(t.Context())
		go discovery.Run(t.Context())
		time.Sleep(10 * time.Minute)
		if usableCount := table.CountUsable(time.Now()); usableCount != len(contacts) {
			t.Errorf("the node knows %d of %d nodes", usableCount, len(contacts))
		}
	})
}
