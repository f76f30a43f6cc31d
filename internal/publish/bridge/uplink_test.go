package bridge

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestBridgesShareSlowUplink(t *testing.T) {
	t.Run("direct", func(t *testing.T) { testBridgesShareSlowUplink(t, false) })
	t.Run("forwarding", func(t *testing.T) { testBridgesShareSlowUplink(t, true) })
}

func testBridgesShareSlowUplink(t *testing.T, forwards bool) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 8
		source, err := synthetic.Open(synthetic.Config{BlockCount: blockCount, BlockSize: 150_000, LiveBlockSize: 150_000})
		testmesh.RequireNoError(t, err)
		_, hashes, err := source.ReadHashes(t.Context(), 0, blockCount)
		testmesh.RequireNoError(t, err)
		mesh.StartNodes(20, nil)[0].StoreRecords(mesh.Signers.BuildState(t, hashes, nil))
		time.Sleep(time.Second)
		host := mesh.AllocateHost()
		mesh.SetLink(host, netsim.Config{RTT: testmesh.RoundTrip, Uplink: 600_000 / 8})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
		defer cancel()
		var bridges errgroup.Group
		for range 2 {
			bridges.Go(func() error {
				return Run(ctx, Config{
					Network: mesh.Config, Source: source, Last: blockCount - 1, Forwards: forwards,
					Logger: slog.New(slog.DiscardHandler), WrapSocket: mesh.NewSocketWrapper(host),
				})
			})
		}
		testmesh.RequireNoError(t, bridges.Wait())
	})
}
