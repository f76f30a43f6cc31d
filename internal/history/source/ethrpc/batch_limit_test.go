package ethrpc

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// runBatches makes callCount calls once per second for duration, and returns the size of each request.
func runBatches(t *testing.T, sender *caller, sizes *[]int, callCount int, duration time.Duration) []int {
	*sizes = nil
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		calls := make([]*call, callCount)
		for i := range calls {
			calls[i] = newCall(new(int), "echo", i)
		}
		if err := sender.executeCalls(t.Context(), calls...); err != nil {
			t.Fatal(err)
		}
	}
	return *sizes
}

func TestBatchSizeFollowsTheLimitOfAnyRefusal(t *testing.T) {
	for name, server := range map[string]*echoServer{
		"status 500":             {refusalStatus: http.StatusInternalServerError},
		"status 403":             {refusalStatus: http.StatusForbidden},
		"status 413":             {refusalStatus: http.StatusRequestEntityTooLarge},
		"status 504":             {refusalStatus: http.StatusGatewayTimeout},
		"unknown code":           {refusalCode: 31},
		"code of a lasting kind": {refusalCode: -32602},
	} {
		synctest.Test(t, func(t *testing.T) {
			const limit = 7
			var sizes []int
			server.maxBatchSize = limit
			server.admitRequest = func(callCount int) error {
				sizes = append(sizes, callCount)
				return nil
			}
			sender, err := newEchoCaller(t.Context(), server)
			if err != nil {
				t.Fatal(err)
			}
			runBatches(t, sender, &sizes, maxBatchSize, 10*time.Minute)
			requests := runBatches(t, sender, &sizes, maxBatchSize, maxGrowthDelay)
			refused := slices.DeleteFunc(slices.Clone(requests), func(size int) bool { return size <= limit })
			if len(refused) > 2 || requests[0] <= limit/2 {
				t.Errorf("%s: refused %v, and the first batch has %d calls, expected over half of %d", name, refused, requests[0], limit)
			}
			server.maxBatchSize = 0
			runBatches(t, sender, &sizes, maxBatchSize, maxGrowthDelay+10*time.Second)
			if requests := runBatches(t, sender, &sizes, maxBatchSize, time.Second); len(requests) != 1 {
				t.Errorf("%s: without the limit, the batches have %v calls", name, requests)
			}
		})
	}
}

func TestOutageSplitsNoPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		returnTime := time.Now().Add(20 * time.Second)
		sender, err := newEchoCaller(t.Context(), &echoServer{admitRequest: func(callCount int) error {
			if sizes = append(sizes, callCount); time.Now().Before(returnTime) {
				return &statusError{code: http.StatusBadGateway}
			}
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		runBatches(t, sender, &sizes, maxBatchSize, time.Nanosecond)
		returnTime = time.Now().Add(20 * time.Second)
		if requests := runBatches(t, sender, &sizes, 3, time.Minute); slices.Min(requests) != 3 {
			t.Errorf("the polls have %v calls, expected 3 each", requests)
		}
	})
}
