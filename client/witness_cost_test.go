package client_test

import (
	"crypto/ed25519"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// queueingHandler serves each request after getDelay, or drops it if that is negative.
type queueingHandler struct {
	transport.Handler
	getDelay func(wire.Request) time.Duration
}

func (h queueingHandler) HandleRequest(request *transport.Request) {
	if delay := h.getDelay(request.Message); delay >= 0 {
		time.AfterFunc(delay, func() { h.Handler.HandleRequest(request) })
	}
}

// unreachableEntries counts the requests for rotations, and fails every request.
type unreachableEntries struct{ requestCount *atomic.Int64 }

func (u unreachableEntries) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, "/v1/rotations/") {
		u.requestCount.Add(1)
	}
	return nil, syscall.ECONNREFUSED
}

func TestRequestCountOfASurveyIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		seedCount                 int
		fetchDelay, rotationDelay time.Duration
		maxCount, maxEntryCount   int64
	}{
		"8 seeds":          {8, 0, 0, 2, 0},
		"dropped requests": {8, 0, -1, 26, 2},
		"no seeds":         {0, 0, 0, 9, 0},
		"growing queue":    {8, 300 * time.Millisecond, 700 * time.Millisecond, 5, 0},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var requestCount atomic.Int64
			getDelay := func(request wire.Request) time.Duration {
				switch request.(type) {
				case *wire.Get:
					return test.fetchDelay
				case *wire.GetRotations:
					requestCount.Add(1)
					return test.rotationDelay
				}
				return 0
			}
			history := testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
			for _, holder := range mesh.StartNodes(24, func(config *node.Config) {
				config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
					return queueingHandler{inner, getDelay}
				}
			}) {
				holder.StoreRecords(history.State, history.Records...)
			}
			for _, bootnode := range mesh.Config.Bootnodes[:test.seedCount] {
				mesh.Config.Seeds = append(mesh.Config.Seeds, bootnode.ConvertToSeed())
			}
			mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.3", "http://10.9.0.4"}
			var entryRequestCount atomic.Int64
			testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: unreachableEntries{&entryRequestCount}}}), 3))
			if time.Sleep(10 * time.Second); requestCount.Load() > test.maxCount {
				t.Errorf("the nodes received %d requests for rotations, expected at most %d", requestCount.Load(), test.maxCount)
			}
			if entryRequestCount.Load() > test.maxEntryCount {
				t.Errorf("the entry nodes received %d requests for rotations, expected at most %d", entryRequestCount.Load(), test.maxEntryCount)
			}
			if test.rotationDelay < 0 {
				// The ordinary replies of a fetch sometimes give a majority, so further new clients follow.
				count := requestCount.Swap(0)
				for attempt := 0; attempt < 30 && count <= int64(test.seedCount); attempt++ {
					testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: unreachableEntries{&entryRequestCount}}}), 3))
					time.Sleep(10 * time.Second)
					count = requestCount.Swap(0)
				}
				knownissue.ExpectFailure(t, "F145", func(t testing.TB) {
					if count > int64(test.seedCount) {
						t.Errorf("an overload raises a survey to %d requests, expected at most one for each of %d seeds", count, test.seedCount)
					}
				})
			}
		})
	}
}
