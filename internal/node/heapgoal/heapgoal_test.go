package heapgoal

import (
	"runtime"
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
