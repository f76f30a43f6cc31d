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
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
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

func TestRequestCountOfANewClientIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		seedCount              int
		fetchDelay, leaseDelay time.Duration
		isRenewed              bool
		// maxLeaseCount requests for the lease are allowed, beside maxGetCount others.
		maxGetCount, maxLeaseCount int64
	}{
		"8 seeds":                              {8, 0, 0, false, 7, 0},
		"no seeds":                             {0, 0, 0, false, 5, 0},
		"renewed lease":                        {8, 0, 0, true, 7, 1},
		"dropped requests":                     {8, 0, -1, false, 7, 0},
		"dropped requests for a renewed lease": {8, 0, -1, true, 7, 19},
		"growing queue":                        {8, 300 * time.Millisecond, 700 * time.Millisecond, false, 7 + retry.MaxFetchTokens, 0},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var leaseCount, entryCount atomic.Int64
			getDelay := func(request wire.Request) time.Duration {
				switch request.(type) {
				case *wire.Get:
					return test.fetchDelay
				case *wire.GetLease:
					leaseCount.Add(1)
					return test.leaseDelay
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
			if test.isRenewed {
				mesh.PublishLease(mesh.Signers.Renew(nil, commitmenttest.DefaultExpiry).Network.Lease)
			}
			for _, bootnode := range mesh.Config.Bootnodes[:test.seedCount] {
				mesh.Config.Seeds = append(mesh.Config.Seeds, bootnode.ConvertToSeed())
			}
			mesh.Config.EntryURLs = listEntryURLs(4)
			httpClient := &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
				if strings.HasPrefix(request.URL.Path, "/v1/lease/") || request.URL.Path == "/v1/checkpoint" {
					entryCount.Add(1)
				}
				return nil, syscall.ECONNREFUSED
			})}
			for range newClientCount {
				leaseCount.Store(0)
				reader := newClient(t, mesh, client.Options{HTTPClient: httpClient})
				testmesh.RequireNoError(t, fetchHeader(t, reader, 3))
				time.Sleep(4 * time.Second)
				getCount := int64(reader.GetStats().SentRequestCount) - leaseCount.Load()
				if getCount > test.maxGetCount || leaseCount.Load() > test.maxLeaseCount || entryCount.Load() > 0 {
					t.Fatalf("the client sent %d requests for the block, %d for the lease and %d to entry nodes, expected at most %d, %d and 0",
						getCount, leaseCount.Load(), entryCount.Load(), test.maxGetCount, test.maxLeaseCount)
				}
			}
		})
	}
}

func TestNewClientsWaitForNoTimerWithNodesAndSeedsSilent(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(24, 4, 100)
		for _, bootnode := range mesh.Config.Bootnodes[:8] {
			mesh.Config.Seeds = append(mesh.Config.Seeds, bootnode.ConvertToSeed())
		}
		for _, silent := range nodes[4:13] {
			silent.Stop()
		}
		for range 5 * newClientCount {
			reader := newClient(t, mesh, client.Options{})
			if elapsed := measureFetch(t, reader, content.KindHeader, content.ByNumber(3)); elapsed > 600*time.Millisecond {
				t.Fatalf("the fetch took %v, expected at most 600ms", elapsed)
			}
		}
	})
}

func TestMeshWithoutCheckpointShowsItsLease(t *testing.T) {
	for _, silentCount := range []int{0, 3} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes := mesh.StartNodes(5, nil)
			mesh.PublishLease(mesh.Signers.Rotate(2).Network.Lease)
			for _, silent := range nodes[:silentCount] {
				mesh.SetLink(silent.Address.Addr(), netsim.Config{AccessLossPercent: 100})
			}
			reader := newClient(t, mesh, client.Options{})
			testmesh.RequireNoError(t, reader.RefreshLease(t.Context()))
			testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 2)
			_, err := reader.FetchCheckpoint(t.Context())
			testmesh.RequireEqual(t, "whether FetchCheckpoint failed", err != nil, true)
		})
	}
}
