package fetch

import (
	"slices"
	"sync"
	"time"
)

// Window sizes are in chunks.
const (
	// initialWindow lets 4 holders send 630 kB in the first round trip. Each
	// holder paces its share, and a slower client shrinks the window after one loss.
	initialWindow = 512
	minWindow     = 16
	maxWindow     = 32768
	// Losing more than 1 in congestionLossRatio chunks of a range means
	// congestion. Less is the random loss of a radio link.
	congestionLossRatio = 8
	// Such losses must also add up to 1 in windowLossRatio chunks of the window. One
	// lost request loses a whole range, which is no sign of congestion in a large window.
	windowLossRatio = 32
	// After the first congestion, the window grows by 1/growthDivisor per round trip.
	growthDivisor = 16
)

// window is the congestion window that all transfers of a Fetcher share,
// because they share its downlink. The zero value is ready to use, and it is
// safe for concurrent use.
type window struct {
	mutex sync.Mutex
	// growth is the size minus initialWindow.
	growth, inFlight int
	// lostCount of the latest releasedCount chunks were lost. Both restart after a whole window.
	lostCount, releasedCount int
	lastShrink               time.Time
	waiters                  []chan<- struct{}
}

// reserveChunks reserves up to chunkCount chunks, and at least minCount. If it returns
// 0, wake is signaled when there may be room.
func (w *window) reserveChunks(chunkCount, minCount int, wake chan<- struct{}) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	free := initialWindow + w.growth - w.inFlight
	if free < min(chunkCount, minWindow) {
		free = 0 // Many tiny ranges would cost more than waiting.
	}
	taken := min(chunkCount, max(free, minCount))
	w.inFlight += taken
	if taken == 0 && !slices.Contains(w.waiters, wake) {
		w.waiters = append(w.waiters, wake)
	}
	w.wakeWaiter()
	return taken
}

// releaseChunks returns the chunks of a range that was requested at requestTime.
// lostCount of them were lost, and receivedCount arrived.
func (w *window) releaseChunks(chunkCount, receivedCount, lostCount int, requestTime, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	size := initialWindow + w.growth
	switch {
	case lostCount > 1 && lostCount*congestionLossRatio > chunkCount:
		// A range requested before the last shrink tells nothing new.
		if requestTime.After(w.lastShrink) {
			w.lostCount += lostCount
		}
		if w.lostCount*windowLossRatio > size {
			// A loss is often noticed when little remains in flight.
			size, w.lastShrink, w.lostCount = min(size, max(w.inFlight, size/2))*2/3, now, 0
		}
	case w.inFlight < size/2:
	case w.lastShrink.IsZero():
		size += receivedCount
	default:
		size += (receivedCount + growthDivisor - 1) / growthDivisor
	}
	w.growth = min(max(size, minWindow), maxWindow) - initialWindow
	w.inFlight -= chunkCount
	w.releasedCount += chunkCount
	if w.releasedCount > size {
		w.lostCount, w.releasedCount = 0, 0
	}
	w.wakeWaiter()
}

// removeWaiter removes a waiter whose transfer has ended, and passes its turn on.
func (w *window) removeWaiter(wake chan<- struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter chan<- struct{}) bool { return waiter == wake })
	w.wakeWaiter()
}

func (w *window) wakeWaiter() {
	if len(w.waiters) > 0 && initialWindow+w.growth-w.inFlight >= minWindow {
		sendSignal(w.waiters[0])
		w.waiters = w.waiters[1:]
	}
}

func sendSignal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
