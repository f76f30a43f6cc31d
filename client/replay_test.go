package client_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestLoneReplayerCannotReviveReplacedBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		publishChain := func(nodes []*testmesh.Node, sizes ...int) (http.Handler, ledger.Hash) {
			time.Sleep(3 * time.Second)
			synctest.Wait()
			hashes, records := buildChain(t, sizes...)
			return startGateway(mesh, mesh.Signers, &testmesh.Ledger{Records: records, State: mesh.Signers.BuildState(t, hashes[:1], hashes[1:])}, nodes...), hashes[2]
		}
		m, readers := startSplitNodes(mesh, nil), map[string]*client.Client{}
		m.honest, _ = publishChain(m.Nodes[:4], 100, 100, 101)
		m.forged, _ = publishChain(m.Nodes[4:], 100, 100, 101)
		m.setHonestLink(netsim.Config{RTT: 2 * farRoundTrip})
		mesh.Config.Bootnodes[0] = mesh.Config.Bootnodes[1] // The first wave of 4 then includes the replayer.
		m.runOnEveryRoute(t, func(route string, createClient func(client.Options) *client.Client) {
			readers[route] = createClient(client.Options{})
			testmesh.RequireNoError(t, fetchHeader(t, readers[route], 2))
		})
		var expected ledger.Hash
		m.honest, expected = publishChain(m.Nodes[:4], 100, 100, 100)
		for route, reader := range readers {
			if piece, err := reader.Fetch(t.Context(), content.KindHeader, content.ByNumber(2)); err != nil || piece.Hash != expected {
				t.Errorf("%s: block 2 is not the replacement, error %v", route, err)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestLastNodeServesPendingBlockByNumber(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(3, nil)
		publishFork(t, mesh, noFork, 2, 0)
		reader := newClient(t, mesh, client.Options{})
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		time.Sleep(2 * time.Second)
		sentCount := reader.GetStats().SentRequestCount
		testmesh.RequireNoError(t, fetchHeader(t, reader, 2))
		testmesh.RequireEqual(t, "request count while the first wave has enough witnesses", reader.GetStats().SentRequestCount-sentCount, 3)
		nodes[0].Stop()
		nodes[1].Stop()
		time.Sleep(2 * time.Second)
		if elapsed := measureFetch(t, reader, content.KindHeader, content.ByNumber(2)); elapsed > 1500*time.Millisecond {
			t.Errorf("the fetch took %v, expected at most 1.5s", elapsed)
		}
	})
}
