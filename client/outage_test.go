package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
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

// fetchAcrossOutage changes from an outage to link a second before the default timeout.
func fetchAcrossOutage(t *testing.T, mesh *testmesh.Mesh, link netsim.Config) (time.Duration, error) {
	reader, setLink := startLinkedClient(t, mesh, testmesh.NewSegmentedLedger(t, mesh.Signers, 4, 4, 300_000))
	testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
	setLink(netsim.Config{AccessLossPercent: 100})
	time.AfterFunc(client.DefaultTimeout-time.Second, func() { setLink(link) })
	start := time.Now()
	_, err := reader.Fetch(t.Context(), content.KindBlock, content.ByNumber(1))
	return time.Since(start), err
}

func TestFirstAnswerAfterAnOutageExtendsTheDefaultTimeout(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		if elapsed, err := fetchAcrossOutage(t, mesh, netsim.Config{RTT: time.Second}); err != nil || elapsed <= client.DefaultTimeout {
			t.Errorf("got error %v after %v, expected a piece after more than %v", err, elapsed, client.DefaultTimeout)
		}
	})
}

func TestFetchWaitsForLateAnswersAfterAnOutage(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, err := fetchAcrossOutage(t, mesh, netsim.Config{RTT: 2 * time.Second})
		testmesh.RequireNoError(t, err)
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

func TestNewClientConnectsEverySecondDuringAnOutage(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		mesh.Config.EntryURLs = nil
		for index := range 12 {
			mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.1.", index))
		}
		outageEnd := time.Now().Add(6 * time.Second)
		entries.options.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
			if trace := httptrace.ContextClientTrace(request.Context()); trace.ConnectStart != nil {
				trace.ConnectStart("tcp", request.URL.Host)
			}
			if time.Now().Before(outageEnd) {
				<-request.Context().Done()
				return nil, request.Context().Err()
			}
			return entries.RoundTrip(request)
		})
		_, err := entries.newClient(t, mesh).FetchForHeader(t.Context(), content.KindBody, entries.history.Blocks[1].Header)
		if delay := time.Since(outageEnd); err != nil || delay > 1500*time.Millisecond {
			t.Errorf("got error %v at %v after the outage, expected a piece within 1.5s", err, delay)
		}
	})
}

// "scenario recovery" allows three times the usual requests, which are about 7.
func TestFetchesDuringAPauseOfTheMeshSendFewRequests(t *testing.T) {
	const walletCount = 20
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := &fieldMesh{Mesh: mesh, t: t}
		mesh.StartHolders(24, 4, 30_000)
		time.Sleep(10 * time.Second)
		bootnodes := mesh.Config.Bootnodes
		m.listSeeds()
		mesh.Config.Bootnodes = bootnodes
		var wallets []*client.Client
		for index := range 2 * walletCount {
			resolver := delayedResolver{m.seedAddresses, testmesh.RoundTrip}
			wallets = append(wallets, newClient(t, mesh, client.Options{Resolver: resolver}))
			if index < walletCount {
				measureFetch(t, wallets[index], content.KindBody, content.ByNumber(0))
			}
		}
		mesh.SetFilter(func(testmesh.Datagram) bool { return false })
		var requestCounts [2]atomic.Uint64
		var fetches sync.WaitGroup
		for index, wallet := range wallets {
			fetches.Go(func() {
				initialCount := wallet.GetStats().SentRequestCount
				if _, err := wallet.Fetch(t.Context(), content.Kind(index%2), content.ByNumber(1)); err == nil {
					t.Error("the fetch succeeded, expected a timeout")
				}
				requestCounts[index/walletCount].Add(wallet.GetStats().SentRequestCount - initialCount)
			})
		}
		fetches.Wait()
		for index, maxCount := range []float64{19.5, 25} {
			if count := float64(requestCounts[index].Load()) / walletCount; count > maxCount {
				t.Errorf("a %s wallet sent %.1f requests, expected at most %v", []string{"returning", "new"}[index], count, maxCount)
			}
		}
	})
}
