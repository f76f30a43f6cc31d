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
	// joiningRequestCount requests in an interval, sent or received, count as serving too. They show a join of
	// the node or of many peers. An idle node has about 10.
	joiningRequestCount = 50
	// servingHeapSize is 4 times the runtime's minimum, and saves 5% of a serving node's CPU.
	servingHeapSize = 16 << 20
	// runtimeMemoryLimit keeps a node under 100 MB resident, of which its executable takes up to 31.
	runtimeMemoryLimit = 60 << 20
	// busyAllocation in one interval exceeds what the scrub and a new block allocate.
	busyAllocation = 8 << 20
	// trimAllocation since the last trim is worth the collection of another.
	// A heap with static data needs 1/trimDivisor of that, because a collection costs more and frees a smaller share.
	trimAllocation = 256 << 10
	trimDivisor    = 8
	// recordStateSize is a lower bound of the heap that the index and repair keep for one record.
	recordStateSize = 90
	// headerStateSize is that of one recent header.
	headerStateSize = 600
)

// memoryActivity is what a check observes.
type memoryActivity struct {
	// readCount is the wallets' reads since the last check.
	readCount uint64
	// requestCount and allocatedSize are cumulative.
	requestCount, allocatedSize uint64
	staticSize                  uint64
}

// memoryPlan is the result of a check.
type memoryPlan struct {
	minHeapSize uint64
	shouldTrim  bool
	// shouldEmptyPools precedes the trim by another collection, because a sync.Pool drops its content in the second.
	shouldEmptyPools bool
}

// memoryPolicy decides between CPU and memory at each check.
type memoryPolicy struct {
	remainingServingChecks int
	previous               memoryActivity
	allocatedAtTrim        uint64
	// isTrimmed is true if the node has been idle since its last trim.
	isTrimmed bool
}

func (p *memoryPolicy) planCheck(current memoryActivity) memoryPlan {
	isBusy := current.allocatedSize-p.previous.allocatedSize >= busyAllocation
	if current.readCount >= servingReadCount || current.requestCount-p.previous.requestCount >= joiningRequestCount {
		p.remainingServingChecks = servingCheckCount
	}
	p.previous = current
	p.isTrimmed = p.isTrimmed && !isBusy && p.remainingServingChecks == 0
	if p.remainingServingChecks > 0 {
		p.remainingServingChecks--
		return memoryPlan{minHeapSize: servingHeapSize}
	}
	if isBusy || current.allocatedSize-p.allocatedAtTrim < max(trimAllocation, current.staticSize/trimDivisor) {
		return memoryPlan{}
	}
	plan := memoryPlan{shouldTrim: true, shouldEmptyPools: !p.isTrimmed}
	p.allocatedAtTrim = current.allocatedSize
	p.isTrimmed = true
	return plan
}

func (n *node) measureMemoryActivity() memoryActivity {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	headerCount, _ := n.recent.Headers.CountHeaders()
	staticSize := n.archive.GetUsage().RecordCount*recordStateSize + headerCount*headerStateSize
	staticSize += n.recent.Slots.GetUsage().MemorySize + n.filler.GetSize() + n.gateway.GetCacheSize()
	return memoryActivity{
		readCount:     n.walletReadCount.Swap(0),
		requestCount:  n.counters.SentRequests.Load() + n.counters.ReceivedRequests.Load(),
		allocatedSize: sample[0].Value.Uint64(),
		staticSize:    uint64(staticSize),
	}
}

// manageMemory controls the process's garbage collector until the node stops.
// While the node joins or serves clients, it collects less often. While the node is idle,
// it returns unused memory to the operating system, which the runtime would do
// only after minutes.
func (n *node) manageMemory() {
	var policy memoryPolicy
	var hugePages sync.Once
	heapgoal.SetMinimum(servingHeapSize, 0)
	heapgoal.LimitMemory(n.ctx, runtimeMemoryLimit)
	timing.RepeatAligned(n.ctx, memoryCheckInterval, func() {
		activity := n.measureMemoryActivity()
		plan := policy.planCheck(activity)
		heapgoal.SetMinimum(plan.minHeapSize, activity.staticSize)
		if activity.readCount >= servingReadCount {
			hugePages.Do(mapCodeWithHugePages) // It makes all code resident, so an idle node does without.
		}
		if plan.shouldEmptyPools {
			runtime.GC()
		}
		if plan.shouldTrim {
			debug.FreeOSMemory()
		}
	})
}
