package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The first 8 fetches occupy all trials of HTTPS until they time out, so the later ones reach an entry node late.
func TestLateFallbackDoesNotRestartTheTimeout(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		mesh.Config.EntryURLs = listEntryURLs(8)
		reader := entries.newClient(t, mesh)
		var fetches sync.WaitGroup
		defer fetches.Wait()
		for index := range 16 {
			fetches.Go(func() {
				startTime := time.Now()
				err := fetchHeader(t, reader, blockCount)
				if duration, limit := time.Since(startTime), client.DefaultTimeout+retry.OutageTime; err == nil || duration > limit {
					t.Errorf("fetch %d ended after %v with the error %v, expected an error within %v", index, duration, err, limit)
				}
			})
			time.Sleep(330 * time.Millisecond)
		}
	})
}
