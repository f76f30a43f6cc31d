package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
)

// echoServer is an in-memory transport whose only method returns its argument.
type echoServer struct {
	// admitRequest returns the transport error for a request, or nil.
	admitRequest func(callCount int) error
	// callLimiter, if set, refuses single calls inside a batch.
	callLimiter   *rate.Limiter
	refuseBatches bool
	// A batch above maxBatchSize, unless that is 0, gets refusalStatus, or else refusalCode for each call.
	maxBatchSize, refusalStatus, refusalCode int
}

func (s *echoServer) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	isBatch := body[0] == '['
	if !isBatch {
		body = fmt.Appendf(nil, "[%s]", body)
	}
	var calls []struct {
		ID     int
		Params [1]int
	}
	if err := json.Unmarshal(body, &calls); err != nil {
		return nil, err
	}
	if s.admitRequest != nil {
		if err := s.admitRequest(len(calls)); err != nil {
			return nil, err
		}
	}
	isRefused := s.maxBatchSize > 0 && len(calls) > s.maxBatchSize
	if isRefused && s.refusalStatus != 0 {
		return nil, &statusError{code: s.refusalStatus}
	}
	replies := make([]string, len(calls))
	for i, received := range calls {
		replies[i] = fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"result":%d}`, received.ID, received.Params[0])
		if isRefused {
			replies[i] = fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"error":{"code":%d,"message":"refused"}}`, received.ID, s.refusalCode)
		}
		if s.callLimiter != nil && !s.callLimiter.Allow() {
			replies[i] = fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"error":{"code":-32005,"message":"limit"}}`, received.ID)
		}
	}
	reply := strings.Join(replies, ",")
	if isBatch && s.refuseBatches {
		reply = `{"jsonrpc":"2.0","id":null,"error":{"code":-32600,"message":"batches are not supported"}}`
	} else if isBatch {
		reply = "[" + reply + "]"
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(reply))}, nil
}

// newRequestLimitedServer refuses a whole request that exceeds callRate calls per second.
func newRequestLimitedServer(callRate int) *echoServer {
	limiter := rate.NewLimiter(rate.Limit(callRate), callRate)
	return &echoServer{admitRequest: func(callCount int) error {
		if limiter.AllowN(time.Now(), callCount) {
			return nil
		}
		return &statusError{code: http.StatusTooManyRequests}
	}}
}

func newEchoCaller(ctx context.Context, server *echoServer) (*caller, error) {
	target, _ := parseEndpoint("http://127.0.0.1")
	sender, err := newCaller(ctx, target)
	if err != nil {
		return nil, err
	}
	sender.attemptCount = readAttemptCount
	sender.client, err = rpc.DialOptions(ctx, target.origin, rpc.WithHTTPClient(&http.Client{Transport: server}))
	return sender, err
}

// runEchoCalls makes 100 calls in each of workerCount goroutines.
func runEchoCalls(ctx context.Context, server *echoServer, workerCount int) error {
	sender, err := newEchoCaller(ctx, server)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for range workerCount {
		group.Go(func() error {
			results, calls := make([]int, 100), make([]*call, 100)
			for i := range calls {
				calls[i] = newCall(&results[i], "echo", i+1)
			}
			err := sender.executeCalls(ctx, calls...)
			for i, result := range results {
				if err == nil && result != i+1 {
					return fmt.Errorf("result %d is %d", i, result)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func TestCallsCompleteWithinServerLimits(t *testing.T) {
	const callRate, workerCount = 25, 20
	for name, createServer := range map[string]func() *echoServer{
		"no batches":        func() *echoServer { return &echoServer{refuseBatches: true} },
		"limit per call":    func() *echoServer { return &echoServer{callLimiter: rate.NewLimiter(callRate, callRate)} },
		"limit per request": func() *echoServer { return newRequestLimitedServer(callRate) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				if err := runEchoCalls(t.Context(), createServer(), workerCount); err != nil {
					t.Error(err)
				}
				t.Logf("%d calls took %v of simulated time", 100*workerCount, time.Since(start))
			})
		})
	}
}

// measureNewBlockDuration returns the longest time that the requests for one of 10 new blocks take during backfill from server.
// It passes the error of each failed request to checkError.
func measureNewBlockDuration(t *testing.T, server *echoServer, checkError func(error)) time.Duration {
	sender, err := newEchoCaller(t.Context(), server)
	if err != nil {
		t.Fatal(err)
	}
	sendRequest := func(ctx context.Context) error {
		return sender.executeCalls(ctx, newCall(new(int), "echo", 1), newCall(new(int), "echo", 2))
	}
	backfillContext, cancel := context.WithCancel(source.MarkBackfill(t.Context()))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for range maxConcurrentRequests {
		workers.Go(func() {
			for backfillContext.Err() == nil {
				if err := sendRequest(backfillContext); err != nil && backfillContext.Err() == nil {
					checkError(err)
				}
			}
		})
	}
	var maxDuration time.Duration
	for range 10 {
		time.Sleep(time.Second)
		start := time.Now()
		for range 4 { // A new block needs the extent, its hash, its time and its content.
			if err := sendRequest(t.Context()); err != nil {
				checkError(err)
			}
		}
		maxDuration = max(maxDuration, time.Since(start))
	}
	return maxDuration
}

func assertNewBlockDuration(t testing.TB, duration time.Duration) {
	t.Helper()
	if duration > 2*time.Second {
		t.Errorf("the requests for a new block took %v, expected at most 2 s", duration)
	}
}

func TestRateLimitedBackfillYieldsToOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		assertNewBlockDuration(t, measureNewBlockDuration(t, newRequestLimitedServer(10), func(err error) { t.Error(err) }))
	})
}

func TestBackfillLeavesPerMinuteQuotaForOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callsPerMinute = 1800
		var mutex sync.Mutex
		callCountsByMinute := map[int64]int{}
		server := &echoServer{admitRequest: func(callCount int) error {
			mutex.Lock()
			defer mutex.Unlock()
			minute := time.Now().Unix() / 60
			if callCountsByMinute[minute]+callCount > callsPerMinute {
				return &statusError{code: http.StatusTooManyRequests}
			}
			callCountsByMinute[minute] += callCount
			return nil
		}}
		duration := measureNewBlockDuration(t, server, func(err error) {
			// The retries of a request end before the quota is reset.
			if !strings.Contains(err.Error(), "HTTP status 429") {
				t.Errorf("error = %v, expected HTTP status 429", err)
			}
		})
		knownissue.ExpectFailure(t, "F249", func(t testing.TB) { assertNewBlockDuration(t, duration) })
	})
}

func TestPollsThatUseTheWholeRateLimitDoNotStarveBackfill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, err := newEchoCaller(t.Context(), newRequestLimitedServer(1))
		if err != nil {
			t.Fatal(err)
		}
		pollContext, cancel := context.WithCancel(t.Context())
		var poller sync.WaitGroup
		defer poller.Wait()
		defer cancel()
		poller.Go(func() {
			for pollContext.Err() == nil {
				_ = sender.executeCalls(pollContext, newCall(new(int), "echo", 1))
			}
		})
		for range 20 {
			if err := sender.executeCalls(source.MarkBackfill(t.Context()), newCall(new(int), "echo", 1)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestRetrySchedule(t *testing.T) {
	for name, test := range map[string]struct {
		failure          error
		failureCount     int
		expectedDuration time.Duration
		expectsError     bool
	}{
		"restart":       {io.ErrUnexpectedEOF, 3, 1750 * time.Millisecond, false},
		"Retry-After":   {&statusError{code: 429, retryAfter: 7 * time.Second}, 1, 7 * time.Second, false},
		"delay limit":   {&statusError{code: 503, retryAfter: time.Hour}, 1, maxRetryDelay, false},
		"outage":        {&statusError{code: 502}, 100, 31750 * time.Millisecond, true},
		"wrong API key": {&statusError{code: 401}, 1, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := runEchoCalls(t.Context(), &echoServer{admitRequest: func(int) error {
				test.failureCount--
				if test.failureCount >= 0 {
					return test.failure
				}
				return nil
			}}, 1)
			if (err != nil) != test.expectsError || time.Since(start) != test.expectedDuration {
				t.Errorf("%s: error = %v after %v, expected %v", name, err, time.Since(start), test.expectedDuration)
			}
		})
	}
}

func TestCancellationEndsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := runEchoCalls(ctx, &echoServer{admitRequest: func(int) error { return io.EOF }}, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error = %v", err)
		}
	})
}
