package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The virtual clock has no late timers, so the fetch's goroutine is stopped where it reads the wall clock. The honest
// nodes become reachable only after the pauses, which together exceed the wait for a quorum.
func TestNoPauseShortensTheWaitForAQuorum(t *testing.T) {
	for pause, count := range map[time.Duration]int{2 * time.Second: 3, 400 * time.Millisecond: 4} {
		testmesh.RunSubtest(t, pause.String(), func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
			m.setHonestLink(netsim.Config{AccessLossPercent: 100})
			mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
			var pauseTime atomic.Pointer[time.Time]
			pauseTime.Store(new(time.Now().Add(2 * testmesh.RoundTrip)))
			readClock := func() time.Time {
				next := pauseTime.Load()
				if next != nil && time.Now().After(*next) && pauseTime.CompareAndSwap(next, nil) {
					time.Sleep(pause)
					if count--; count > 0 {
						pauseTime.Store(new(time.Now().Add(time.Millisecond)))
					} else {
						m.setHonestLink(netsim.Config{RTT: testmesh.RoundTrip})
					}
				}
				return time.Now()
			}
			m.requireRealHeader(t, newClient(t, mesh, client.Options{Now: readClock}))
			testmesh.RequireEqual(t, "remaining pause count", count, 0)
		})
	}
}
