package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// publishPendingChain returns a gateway in front of nodes, and the hash of block 2.
func publishPendingChain(t *testing.T, mesh *testmesh.Mesh, nodes []*testmesh.Node, sizes ...int) (http.Handler, ledger.Hash) {
	time.Sleep(3 * time.Second)
	synctest.Wait()
	hashes, records := buildChain(t, sizes...)
	return startGateway(mesh, mesh.Signers, &testmesh.Ledger{Records: records, State: mesh.Signers.BuildState(t, hashes[:1], hashes[1:])}, nodes...), hashes[2]
}

func TestLoneReplayerCannotReviveReplacedBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m, readers := startSplitNodes(mesh, nil), map[string]*client.Client{}
		m.honest, _ = publishPendingChain(t, mesh, m.Nodes[:4], 100, 100, 101)
		m.forged, _ = publishPendingChain(t, mesh, m.Nodes[4:], 100, 100, 101)
		m.setHonestLink(netsim.Config{RTT: 2 * farRoundTrip})
		mesh.Config.Bootnodes[0] = mesh.Config.Bootnodes[1] // The first wave of 4 then includes the replayer.
		m.runOnEveryRoute(t, func(route string, createClient func(client.Options) *client.Client) {
			readers[route] = createClient(client.Options{})
			testmesh.RequireNoError(t, fetchHeader(t, readers[route], 2))
		})
		var expected ledger.Hash
		m.honest, expected = publishPendingChain(t, mesh, m.Nodes[:4], 100, 100, 100)
		for route, reader := range readers {
			if piece, err := reader.Fetch(t.Context(), content.KindHeader, content.ByNumber(2)); err != nil || piece.Hash != expected {
				t.Errorf("%s: block 2 is not the replacement, error %v", route, err)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestDistantEntryNodesShowReplacementOnNewConnections(t *testing.T) {
	for _, roundTrip := range []time.Duration{450 * time.Millisecond, 600 * time.Millisecond} {
		testmesh.RunSubtest(t, roundTrip.String(), func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitNodes(mesh, nil)
			m.honest, _ = publishPendingChain(t, mesh, m.Nodes[:4], 100, 100, 101)
			m.forged, _ = publishPendingChain(t, mesh, m.Nodes[4:], 100, 100, 101)
			m.honestRoundTrip.Store(int64(roundTrip))
			mesh.Config.EntryURLs = append(listEntryURLs(2), "http://10.9.0.5")
			reader, err := client.New(mesh.Config, client.Options{
				WrapSocket: mesh.NewSocketWrapper(m.blockedHost),
				HTTPClient: &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
					if request.URL.Host != "10.9.0.5" {
						if err := simulateHandshake(request, roundTrip); err != nil {
							return nil, err
						}
					}
					return m.RoundTrip(request)
				})},
			})
			testmesh.RequireNoError(t, err)
			t.Cleanup(func() { _ = reader.Close() })
			for range 3 { // The client learns that the replayer is nearest.
				_, err = reader.FetchCheckpoint(t.Context())
				testmesh.RequireNoError(t, err)
			}
			var expected ledger.Hash
			m.honest, expected = publishPendingChain(t, mesh, m.Nodes[:4], 100, 100, 100)
			if piece, err := reader.Fetch(t.Context(), content.KindHeader, content.ByNumber(2)); err != nil || piece.Hash != expected {
				t.Errorf("block 2 is not the replacement, error %v", err)
			}
			time.Sleep(3 * time.Second)
		})
	}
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
		testmesh.RequireEqual(t, "request count while the first wave has a quorum", reader.GetStats().SentRequestCount-sentCount, 3)
		nodes[0].Stop()
		nodes[1].Stop()
		time.Sleep(2 * time.Second)
		if elapsed := measureFetch(t, reader, content.KindHeader, content.ByNumber(2)); elapsed > 1500*time.Millisecond {
			t.Errorf("the fetch took %v, expected at most 1.5s", elapsed)
		}
	})
}

// Two of three entry nodes may deny a block only while it can be under 2 minutes old, and only as not yet available.
func TestMajorityOfEntryNodesDeniesABlockOnlyUnderAFreshCheckpoint(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		testmesh.RunSubtest(t, age.String(), func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitNodes(mesh, nil)
			// The 4 nodes behind the first two entry nodes lag, and the last node has the newer checkpoint.
			laggingGateway, _ := publishPendingChain(t, mesh, m.Nodes[:4], 100, 100, 101)
			time.Sleep(age)
			currentGateway, expected := publishPendingChain(t, mesh, m.Nodes[4:], 100, 100, 100)
			mesh.Config.EntryURLs = listEntryURLs(3)
			httpClient := &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
				handler, roundTrip, recorder := laggingGateway, testmesh.RoundTrip, httptest.NewRecorder()
				if request.URL.Host == "10.9.1.2" {
					handler, roundTrip = currentGateway, 2*farRoundTrip
				}
				time.Sleep(roundTrip)
				handler.ServeHTTP(recorder, request)
				return recorder.Result(), nil
			})}
			reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(m.blockedHost), HTTPClient: httpClient})
			testmesh.RequireNoError(t, err)
			t.Cleanup(func() { _ = reader.Close() })
			_, err = reader.Fetch(t.Context(), content.KindHeader, content.ByHash(expected))
			if age > 0 || !errors.Is(err, client.ErrNotYetAvailable) {
				testmesh.RequireNoError(t, err)
			}
			time.Sleep(5 * time.Second)
		})
	}
}
