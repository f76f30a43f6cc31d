// Package link emulates a wide-area link and network partitions on real
// sockets, by wrapping a transport.Socket.
//
// A Link acts on what its sockets send. A datagram waits for the shared uplink
// in a tail-drop queue, occupies it for its size plus the IP and UDP headers,
// may be lost, and is then delayed by half the round-trip time plus up to half
// the jitter. Datagrams to one destination keep their order. The datagrams of
// one WriteSegments call stay one system call, made when the last of them is
// due, so a datagram can be late by the batch's serialization time but is never
// early. An idle Link has no running timer.
//
// Link, Filter and their sockets are safe for concurrent use.
package link

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
)

// timer is the part of *time.Timer that a Link uses. The result of Reset is ignored.
type timer interface {
	Reset(delay time.Duration) bool
}

// Link is the uplink and path that all sockets of one process or client share.
type Link struct {
	epoch time.Time

	mutex    sync.Mutex
	schedule schedule
	timer    timer
	// timerDue is the due time for which timer is running, or 0.
	timerDue time.Duration
	// isSending is true while sendDue runs. A single sender preserves order.
	isSending bool
}

// New returns a Link whose loss and jitter are drawn from seed.
func New(config Config, seed uint64) *Link {
	return &Link{epoch: time.Now(), schedule: newSchedule(config, seed)}
}

// NewForProcess is like New, but the Link has a kernel timer and a goroutine for
// the life of the process. Each expiry of a runtime timer also wakes the runtime's
// monitor thread, which is a cost that a node on a real link does not have.
func NewForProcess(config Config, seed uint64) (link *Link, err error) {
	link = New(config, seed)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.timer, err = newKernelTimer(link.sendDue)
	return link, err
}

// WrapSocket returns a socket that sends through l.
func (l *Link) WrapSocket(inner transport.Socket) transport.Socket {
	if l.schedule.config == (Config{}) {
		return inner
	}
	if l.schedule.config.Uplink != 0 {
		return &socket{Socket: inner, link: l}
	}
	// Without an uplink limit the sockets share no state, and one sending
	// goroutine for all of them would be a bandwidth limit of its own.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &socket{Socket: inner, link: New(l.schedule.config, l.schedule.random.Uint64())}
}

// updateTimer requires l.mutex.
func (l *Link) updateTimer() {
	if l.isSending || len(l.schedule.queue) == 0 || l.schedule.queue[0].due == l.timerDue {
		return
	}
	l.timerDue = l.schedule.queue[0].due
	delay := l.timerDue - time.Since(l.epoch)
	if l.timer == nil {
		l.timer = time.AfterFunc(delay, l.sendDue)
	} else {
		l.timer.Reset(delay)
	}
}

func (l *Link) sendDue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSending {
		return
	}
	l.isSending, l.timerDue = true, 0
	for {
		due := l.schedule.popDue(time.Since(l.epoch))
		if due == nil {
			break
		}
		l.mutex.Unlock()
		// The writer has returned, so an error is equivalent to loss on the path.
		_ = due.socket.Socket.WriteSegments(due.data, due.segmentSize, due.to)
		_ = due.socket.releaseReference()
		due.free()
		l.mutex.Lock()
	}
	l.isSending = false
	l.updateTimer()
}

type socket struct {
	transport.Socket
	link *Link
	// isClosed is guarded by link.mutex.
	isClosed bool
	// referenceCount is the number of queued batches, minus 1 after Close.
	referenceCount atomic.Int64
}

func (s *socket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if segmentSize <= 0 {
		segmentSize = len(data)
	}
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	write := batch{data: data, segmentSize: segmentSize, to: to, socket: s}
	s.referenceCount.Add(int64(s.link.schedule.addWrite(time.Since(s.link.epoch), write)))
	s.link.updateTimer()
	return nil
}

// Close returns at once. As on a real path, datagrams in flight still arrive:
// the inner socket closes, and unblocks its reader, after the last of them.
func (s *socket) Close() error {
	s.link.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.link.mutex.Unlock()
	if wasClosed {
		return net.ErrClosed
	}
	return s.releaseReference()
}

func (s *socket) releaseReference() error {
	if s.referenceCount.Add(-1) < 0 {
		return s.Socket.Close()
	}
	return nil
}
