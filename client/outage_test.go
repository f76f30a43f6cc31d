package client_test

import (
	"context"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
)

// requireFetchesAfterOutage ends an outage at margin before the deadline of each fetch.
func requireFetchesAfterOutage(t *testing.T, margin time.Duration) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		reader, setLink := startLinkedClient(t, mesh, testmesh.NewLedger(t, mesh.Signers, 4, 4, 100))
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		for index := range 20 {
			timeout := 8*time.Second + time.Duration(index)*100*time.Millisecond
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			setLink(netsim.Config{AccessLossPercent: 100})
			time.AfterFunc(timeout-margin, func() { setLink(netsim.Config{RTT: testmesh.RoundTrip}) })
			_, err := reader.Fetch(ctx, content.KindBody, content.ByNumber(1))
			cancel()
			testmesh.RequireNoError(t, err)
		}
	})
}

func TestFetchSucceedsIfOutageEndsHalfASecondBeforeItsDeadline(t *testing.T) {
	requireFetchesAfterOutage(t, 500*time.Millisecond)
}

func TestFetchSucceedsIfOutageEndsASecondBeforeItsDeadline(t *testing.T) {
	requireFetchesAfterOutage(t, time.Second)
}

func TestFirstAnswerAfterAnOutageExtendsTheDefaultTimeout(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		reader, setLink := startLinkedClient(t, mesh, testmesh.NewSegmentedLedger(t, mesh.Signers, 4, 4, 300_000))
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		setLink(netsim.Config{AccessLossPercent: 100})
		time.AfterFunc(client.DefaultTimeout-time.Second, func() { setLink(netsim.Config{RTT: time.Second}) })
		if elapsed := measureFetch(t, reader, content.KindBlock, content.ByNumber(1)); elapsed <= client.DefaultTimeout {
			t.Errorf("the fetch took %v, expected it to need more than %v", elapsed, client.DefaultTimeout)
		}
	})
}

func TestFetchOverHTTPSSucceedsIfOutageEndsASecondBeforeItsDeadline(t *testing.T) {
	for name, failRequest := range map[string]func(context.Context) error{
		"refused": func(context.Context) error { return syscall.ECONNREFUSED },
		"silent": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			entries.isUDPBlocked.Store(true)
			mesh.Config.EntryURLs = mesh.Config.EntryURLs[:3]
			for index := range 20 {
				deadline := time.Now().Add(8*time.Second + time.Duration(index)*100*time.Millisecond)
				entries.options.HTTPClient = &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
					if time.Until(deadline) > time.Second {
						return nil, failRequest(request.Context())
					}
					return entries.RoundTrip(request)
				})}
				ctx, cancel := context.WithDeadline(t.Context(), deadline)
				_, err := entries.newClient(t, mesh).FetchForHeader(ctx, content.KindBody, entries.history.Blocks[1].Header)
				cancel()
				testmesh.RequireNoError(t, err)
			}
		})
	}
}
