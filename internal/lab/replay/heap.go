package replay

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/mem"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/node/heapgoal"
)

const (
	// heapPerRequest is reserved for each request of the trace's busiest second.
	// A fetch from a new 1.1 MB block allocates about that much.
	heapPerRequest = 1 << 20
	// heapPerBlockRequest is added for a whole block. Those of a flash crowd stay live for seconds.
	heapPerBlockRequest = 24 << 20
	// heapPerFieldRequest replaces it if clients have connections, or wait for large pieces on slow links.
	// They keep up to a quarter of that live.
	heapPerFieldRequest = 16 << 20
	// The reservation takes at most 1/maxHeapDivisor of the available memory.
	maxHeapDivisor = 8
	// prefaultChunkSize is the memory that one goroutine faults in.
	prefaultChunkSize = 8 << 20
	// prefaultMargin lets the last chunks and one collection end before Config.StartAt.
	prefaultMargin = 500 * time.Millisecond
	// heapGoalInterval is shorter than the time in which a burst fills the reservation.
	heapGoalInterval = 100 * time.Millisecond
)

// computeHeapSize returns the bytes to reserve for requests, which are ordered by time.
func computeHeapSize(requests []workload.Request, bytesPerRequest, availableBytes uint64) uint64 {
	getSize := func(request workload.Request) uint64 {
		if request.Kind == workload.KindBlock {
			return bytesPerRequest + heapPerBlockRequest
		}
		return bytesPerRequest
	}
	return min(sumBusiestSecond(requests, getSize), availableBytes/maxHeapDivisor)
}

// sumBusiestSecond returns the largest sum of getSize over the requests of one second.
func sumBusiestSecond(requests []workload.Request, getSize func(workload.Request) uint64) uint64 {
	var size, peakSize uint64
	firstIndex := 0
	for _, request := range requests {
		for size += getSize(request); request.GetOffset()-requests[firstIndex].GetOffset() >= time.Second; firstIndex++ {
			size -= getSize(requests[firstIndex])
		}
		peakSize = max(peakSize, size)
	}
	return peakSize
}

// ReserveHeap makes a heap for the bursts of config.Requests resident, and until
// ctx ends lets the process fill it between collections. Thousands of clients
// share this heap, so a page fault or a collection that one causes delays the
// others, which real clients never do. See journal/cpu-per-fetch.md.
func ReserveHeap(ctx context.Context, config Config, factory *Factory) error {
	memory, err := mem.VirtualMemory()
	if err != nil {
		return err
	}
	bytesPerRequest := uint64(heapPerRequest)
	if factory.UsesHTTPS() || factory.Link.IsField {
		bytesPerRequest = heapPerFieldRequest
	}
	heapSize := computeHeapSize(config.Requests, bytesPerRequest, memory.Available)
	runtime.GC()
	heapgoal.SetMinimum(heapSize, 0)
	// A collection during the prefault would count the whole region as live.
	percent := debug.SetGCPercent(-1)
	prefaultHeap(heapSize, config.StartAt)
	debug.SetGCPercent(percent)
	runtime.GC()
	go timing.Repeat(ctx, heapGoalInterval, func() { heapgoal.SetMinimum(heapSize, 0) })
	return nil
}

// prefaultHeap leaves up to size bytes of resident garbage for later allocations
// to reuse. It ends before startAt, unless that is zero.
func prefaultHeap(size uint64, startAt time.Time) {
	region := make([]byte, size)
	adviseHugePages(region)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(region, prefaultChunkSize) {
		if !startAt.IsZero() && time.Until(startAt) < prefaultMargin {
			break
		}
		group.Go(func() error { clear(chunk); return nil })
	}
	_ = group.Wait()
}
