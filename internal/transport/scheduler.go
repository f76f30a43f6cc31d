package transport

import (
	"sync"
	"time"
)

const (
	// Every fairnessPeriod-th turn goes to the lowest waiting priority, so that
	// client load slows repair but cannot stop it.
	fairnessPeriod = 12
	// maxYieldTime is how long the uplink stays idle for announced interactive bytes.
	maxYieldTime = 200 * time.Millisecond
)

// scheduler gives senders the uplink in turns: by priority, and in order of
// arrival within one priority. The zero value is ready to use.
type scheduler struct {
	mutex       sync.Mutex
	isSending   bool
	waiters     [priorityCount][]chan struct{}
	queuedBytes [priorityCount]int
	turnCount   int
	lastTurnEnd time.Time
}

// Enqueue announces byteCount bytes that will wait for their turn, or with a
// negative count, that they no longer wait.
func (s *scheduler) Enqueue(priority Priority, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queuedBytes[priority] += byteCount
	s.grantTurn()
}

// sumQueuedBytes returns the bytes that wait at priority or above.
func (s *scheduler) sumQueuedBytes(priority Priority) (byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range s.queuedBytes[:priority+1] {
		byteCount += queued
	}
	return byteCount
}

func (s *scheduler) beginTurn(priority Priority) {
	granted := make(chan struct{})
	s.mutex.Lock()
	s.waiters[priority] = append(s.waiters[priority], granted)
	s.grantTurn()
	s.mutex.Unlock()
	<-granted
}

func (s *scheduler) endTurn() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSending, s.lastTurnEnd = false, time.Now()
	s.grantTurn()
}

// grantTurn requires s.mutex. Bulk data also yields to interactive bytes whose
// sender is between two turns.
func (s *scheduler) grantTurn() {
	isFairnessTurn := (s.turnCount+1)%fairnessPeriod == 0
	for priority := range priorityCount {
		if isFairnessTurn {
			priority = priorityCount - 1 - priority
		}
		queue, yieldTime := s.waiters[priority], maxYieldTime-time.Since(s.lastTurnEnd)
		switch {
		case len(queue) == 0 || s.isSending:
		case priority == PriorityBulk && !isFairnessTurn && s.queuedBytes[PriorityInteractive] > 0 && yieldTime > 0:
			time.AfterFunc(yieldTime, func() { s.Enqueue(PriorityBulk, 0) })
		default:
			s.waiters[priority], s.isSending = queue[1:], true
			s.turnCount++
			close(queue[0])
		}
	}
}
