package browser

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// listingEntry answers pings and lists from connectedTime on, and never a request for a piece.
type listingEntry struct {
	connectedTime time.Time
	listed        []referredNode
}

func (e *listingEntry) SendRequest(ctx context.Context, request gatewayclient.Request) (gatewayclient.Response, error) {
	timing.Sleep(ctx, time.Until(e.connectedTime))
	if request.OnProgress != nil {
		<-ctx.Done()
	}
	body, _ := json.Marshal(e.listed)
	return gatewayclient.Response{Status: http.StatusOK, Body: body}, ctx.Err()
}

func TestFirstFetchOpensANearSessionOnlyIfEntryNodesAreFar(t *testing.T) {
	for _, test := range []struct {
		name, link                string
		entryRoundTrip            time.Duration
		handshakeCount, peerCount int
	}{
		{"far entry node", "wifi", 230 * time.Millisecond, 1, 2},
		{"near entry node", "wifi", 40 * time.Millisecond, 0, 1},
		{"overloaded entry node", "wifi", 400 * time.Millisecond, 0, 1},
		{"weak link", "weak", 230 * time.Millisecond, 1, 1},
	} {
		testmesh.RunSubtest(t, test.name, func(t *testing.T, mesh *testmesh.Mesh) {
			node := mesh.StartNodes(3, nil)[0]
			var pong wire.Pong
			node.Exchange(new(wire.Ping), &pong)
			host := mesh.AllocateHost()
			mesh.SetLink(host, netsim.MustParse(test.link+",rtt=30ms,loss=0,access-loss=0"))
			config := *mesh.Config
			config.EntryURLs = []string{"https://entry.invalid"}
			page := NewEmulatedPage(&config, http.DefaultClient, mesh.OpenSocket(host))
			holder := gateway.Holder{Address: node.Address, CertificateHashes: []ledger.Hash{pong.CertificateHashes[0]}}
			page.pool.RankPeers()[0].Connection = &listingEntry{
				connectedTime: time.Now().Add(newConnectionRoundTrips * test.entryRoundTrip),
				listed:        []referredNode{{RoundTripMs: 30}, {Holder: holder, RoundTripMs: 220}},
			}
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _, _ = page.Fetch(ctx, content.KindHeader, content.ByHash(ledger.Hash{1})) }()
			time.Sleep(1500 * time.Millisecond)
			testmesh.RequireEqual(t, "handshakes", int(page.CountOpenedSessions()), test.handshakeCount)
			testmesh.RequireEqual(t, "peers", page.pool.CountPeers(), test.peerCount)
			testmesh.RequireNoError(t, page.Close())
			cancel()
		})
	}
}
