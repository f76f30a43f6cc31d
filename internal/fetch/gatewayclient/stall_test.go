package gatewayclient

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// slowStartConnection looks a piece up in 150 ms, and sends its 100 kB in three flights. It stalls after flightCount of them.
type slowStartConnection struct {
	roundTrip    time.Duration
	flightCount  int
	requestCount *atomic.Int64
}

func (c slowStartConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	if timing.Sleep(ctx, c.roundTrip); request.Path == "/v1/ping" {
		return Response{}, ctx.Err()
	}
	c.requestCount.Add(1)
	delay := 150 * time.Millisecond
	for index, size := range []int{15_000, 30_000, 55_000} {
		if index == c.flightCount {
			<-ctx.Done()
		}
		if !timing.Sleep(ctx, delay) {
			return Response{}, ctx.Err()
		}
		request.OnProgress(make([]byte, size), 100_000)
		delay = c.roundTrip
	}
	return validResponse, nil
}

func TestConcurrentQueriesLeaveStallingGatewaysTogether(t *testing.T) {
	const queryCount, maxLatency = 24, 2500 * time.Millisecond
	for _, stalledFlightCount := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			pool := NewPool(nil, http.DefaultClient)
			for index := range 8 {
				connection := slowStartConnection{time.Duration(60+24*index) * time.Millisecond, 3, &requestCount}
				if index%3 == 1 {
					connection.flightCount = stalledFlightCount
				}
				pool.ProbePeer(t.Context(), pool.AddSession(fmt.Sprint(index), connection))
			}
			time.Sleep(time.Minute)
			start := time.Now()
			if failureCount := runQueries(pool, queryCount, pieceQuery); failureCount > 0 || time.Since(start) > maxLatency || requestCount.Load() > queryCount*3/2 {
				t.Errorf("stall after %d flights: got %d failures and %d requests in %v, expected none and at most %d in %v",
					stalledFlightCount, failureCount, requestCount.Load(), time.Since(start), queryCount*3/2, maxLatency)
			}
		})
	}
}
