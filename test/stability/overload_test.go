package stability_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestEightfoldCPUOverloadKeepsTheThroughput(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// The usual load takes half of the core, so requests that are 16 times slower are 8 times too many.
		const overloadFactor = 8
		m := startLoadedMesh(t, mesh)
		m.sendLoad(2*time.Second, 1)
		m.processor.SetRequestTime(2 * overloadFactor * requestTime)
		m.sendLoad(windowTime, 1)
		measured := m.sendLoad(windowTime, 1)
		m.sendLoad(windowTime, 1)
		m.fetching.Wait()
		// A fetch that fails takes its whole timeout.
		verifiedCount := len(slices.DeleteFunc(slices.Clone(measured.latencies), func(latency time.Duration) bool { return latency > 2*time.Second }))
		minVerifiedCount := len(measured.latencies) / overloadFactor * 8 / 10
		t.Logf("%d of %d fetches verified within 2 s", verifiedCount, len(measured.latencies))
		if verifiedCount < minVerifiedCount {
			t.Errorf("expected at least %d", minVerifiedCount)
		}
	})
}

// measureProbeFailures returns the share of probes that fail in a CPU overload. An exchange has the timeouts of a probe.
func measureProbeFailures(t *testing.T, mesh *testmesh.Mesh, overloadFactor time.Duration) float64 {
	const roundCount, probedCount = 6, 8
	m := startLoadedMesh(t, mesh)
	m.sendLoad(2*time.Second, 1)
	m.processor.SetRequestTime(2 * overloadFactor * requestTime)
	var failedCount atomic.Int64
	for range roundCount {
		m.sendLoad(3*time.Second, 1)
		for _, probed := range mesh.Nodes[:probedCount] {
			m.fetching.Go(func() {
				if mesh.Requester.Endpoint.Exchange(t.Context(), probed.Contact, &wire.Ping{}, &wire.Pong{}) != nil {
					failedCount.Add(1)
				}
			})
		}
	}
	m.fetching.Wait()
	t.Logf("%d of %d probes failed", failedCount.Load(), roundCount*probedCount)
	return float64(failedCount.Load()) / (roundCount * probedCount)
}

func TestMostProbesSucceedInATwofoldCPUOverload(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		if share := measureProbeFailures(t, mesh, 2); share > 0.4 {
			t.Errorf("a share of %.2f of the probes failed, expected at most 0.4", share)
		}
	})
}

func TestAllProbesSucceedInAnEightfoldCPUOverload(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		testmesh.RequireEqual(t, "share of failed probes", measureProbeFailures(t, mesh, 8), 0)
	})
}

func TestNoFetchFailsOnceAnUplinkOverloadEnds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// 20 uplinks of 1 Mbit/s carry about 20 blocks of 100 kB per second.
		const usualRate, storedCount = 10, 100
		startMeshWithLedger(mesh, 20, netsim.MustParse("reference,uplink=1Mbit"), func(config *node.Config) { config.UploadLimit = 0 }, func() *testmesh.Ledger {
			return testmesh.NewSegmentedLedger(t, mesh.Signers, 200, storedCount, 100_000)
		})
		sendLoad := func(rate int) []error {
			return runOpenLoop(int(triggerTime.Seconds())*rate, time.Second/time.Duration(rate), func(index int) error {
				reader := newWallet(t, mesh, netsim.Wifi)
				defer reader.Close()
				return reader.fetchPiece(content.KindBlock, index%storedCount, client.DefaultTimeout)
			})
		}
		var overload sync.WaitGroup
		overload.Go(func() { sendLoad(6 * usualRate) })
		time.Sleep(triggerTime)
		failures := sendLoad(usualRate)
		overload.Wait()
		knownissue.ExpectFailure(t, "F82", func(t testing.TB) { testmesh.RequireEqual(t, "failures after the overload", len(failures), 0) })
	})
}
