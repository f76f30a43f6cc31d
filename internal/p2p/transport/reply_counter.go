package transport

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
	"time"
)

// SendClock is the time at which a reply datagram was sent, in microseconds from an origin that only its sender knows.
type SendClock uint64

// Sub returns the time from earlier to c. Both must be of one sender.
func (c SendClock) Sub(earlier SendClock) time.Duration {
	return time.Duration(c-earlier) * time.Microsecond
}

// replyCounter gives each reply datagram its own nonce. It follows a clock, so that
// a receiver can tell a delay in the sender from one on the path at no cost in bytes.
type replyCounter struct {
	startTime time.Time
	// origin is random, because a request can be replayed after a restart.
	origin uint64
	// nextOffset is the first value that is unused, less origin.
	nextOffset atomic.Int64
}

func newReplyCounter(startTime time.Time) *replyCounter {
	var origin [counterSize]byte
	_, _ = rand.Read(origin[:])
	return &replyCounter{startTime: startTime, origin: binary.BigEndian.Uint64(origin[:])}
}

// reserveValues returns the first of count consecutive values that no other call returns.
func (c *replyCounter) reserveValues(now time.Time, count int) uint64 {
	for {
		unused := c.nextOffset.Load()
		first := max(unused, now.Sub(c.startTime).Microseconds())
		if c.nextOffset.CompareAndSwap(unused, first+int64(count)) {
			return c.origin + uint64(first)
		}
	}
}
