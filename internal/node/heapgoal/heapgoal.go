// Package heapgoal bounds the garbage collector's heap goal. Unlike a fixed
// memory limit, its bounds follow the live heap, and so cannot cause thrashing.
package heapgoal

import (
	"context"
	"math"
	"os"
	"runtime"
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

// LimitMemory keeps the runtime's memory under size bytes until ctx ends, as far as that lets the heap grow by
// minPercent. It adjusts the limit after each collection. It does nothing if the GOMEMLIMIT variable is set.
func LimitMemory(ctx context.Context, size uint64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if ctx.Err() != nil {
		debug.SetMemoryLimit(math.MaxInt64)
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overheadBytes := samples[1].Value.Uint64()
	for _, heapClass := range samples[2:] {
		overheadBytes -= heapClass.Value.Uint64()
	}
	if limit := int64(computeLimit(size, samples[0].Value.Uint64(), overheadBytes)); limit != debug.SetMemoryLimit(-1) {
		debug.SetMemoryLimit(limit) // This stops the world.
	}
	// The next collection frees the sentinel. One with a pointer shares its allocation with no other object.
	runtime.AddCleanup(new(*byte), func(size uint64) { LimitMemory(ctx, size) }, size)
}

// computeLimit doubles the excess over size, so that a process that needs far more collects at its usual pace.
func computeLimit(size, liveBytes, overheadBytes uint64) uint64 {
	neededBytes := max(overheadBytes+liveBytes+liveBytes*minPercent/100, size)
	return size + 2*(neededBytes-size)
}
