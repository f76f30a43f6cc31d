package gatewayclient

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// liveConnection answers probes after 50 ms, and passes other requests to the function.
type liveConnection func(context.Context, Request) (Response, error)

func (serve liveConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	if timing.Sleep(ctx, 50*time.Millisecond); request.Path == "/v1/ping" {
		return Response{}, ctx.Err()
	}
	return serve(ctx, request)
}

var validResponse = Response{Status: http.StatusOK, Body: []byte("valid")}

func createPool(peerCount int, connection liveConnection) *Pool {
	pool := NewPool(nil, http.DefaultClient)
	for index := range peerCount {
		pool.AddSession(fmt.Sprint(index), connection)
	}
	return pool
}

func runQueries(pool *Pool, queryCount int, query Query) int64 {
	var queries sync.WaitGroup
	var failureCount atomic.Int64
	for range queryCount {
		queries.Go(func() {
			if pool.RunQuery(context.Background(), query) != nil {
				failureCount.Add(1)
			}
		})
	}
	queries.Wait()
	return failureCount.Load()
}

var pieceQuery = Query{ProgressTimeout: 10 * time.Second, Accept: func(_ string, response Response) (bool, error) { return response.Status == http.StatusOK, nil }}

func TestFailingGatewaysGetABoundedNumberOfRequests(t *testing.T) {
	const maxBackoffCount = 10 // Backoffs last at least 0.4, 0.8 and then 1 s.
	for _, delay := range []time.Duration{0, 2 * time.Second, time.Hour} {
		for queryCount, paidCount := range map[int]int{1: 3, 100: 24} {
			synctest.Test(t, func(t *testing.T) {
				var requestCount atomic.Int64
				runQueries(createPool(12, func(ctx context.Context, _ Request) (Response, error) {
					requestCount.Add(1)
					timing.Sleep(ctx, delay)
					return Response{Status: http.StatusGatewayTimeout}, ctx.Err()
				}), queryCount, pieceQuery)
				if limit := queryCount*(1+maxBackoffCount) + paidCount; int(requestCount.Load()) > limit {
					t.Errorf("delay %v: %d queries sent %d requests, limit is %d", delay, queryCount, requestCount.Load(), limit)
				}
			})
		}
	}
}

func TestQueryBehindOthersIsNeitherHedgedNorTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryCount = 30
		var requestCount atomic.Int64
		link := make(chan struct{}, 1)
		failureCount := runQueries(createPool(8, func(ctx context.Context, request Request) (Response, error) {
			requestCount.Add(1)
			link <- struct{}{}
			defer func() { <-link }()
			return scriptedConnection{8, 20_000, "valid"}.SendRequest(ctx, request)
		}), queryCount, pieceQuery)
		if failureCount > 0 || requestCount.Load() != queryCount {
			t.Errorf("got %d failures and %d requests, expected 0 and %d", failureCount, requestCount.Load(), queryCount)
		}
	})
}

func TestSuccessesPayForAWithheldRequestInEveryQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasWithheld atomic.Bool
		pool := createPool(8, func(ctx context.Context, _ Request) (Response, error) {
			if !hasWithheld.Swap(true) {
				<-ctx.Done()
			}
			return validResponse, ctx.Err()
		})
		for index := range 100 {
			hasWithheld.Store(false)
			if start := time.Now(); runQueries(pool, 1, pieceQuery) > 0 || time.Since(start) >= 800*time.Millisecond {
				t.Fatalf("query %d ended after %v, expected a result before a hedge delay and a backoff of 400 ms each", index, time.Since(start))
			}
		}
	})
}

func TestBusyGatewayIsNotAskedBeforeRetryAfter(t *testing.T) {
	var hasRefused atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/piece" && !hasRefused.Swap(true) {
			writer.Header().Set("Retry-After", "2")
			http.Error(writer, "busy", http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", replyContentType)
	}))
	defer server.Close()
	query, start := pieceQuery, time.Now()
	query.Path, query.ProgressTimeout = "/piece", time.Minute
	if failureCount := runQueries(NewPool([]string{server.URL}, server.Client()), 1, query); failureCount > 0 || time.Since(start) < 2*time.Second {
		t.Errorf("got %d failures after %v, expected 0 after at least 2 s", failureCount, time.Since(start))
	}
}

// measureQueryBesideOthers returns how long an unanswered query lasts that starts beside one for each of durations.
func measureQueryBesideOthers(isOvertaken bool, durations ...string) time.Duration {
	start := time.Now()
	pool := createPool(3, func(ctx context.Context, request Request) (Response, error) {
		delay, _ := time.ParseDuration(request.Path)
		timing.Sleep(ctx, time.Until(start.Add(delay)))
		return validResponse, ctx.Err()
	})
	var others sync.WaitGroup
	defer others.Wait()
	for _, duration := range durations {
		slow := pieceQuery
		slow.Path = duration
		others.Go(func() { runQueries(pool, 1, slow) })
	}
	if isOvertaken {
		time.AfterFunc(time.Second, func() { runQueries(pool, 1, pieceQuery) })
	}
	missing := pieceQuery
	missing.Path = "1h"
	runQueries(pool, 1, missing)
	return time.Since(start)
}

func TestFinishedQueriesDoNotExtendOneThatWasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration := measureQueryBesideOthers(true, "3s", "9s"); duration != pieceQuery.ProgressTimeout {
			t.Errorf("the query took %v, expected %v", duration, pieceQuery.ProgressTimeout)
		}
	})
}

func TestFinishedQueriesDoNotExtendOneOnAnIdleLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration := measureQueryBesideOthers(false, "3s"); duration != pieceQuery.ProgressTimeout {
			t.Errorf("the query took %v, expected %v", duration, pieceQuery.ProgressTimeout)
		}
	})
}

func TestQueryOutlastsItsTimeoutOnlyWhileItsQueueMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration, expected := measureQueryBesideOthers(false, "8s", "11s", "14s"), 14*time.Second+silenceTimeout; duration != expected {
			t.Errorf("the query took %v, expected %v", duration, expected)
		}
	})
}

func TestInitialTimeoutEndsOnlyAQueryWithoutAnArrivingResponse(t *testing.T) {
	for bytesPerStep, expectedDuration := range map[int]time.Duration{0: 5 * time.Second, 250: 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool, query, startTime := NewPool(nil, http.DefaultClient), pieceQuery, time.Now()
			pool.AddSession("only", scriptedConnection{120, bytesPerStep, "valid"})
			query.InitialTimeout = 5 * time.Second
			if err := pool.RunQuery(t.Context(), query); (err == nil) != (bytesPerStep > 0) || time.Since(startTime) != expectedDuration {
				t.Errorf("%d bytes per step: got the error %v after %v, expected a duration of %v", bytesPerStep, err, time.Since(startTime), expectedDuration)
			}
		})
	}
}

func TestQueryThatFindsItsHolderLateExtendsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withholdResponse := scriptedConnection{stepCount: 1000}.SendRequest
		pool, heldQuery, startTime := createPool(3, withholdResponse), pieceQuery, time.Now()
		heldQuery.Path = "/held"
		time.AfterFunc(6500*time.Millisecond, func() {
			pool.AddSession("holder", liveConnection(func(ctx context.Context, request Request) (Response, error) {
				if request.Path == heldQuery.Path {
					return validResponse, nil
				}
				return withholdResponse(ctx, request)
			}))
		})
		heldErr := make(chan error)
		go func() { heldErr <- pool.RunQuery(t.Context(), heldQuery) }()
		runQueries(pool, 1, pieceQuery)
		if duration, err := time.Since(startTime), <-heldErr; err != nil || duration != pieceQuery.ProgressTimeout {
			t.Errorf("the query took %v beside one with the error %v, expected %v and no error", duration, err, pieceQuery.ProgressTimeout)
		}
	})
}

func TestSimultaneousShortResponsesRestartNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shortQuery, startTime := pieceQuery, time.Now()
		shortQuery.Path = "/short"
		pool := createPool(1, func(ctx context.Context, request Request) (Response, error) {
			if request.Path != shortQuery.Path {
				<-ctx.Done()
			} else if timing.Sleep(ctx, 3*time.Second) {
				request.OnProgress(make([]byte, 1000), 1000)
				time.Sleep(time.Millisecond) // A busy host reads all responses before it verifies one.
			}
			return validResponse, ctx.Err()
		})
		go runQueries(pool, 20, shortQuery)
		if runQueries(pool, 1, pieceQuery); time.Since(startTime) != pieceQuery.ProgressTimeout {
			t.Errorf("the query took %v, expected %v", time.Since(startTime), pieceQuery.ProgressTimeout)
		}
	})
}
