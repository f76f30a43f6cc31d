package client_test

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// offlineResolver fails while isOffline is true.
type offlineResolver struct {
	client.Resolver
	isOffline *atomic.Bool
}

func (r offlineResolver) LookupNetIP(ctx context.Context, family, host string) ([]netip.Addr, error) {
	if r.isOffline.Load() {
		return nil, &net.DNSError{Err: "i/o timeout", Name: host, IsTimeout: true}
	}
	return r.Resolver.LookupNetIP(ctx, family, host)
}

// newSuspendingClock returns a client.Options.Now that stops its caller once, at the first call after delay, and
// then calls onResume. The virtual clock has no late timers.
func newSuspendingClock(delay, duration time.Duration, onResume func()) func() time.Time {
	startTime := time.Now().Add(delay)
	var wasSuspended atomic.Bool
	return func() time.Time {
		if !time.Now().Before(startTime) && wasSuspended.CompareAndSwap(false, true) {
			time.Sleep(duration)
			onResume()
		}
		return time.Now()
	}
}

// The suspension has made the queries for the seeds time out.
func TestSeedsAreResolvedAgainAfterASuspension(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, resolver := startAgedMesh(t, mesh)
		var isOffline atomic.Bool
		isOffline.Store(true)
		reader := newClient(t, mesh, client.Options{
			Resolver: offlineResolver{resolver, &isOffline},
			Now:      newSuspendingClock(time.Millisecond, 30*time.Second, func() { isOffline.Store(false) }),
		})
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
	})
}

// The device has no network from before the suspension until its end.
func TestSocketFailureDuringASuspensionDoesNotEndTheFetch(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		var faults socketFaults
		faults.brokenCount.Store(maxFailedReadCount)
		reader, err := client.New(mesh.Config, client.Options{
			WrapSocket: faults.newWrapper(mesh.NewSocketWrapper(mesh.AllocateHost())),
			Now:        newSuspendingClock(time.Millisecond, 30*time.Second, func() { faults.brokenCount.Store(0) }),
		})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
	})
}
