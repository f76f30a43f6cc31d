package transport

import (
	"sync"
	"time"
)

// latenessPeriod is the least time for which a delay is remembered. It exceeds a round trip.
const latenessPeriod = time.Second

// latenessWindow holds the longest delay of the current period and of the one
// before. The zero value is ready to use, and it is safe for concurrent use.
type latenessWindow struct {
	mutex             sync.Mutex
	periodStart       time.Time
	current, previous time.Duration
}

// addDelay returns the longest delay in the window.
func (w *latenessWindow) addDelay(delay time.Duration, now time.Time) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if elapsed := now.Sub(w.periodStart); elapsed >= 2*latenessPeriod {
		w.periodStart, w.current, w.previous = now, 0, 0
	} else if elapsed >= latenessPeriod {
		w.periodStart, w.current, w.previous = w.periodStart.Add(latenessPeriod), 0, w.current
	}
	w.current = max(w.current, delay)
	return max(w.current, w.previous)
}

// GetLateness returns the longest time that a datagram has waited inside this
// host, among those that the endpoint took up in the last 1 to 2 s. It shows a
// lack of CPU or a pause, and is independent of the peers and of the link.
func (e *Endpoint) GetLateness() time.Duration {
	return e.lateness.addDelay(0, time.Now())
}
