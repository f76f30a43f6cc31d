package fetch_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// A gateway fetches for all of its browsers through one socket, and a holder
// cancels ranges by address and payload.
func TestAbandonedFetchesDoNotCancelAnotherOfTheSameBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 200_000)
		holder := mesh.StartNodes(2, func(config *node.Config) { config.UploadLimit = 2_500_000 })[0]
		holder.StoreRecords(f.history.State, f.history.Records...)
		f.seeds = []wire.Contact{holder.Contact}
		measureFetch := func() time.Duration {
			time.Sleep(time.Second)
			start := time.Now()
			f.requireBlock(wire.PurposeInteractive, fetchTimeout)
			return time.Since(start)
		}
		latencyAlone := measureFetch()
		time.AfterFunc(time.Second+time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*testmesh.RoundTrip/2)
			defer cancel()
			_, _ = f.fetcher.Fetch(ctx, mesh.Requester.Endpoint, fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: content.ByHash(f.history.Hashes[0])}})
		})
		if latency := measureFetch(); latency > latencyAlone+testmesh.RoundTrip {
			t.Errorf("the fetch took %v beside an abandoned one, and %v alone", latency, latencyAlone)
		}
	})
}
