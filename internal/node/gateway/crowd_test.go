package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway/gatewaytest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// callHandler passes a request to the handler without a socket, so remoteAddress is never contacted.
func callHandler(ctx context.Context, server *gatewaytest.Server, remoteAddress, path string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil), httptest.NewRecorder()
	request.RemoteAddr = remoteAddress
	server.Gateway.ServeHTTP(recorder, request)
	return recorder
}

func TestLongPollsOfOneAddressDoNotBlockItsFetches(t *testing.T) {
	const remoteAddress, admittedCount, excessCount = "203.0.113.1:1", 4096, 10
	server := startLedgerServer(t, 3, nil)
	for range admittedCount + excessCount {
		go callHandler(t.Context(), server.Server, remoteAddress, fmt.Sprint("/v1/head/", server.State.Checkpoint().Time))
	}
	testmesh.WaitUntil(t, time.Minute, "all long polls have arrived", func() bool {
		return server.Gateway.RequestCount.Load() == admittedCount+excessCount && server.Gateway.LimitedCount.Load() >= excessCount
	})
	testmesh.RequireEqual(t, "status of a fetch", callHandler(t.Context(), server.Server, remoteAddress, "/v1/body/1").Code, http.StatusOK)
	testmesh.RequireEqual(t, "refused long polls", server.Gateway.LimitedCount.Load(), excessCount)
}

func TestBusyResponseHasRetryAfterAndSparesOtherNAT64Clients(t *testing.T) {
	const busyAddress, otherAddress, fetchLimit = "[64:ff9b::203.0.113.1]:1", "[64:ff9b::203.0.113.2]:1", 32
	var fetchCount atomic.Int32
	server := (&gatewaytest.Server{Fetch: func(ctx context.Context, _ content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
		if fetchCount.Add(1) <= fetchLimit {
			<-ctx.Done()
		}
		return new(content.Reply), ctx.Err()
	}}).Start(t)
	for number := range fetchLimit {
		go callHandler(t.Context(), server, busyAddress, fmt.Sprint("/v1/header/", number))
	}
	testmesh.WaitUntil(t, time.Minute, "all fetches run", func() bool { return fetchCount.Load() == fetchLimit })
	testmesh.RequireEqual(t, "status for another client", callHandler(t.Context(), server, otherAddress, "/v1/header/100").Code, http.StatusOK)
	refusal := callHandler(t.Context(), server, busyAddress, "/v1/header/101")
	testmesh.RequireEqual(t, "status beyond the limit", refusal.Code, http.StatusTooManyRequests)
	testmesh.RequireEqual(t, "Retry-After", refusal.Header().Get("Retry-After"), "1")
	testmesh.RequireEqual(t, "headers that a page may read", refusal.Header().Get("Access-Control-Expose-Headers"), "Date, Retry-After, Nuvola-Status")
}

func TestFullUplinkRefusesPayloadsButNotHeaders(t *testing.T) {
	var isBusy atomic.Bool
	server := (&gatewaytest.Server{IsUplinkBusy: isBusy.Load, Fetch: func(context.Context, content.Key, func(fetch.Segment)) (*content.Reply, error) {
		return new(content.Reply), nil
	}}).Start(t)
	for _, test := range []struct {
		isBusy   bool
		path     string
		expected int
	}{{true, "/v1/body/1", http.StatusTooManyRequests}, {true, "/v1/header/1", http.StatusOK}, {false, "/v1/body/1", http.StatusOK}} {
		isBusy.Store(test.isBusy)
		testmesh.RequireEqual(t, fmt.Sprintf("status for %+v", test), callHandler(t.Context(), server, "203.0.113.1:1", test.path).Code, test.expected)
	}
}
