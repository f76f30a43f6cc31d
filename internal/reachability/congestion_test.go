package reachability_test

import (
	"log/slog"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/reachability"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestFailedDialBacksAreInconclusiveWhileOtherWitnessesAreSilent(t *testing.T) {
	for silentCount, expected := range map[int]reachability.State{2: reachability.Unreachable, 3: reachability.Unknown} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			var witnesses []wire.Contact
			for index := range 8 {
				witnesses = append(witnesses, mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
					if index >= silentCount {
						request.Reply(new(wire.DialBackResult))
					}
				}}).Contact)
			}
			monitor := &reachability.Monitor{
				Self: mesh.Requester.Contact, Endpoint: mesh.Requester.Endpoint, Table: mesh.NewTable(witnesses...), Logger: slog.New(slog.DiscardHandler),
			}
			monitor.Check(t.Context())
			testmesh.RequireEqual(t, "state", monitor.GetState(), expected)
		})
	}
}
