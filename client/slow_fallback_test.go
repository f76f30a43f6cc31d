package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// countFailedFetches runs fetchCount fetches at once, and counts those that time out or are canceled.
func countFailedFetches(t *testing.T, reader *client.Client, kind content.Kind, fetchCount uint64) int64 {
	var fetches sync.WaitGroup
	var failureCount atomic.Int64
	for index := range fetchCount {
		fetches.Go(func() {
			if _, err := reader.Fetch(t.Context(), kind, content.ByNumber(index%blockCount)); errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
				failureCount.Add(1)
			} else if err != nil {
				t.Errorf("fetch %d has the error %v, expected none, a timeout or a cancellation", index, err)
			}
		})
	}
	fetches.Wait()
	return failureCount.Load()
}

func TestHeadersThatFillASlowLinkStayOnUDP(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 100)
		for _, holder := range mesh.StartNodes(3, nil) {
			holder.StoreRecordsBesideRepair(history.State, history.Records...)
		}
		mesh.Config.EntryURLs = listEntryURLs(8)
		var entries entryNodes
		entries.isUnreachable.Store(true)
		host := mesh.AllocateHost()
		entries.options = client.Options{WrapSocket: mesh.NewSocketWrapper(host), HTTPClient: &http.Client{Transport: &entries}}
		reader := entries.newClient(t, mesh)
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		mesh.SetLink(host, netsim.Config{RTT: testmesh.RoundTrip, Downlink: 128 * bytesPerKilobit, Queue: 500 * time.Millisecond})
		// The last fetches of the burst may fall back, so the count is read while it fills the link.
		time.AfterFunc(8*time.Second, func() {
			if count := entries.requestCount.Load(); count > 0 {
				t.Errorf("the client has sent %d HTTP requests, expected 0", count)
			}
			_ = reader.Close()
		})
		countFailedFetches(t, reader, content.KindHeader, 300)
	})
}

func TestArrivingPayloadAdmitsFurtherFetchesToHTTPS(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		mesh.Config.EntryURLs = mesh.Config.EntryURLs[:1]
		entries.options.HTTPClient.Transport = transportFunction(entries.sendThrottledRequest)
		testmesh.RequireEqual(t, "failure count", countFailedFetches(t, entries.newClient(t, mesh), content.KindBlock, 16), 0)
	})
}

func TestManyHeadersAtOnceDoNotTimeOutOverHTTPSOnASlowLink(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		mesh.Config.EntryURLs = listEntryURLs(8)
		// A header occupies the link for 125 ms, even if its request is canceled, because the entry node has already sent it.
		link := make(chan struct{}, 1)
		entries.options.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.Path, "/v1/header/") {
				link <- struct{}{}
				timing.Sleep(t.Context(), 125*time.Millisecond)
				<-link
			}
			if err := request.Context().Err(); err != nil {
				return nil, err
			}
			return entries.RoundTrip(request)
		})
		reader := entries.newClient(t, mesh)
		testmesh.RequireEqual(t, "failure count of 8 fetches", countFailedFetches(t, reader, content.KindHeader, 8), 0)
		failureCount := countFailedFetches(t, reader, content.KindHeader, 300)
		testmesh.RequireEqual(t, "failure count", failureCount, 0)
		time.Sleep(time.Second)
	})
}
