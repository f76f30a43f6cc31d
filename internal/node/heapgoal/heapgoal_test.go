package heapgoal

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func TestGoalIsMinimumOrTwiceLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	const liveSize = 32 << 20
	live := make([]byte, liveSize)
	for _, size := range []uint64{10 * liveSize, liveSize / 2, 0} {
		runtime.GC()
		SetMinimum(size, 0)
		sample := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(sample)
		if goal, expected := sample[0].Value.Uint64(), max(size, 2*liveSize); goal < expected*9/10 || goal > expected*11/10 {
			t.Errorf("heap goal is %d with a minimum of %d, expected about %d", goal, size, expected)
		}
	}
	runtime.KeepAlive(live)
}

func TestStaticPartOfHeapDoesNotDouble(t *testing.T) {
	const liveSize = 100 << 20
	for _, test := range []struct{ size, staticSize, expected uint64 }{
		{0, liveSize / 2, 50}, {0, 2 * liveSize, minPercent}, {3 * liveSize, liveSize, 200},
	} {
		if percent := computePercent(test.size, test.staticSize, liveSize, 0); percent != test.expected {
			t.Errorf("percent is %d for %+v", percent, test)
		}
	}
}

// collectUntil runs collections until the memory limit satisfies isExpected.
func collectUntil(t *testing.T, isExpected func(limit int64) bool) {
	t.Helper()
	const maxCollectionCount = 1000
	for range maxCollectionCount {
		if isExpected(debug.SetMemoryLimit(-1)) {
			return
		}
		runtime.GC()
	}
	t.Fatalf("the memory limit is still %d", debug.SetMemoryLimit(-1))
}

func TestMemoryLimitFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	const size = 32 << 20
	ctx, cancel := context.WithCancel(t.Context())
	LimitMemory(ctx, size)
	collectUntil(t, func(limit int64) bool { return limit == size })
	live := make([]byte, 2*size)
	collectUntil(t, func(limit int64) bool { return limit >= 2*int64(len(live)) })
	runtime.KeepAlive(live)
	collectUntil(t, func(limit int64) bool { return limit == size })
	cancel()
	collectUntil(t, func(limit int64) bool { return limit == math.MaxInt64 })
}
