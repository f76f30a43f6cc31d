package stability_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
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
		knownissue.ExpectFailure(t, "F82", func(t testing.TB) {
			if verifiedCount < minVerifiedCount {
				t.Errorf("%d of %d fetches verified within 2 s, expected at least %d", verifiedCount, len(measured.latencies), minVerifiedCount)
			}
		})
	})
}
