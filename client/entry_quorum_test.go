package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func listEntryURLs(count int) (urls []string) {
	for index := range count {
		urls = append(urls, fmt.Sprint("http://10.9.1.", index))
	}
	return urls
}

// simulateHandshake takes the two round trips of a new TLS connection, and reports both to the trace of request.
func simulateHandshake(request *http.Request, roundTrip time.Duration) error {
	ctx := request.Context()
	trace := httptrace.ContextClientTrace(ctx)
	if timing.Sleep(ctx, roundTrip) && trace.ConnectDone != nil {
		trace.ConnectDone("tcp", request.URL.Host, nil)
	}
	if timing.Sleep(ctx, roundTrip) {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	return ctx.Err()
}

// startHTTPSClient returns a client without UDP that has 8 entry nodes, each with one
// pooled connection. None accepts it during outageDuration, and the first pausedCount are paused for the quorum.
func startHTTPSClient(t *testing.T, mesh *testmesh.Mesh, roundTrip, outageDuration time.Duration, pausedCount int) *client.Client {
	entries := startEntryNodes(t, mesh)
	entries.isUDPBlocked.Store(true)
	mesh.Config.EntryURLs = listEntryURLs(8)
	outageEnd := time.Now().Add(outageDuration)
	var connectedHosts sync.Map
	entries.options.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
		ctx, host := request.Context(), request.URL.Host
		if _, isConnected := connectedHosts.LoadAndDelete(host); !isConnected {
			if trace := httptrace.ContextClientTrace(ctx); trace.ConnectStart != nil {
				trace.ConnectStart("tcp", host)
			}
			for time.Now().Before(outageEnd) && ctx.Err() == nil {
				timing.Sleep(ctx, time.Second) // TCP retransmits its SYN.
			}
			if err := simulateHandshake(request, roundTrip); err != nil {
				return nil, err
			}
		}
		isPaused := int(netip.MustParseAddr(host).As4()[3]) < pausedCount && strings.HasPrefix(request.URL.Path, "/v1/lease/")
		if isPaused || !timing.Sleep(ctx, roundTrip-testmesh.RoundTrip/2) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		defer connectedHosts.Store(host, true)
		return entries.RoundTrip(request)
	})
	return entries.newClient(t, mesh)
}

// traceVerification fetches a header, and returns when it was verified, or the zero time.
func traceVerification(ctx context.Context, reader *client.Client) (verifyTime time.Time, err error) {
	_, err = reader.Fetch(client.WithTrace(ctx, func(event client.TraceEvent) {
		if event.Step == client.StepVerified {
			verifyTime = time.Now()
		}
	}), content.KindHeader, content.ByNumber(1))
	return verifyTime, err
}

// measureQuorumWait returns the duration of a first fetch with 4 of 8 entry nodes paused, and the part after its verification.
func measureQuorumWait(t *testing.T, mesh *testmesh.Mesh) (fetchDuration, waitDuration time.Duration) {
	reader := startHTTPSClient(t, mesh, 80*time.Millisecond, 0, 4)
	startTime := time.Now()
	verifyTime, err := traceVerification(t.Context(), reader)
	testmesh.RequireNoError(t, err)
	return time.Since(startTime), time.Since(verifyTime)
}

func TestWaitForPausedEntryNodesScalesWithTheirRoundTrip(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		if _, waitDuration := measureQuorumWait(t, mesh); waitDuration > 1600*time.Millisecond {
			t.Errorf("the verified result was held for %v, expected at most 1.6s", waitDuration)
		}
	})
}

// The test has several clients, because each ranks equal entry nodes at random.
func TestFirstFetchOverHTTPSMeetsLatencyPromiseWithHalfOfTheEntryNodesPaused(t *testing.T) {
	var maxDuration time.Duration
	for range newClientCount {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			fetchDuration, _ := measureQuorumWait(t, mesh)
			maxDuration = max(maxDuration, fetchDuration)
		})
	}
	if maxDuration > 2*time.Second {
		t.Errorf("the slowest fetch took %v, expected at most 2s", maxDuration)
	}
}

// fetchAfterHTTPSOutage is traceVerification for a new client with a round trip of 300 ms and a deadline of 10 s.
func fetchAfterHTTPSOutage(t *testing.T, mesh *testmesh.Mesh, outageDuration time.Duration) (verifyTime time.Time, err error) {
	reader := startHTTPSClient(t, mesh, 300*time.Millisecond, outageDuration, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	return traceVerification(ctx, reader)
}

func TestFirstFetchOverHTTPSHasTimeForAQuorumAfterAnOutage(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		verifyTime, err := fetchAfterHTTPSOutage(t, mesh, 7250*time.Millisecond)
		if verifyTime.IsZero() {
			t.Fatalf("no header was verified before the deadline: %v", err)
		}
		testmesh.RequireNoError(t, err)
	})
}

func TestFirstFetchOverHTTPSSucceedsIfOutageEndsTwoSecondsBeforeItsDeadline(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, err := fetchAfterHTTPSOutage(t, mesh, 8*time.Second)
		testmesh.RequireNoError(t, err)
	})
}
