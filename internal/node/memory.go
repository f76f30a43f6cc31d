package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/timing"
)

const (
	trimCheckInterval = 5 * time.Second
	// The process is idle if it allocated less than idleAllocation since the
	// last check, and worth trimming once it has allocated trimAllocation since the last trim.
	idleAllocation = 256 << 10
	trimAllocation = 2 << 20
)

// TrimIdleMemory returns unused memory to the operating system whenever the
// process goes idle, until ctx ends. The runtime would keep the buffers of a
// burst for several minutes.
func TrimIdleMemory(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var lastCheck, lastTrim uint64
	timing.RepeatAligned(ctx, trimCheckInterval, func() {
		metrics.Read(sample)
		allocated := sample[0].Value.Uint64()
		if allocated-lastCheck < idleAllocation && allocated-lastTrim >= trimAllocation {
			runtime.GC() // A sync.Pool drops its content in the second collection.
			debug.FreeOSMemory()
			lastTrim = allocated
		}
		lastCheck = allocated
	})
}
