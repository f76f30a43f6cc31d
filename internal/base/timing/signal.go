package timing

import (
	"context"
	"sync"
)

// Signal wakes all goroutines that wait for an event. The zero value is ready to use, and it is safe for concurrent
// use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next Notify closes. Call it before reading the state that Notify announces.
func (s *Signal) GetChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Notify wakes the current waiters. It does not block.
func (s *Signal) Notify() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil calls isSatisfied at once and after each Notify. It returns true once that does, or false once ctx ends.
func (s *Signal) WaitUntil(ctx context.Context, isSatisfied func() bool) bool {
	for {
		notified := s.GetChannel()
		if isSatisfied() {
			return true
		}
		select {
		case <-notified:
		case <-ctx.Done():
			return false
		}
	}
}
