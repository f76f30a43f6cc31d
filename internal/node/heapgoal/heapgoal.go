// Package heapgoal sets a lower bound for the garbage collector's heap goal.
// Unlike a memory limit, the bound cannot cause thrashing when the live heap grows.
package heapgoal

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultPercent = 100
	// minPercent bounds the number of collections to 4 times the default.
	minPercent = 25
	// runtimeMinHeap is the runtime's smallest heap goal, which it also scales by GOGC.
	runtimeMinHeap = 4 << 20
)

// SetMinimum lets the heap grow to at least size bytes between collections, and
// with 0 restores the default. The setting is relative to the live heap, so the
// caller repeats it periodically. It does nothing if the GOGC variable is set.
//
// staticSize is a part of the live heap that produces no garbage. By default the
// heap may double; this part does not, unless the growth would fall below minPercent.
func SetMinimum(size, staticSize uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	percent := computePercent(size, staticSize, samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != samples[2].Value.Uint64() && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(percent)) // This stops the world.
	}
}

func computePercent(size, staticSize, liveBytes, stackBytes uint64) uint64 {
	dynamicPercent := defaultPercent - defaultPercent*min(staticSize, liveBytes)/max(liveBytes, 1)
	return max(minPercent, dynamicPercent, 100*(size-min(size, liveBytes))/max(liveBytes+stackBytes, runtimeMinHeap))
}
