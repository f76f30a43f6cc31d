package replay

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/timing"
)

const (
	// queueCheckInterval is how long a burst can wait for more threads.
	queueCheckInterval = 10 * time.Millisecond
	// A goroutine runs for about 50 µs, so these queue lengths per thread are waits of 0.8 and 0.15 ms.
	longQueueLength, shortQueueLength = 16, 3
	// The thread count falls by a quarter after shortQueueCheckCount short queues in a row.
	shortQueueCheckCount = 30
	// minThreadCount leaves a thread to the timed path during a comparison.
	minThreadCount = 2
	// initialThreadTime covers the start of a trace, when every client is new.
	initialThreadTime = time.Second
)

// threadPolicy chooses GOMAXPROCS from the length of the run queues.
type threadPolicy struct {
	threadCount, maxThreadCount, shortQueueCount int
}

func (p *threadPolicy) observeQueue(runnableCount int) {
	p.shortQueueCount++
	switch {
	case runnableCount > longQueueLength*p.threadCount:
		p.threadCount, p.shortQueueCount = runnableCount/longQueueLength+1, 0
	case runnableCount > shortQueueLength*p.threadCount:
		p.shortQueueCount = 0
	case p.shortQueueCount == shortQueueCheckCount:
		p.threadCount, p.shortQueueCount = max(p.threadCount*3/4, minThreadCount), 0
	}
	p.threadCount = min(p.threadCount, p.maxThreadCount)
}

// AdaptThreadCount runs the process on as few threads as keep its run queues
// short, until ctx ends. While a thread is idle, the runtime wakes it for every
// goroutine that becomes runnable. See journal/cpu-per-fetch.md.
func AdaptThreadCount(ctx context.Context, config Config) {
	policy := threadPolicy{threadCount: runtime.GOMAXPROCS(0), maxThreadCount: runtime.GOMAXPROCS(0)}
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	timing.Sleep(ctx, max(time.Until(config.StartAt), 0)+initialThreadTime)
	timing.Repeat(ctx, queueCheckInterval, func() {
		metrics.Read(sample)
		policy.observeQueue(int(sample[0].Value.Uint64()))
		runtime.GOMAXPROCS(policy.threadCount)
	})
}
