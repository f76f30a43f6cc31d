package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node/heapgoal"
)

const (
	memoryCheckInterval = 5 * time.Second
	// A node is serving for servingCheckCount checks after an interval with
	// servingReadCount reads, so that uneven demand does not alternate the modes.
	servingReadCount  = 5
	servingCheckCount = 4
	// servingHeapSize is 4 times the runtime's minimum, and saves 5% of a serving node's CPU.
	servingHeapSize = 16 << 20
	// busyAllocation in one interval exceeds what the scrub and a new block allocate.
	busyAllocation = 8 << 20
	// trimAllocation since the last trim is worth the two collections of another.
	// A heap with static data needs 1/trimDivisor of that, because a collection costs more and frees a smaller share.
	trimAllocation = 256 << 10
	trimDivisor    = 8
	// recordStateSize is a lower bound of the heap that the index and repair keep for one record.
	recordStateSize = 90
	// headerStateSize is that of one recent header.
	headerStateSize = 600
)

// memoryPolicy decides between CPU and memory at each check.
type memoryPolicy struct {
	remainingServingChecks            int
	allocatedAtCheck, allocatedAtTrim uint64
}

// planCheck takes the reads since the last check, the cumulative bytes allocated, and the size of the static data.
func (p *memoryPolicy) planCheck(readCount, allocated, staticSize uint64) (minHeapSize uint64, shouldTrim bool) {
	isBusy := allocated-p.allocatedAtCheck >= busyAllocation
	p.allocatedAtCheck = allocated
	if readCount >= servingReadCount {
		p.remainingServingChecks = servingCheckCount
	}
	if p.remainingServingChecks > 0 {
		p.remainingServingChecks--
		return servingHeapSize, false
	}
	if isBusy || allocated-p.allocatedAtTrim < max(trimAllocation, staticSize/trimDivisor) {
		return 0, false
	}
	p.allocatedAtTrim = allocated
	return 0, true
}

// manageMemory controls the process's garbage collector until the node stops.
// While the node serves clients, it collects less often. While the node is idle,
// it returns unused memory to the operating system, which the runtime would do
// only after minutes.
func (n *node) manageMemory() {
	var policy memoryPolicy
	var hugePages sync.Once
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	timing.RepeatAligned(n.ctx, memoryCheckInterval, func() {
		metrics.Read(sample)
		headerCount, _ := n.recent.Headers.CountHeaders()
		staticSize := n.archive.GetUsage().RecordCount*recordStateSize + headerCount*headerStateSize
		staticSize += n.recent.Slots.GetUsage().MemorySize + n.filler.GetSize() + n.gateway.GetCacheSize()
		minHeapSize, shouldTrim := policy.planCheck(n.walletReadCount.Swap(0), sample[0].Value.Uint64(), uint64(staticSize))
		heapgoal.SetMinimum(minHeapSize, uint64(staticSize))
		if minHeapSize > 0 {
			hugePages.Do(mapCodeWithHugePages) // It makes all code resident, so an idle node does without.
		}
		if shouldTrim {
			runtime.GC() // A sync.Pool drops its content in the second collection.
			debug.FreeOSMemory()
		}
	})
}
