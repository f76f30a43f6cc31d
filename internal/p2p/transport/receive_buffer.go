package transport

import (
	"net"
	"time"
)

// ReceiveBuffer is the receive buffer of an emulated Socket, which embeds it.
type ReceiveBuffer[T any] struct {
	entries       chan *bufferEntry[T]
	receiveDelay  time.Duration
	isNonblocking bool
}

type bufferEntry[T any] struct {
	value       T
	arrivalTime time.Time
}

// NewReceiveBuffer returns a buffer for capacity values.
func NewReceiveBuffer[T any](capacity int) *ReceiveBuffer[T] {
	return &ReceiveBuffer[T]{entries: make(chan *bufferEntry[T], capacity)}
}

// AddValue reports whether the buffer had room for value. It is safe for concurrent use.
func (r *ReceiveBuffer[T]) AddValue(value T, arrivalTime time.Time) bool {
	select {
	case r.entries <- &bufferEntry[T]{value, arrivalTime}:
		return true
	default:
		return false
	}
}

// TakeValue returns the oldest value, ErrWouldBlock, or net.ErrClosed once closed is closed.
func (r *ReceiveBuffer[T]) TakeValue(closed <-chan struct{}) (value T, err error) {
	if r.isNonblocking && len(r.entries) == 0 {
		return value, ErrWouldBlock
	}
	select {
	case entry := <-r.entries:
		r.receiveDelay = time.Since(entry.arrivalTime)
		return entry.value, nil
	case <-closed:
		return value, net.ErrClosed
	}
}

// GetReceiveDelay implements Socket.
func (r *ReceiveBuffer[T]) GetReceiveDelay() time.Duration { return r.receiveDelay }

// SetNonblocking implements Socket.
func (r *ReceiveBuffer[T]) SetNonblocking(isNonblocking bool) { r.isNonblocking = isNonblocking }
