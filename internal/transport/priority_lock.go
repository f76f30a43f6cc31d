package transport

import "sync"

// Every fairnessPeriod-th handover goes to the lowest waiting priority, so that
// client load slows repair but cannot stop it.
const fairnessPeriod = 12

// priorityLock is a mutex whose waiters are served by priority, and in order of
// arrival within one priority. The zero value is unlocked.
type priorityLock struct {
	mutex         sync.Mutex
	isLocked      bool
	waiters       [priorityCount][]chan struct{}
	handoverCount int
}

func (l *priorityLock) acquire(priority Priority) {
	l.mutex.Lock()
	if !l.isLocked {
		l.isLocked = true
		l.mutex.Unlock()
		return
	}
	granted := make(chan struct{})
	l.waiters[priority] = append(l.waiters[priority], granted)
	l.mutex.Unlock()
	<-granted
}

func (l *priorityLock) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handoverCount++
	for priority := range priorityCount {
		if l.handoverCount%fairnessPeriod == 0 {
			priority = priorityCount - 1 - priority
		}
		if queue := l.waiters[priority]; len(queue) > 0 {
			l.waiters[priority] = queue[1:]
			close(queue[0])
			return
		}
	}
	l.isLocked = false
}
