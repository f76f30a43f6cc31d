package timing

import (
	"runtime"
	"time"
)

// WakeupCount is the approximate number of wakeups between sending a request and handling its reply.
// On a busy host, each is as late as MeasureLateness reports.
const WakeupCount = 8

// MeasureLateness returns the time since dueTime, after one turn in the scheduler's global queue.
// A timer bypasses that queue, while a goroutine that waits for a socket does not.
func MeasureLateness(dueTime time.Time) time.Duration {
	runtime.Gosched()
	return time.Since(dueTime)
}
