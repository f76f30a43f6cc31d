package link

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// LingerTime is how long datagrams for a closed socket still occupy the downlink
// and count in its counters. It covers the longest round trip and uplink queue of
// the field profile.
const LingerTime = 1500 * time.Millisecond

// WrapSocket returns a socket that sends and receives through l.
func (l *Link) WrapSocket(inner transport.Socket) transport.Socket {
	switch {
	case l.config == netsim.Config{}:
		return inner
	case l.config.ShapesIngress():
		return newDuplexSocket(newSendingSocket(inner, l))
	case l.config.Uplink != 0:
		return newSendingSocket(inner, l)
	}
	// Without a rate limit the sockets share no state, and one sending
	// goroutine for all of them would be a bandwidth limit of its own.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := New(l.config, l.seeds.Uint64())
	own.Impairer = l.Impairer
	return newSendingSocket(inner, own)
}

// sendingSocket passes only its writes through the link, so its reads cost nothing extra.
type sendingSocket struct {
	transport.Socket
	link    *Link
	address netip.Addr
	// deliver is writeBatch, allocated once.
	deliver func(*batch)
	// isClosed is guarded by link.mutex.
	isClosed bool
	// referenceCount is the number of queued batches, minus 1 after Close.
	referenceCount atomic.Int64
}

func newSendingSocket(inner transport.Socket, link *Link) *sendingSocket {
	s := &sendingSocket{Socket: inner, link: link, address: inner.LocalAddress().Addr()}
	s.deliver = s.writeBatch
	return s
}

func (s *sendingSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.referenceCount.Add(int64(s.link.sendBatch(s.address, batch{data, segmentSize, to, netsim.GetUDPOverhead(to.Addr()), s.deliver, 0})))
	return nil
}

func (s *sendingSocket) writeBatch(b *batch) {
	// The writer has returned, so an error is equivalent to loss on the path.
	_ = s.Socket.WriteSegments(b.data, b.segmentSize, b.peer)
	_ = s.releaseReference()
	b.free()
}

// Close returns at once. As on a real path, datagrams in flight still arrive:
// the inner socket closes, and unblocks its reader, after the last of them.
func (s *sendingSocket) Close() error {
	if err := s.stopWrites(); err != nil {
		return err
	}
	return s.releaseReference()
}

func (s *sendingSocket) stopWrites() error {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	return nil
}

func (s *sendingSocket) releaseReference() error {
	if s.referenceCount.Add(-1) < 0 {
		return s.Socket.Close()
	}
	return nil
}

// receiveQueueLength corresponds to a kernel's socket buffer, in batches.
const receiveQueueLength = 1024

// readBuffer holds the largest result of receive offload.
type readBuffer [1 << 16]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// duplexSocket also passes its reads through the link.
type duplexSocket struct {
	*sendingSocket
	// The buffer counts the waits before and after the link, but not the delay of the link.
	*transport.ReceiveBuffer[*batch]
	// The cause of lifetime is the error of ReadSegments.
	lifetime context.Context
	cancel   context.CancelCauseFunc
}

func newDuplexSocket(sending *sendingSocket) *duplexSocket {
	s := &duplexSocket{sendingSocket: sending, ReceiveBuffer: transport.NewReceiveBuffer[*batch](receiveQueueLength)}
	s.lifetime, s.cancel = context.WithCancelCause(context.Background())
	go s.readContinuously()
	return s
}

func (s *duplexSocket) readContinuously() {
	buffer, deliver := readBuffers.Get().(*readBuffer), s.enqueueBatch
	defer readBuffers.Put(buffer)
	for {
		length, segmentSize, from, err := s.Socket.ReadSegments(buffer[:])
		if err != nil {
			s.cancel(err)
			return
		}
		s.link.receiveBatch(batch{buffer[:length], segmentSize, from, netsim.GetUDPOverhead(from.Addr()), deliver, s.Socket.GetReceiveDelay()})
	}
}

func (s *duplexSocket) enqueueBatch(b *batch) {
	if !s.AddValue(b, time.Now().Add(-b.receiveDelay)) {
		b.free()
	}
}

func (s *duplexSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	b, err := s.TakeValue(s.lifetime.Done())
	if err != nil {
		return 0, 0, from, cmp.Or(context.Cause(s.lifetime), err)
	}
	defer b.free()
	return copy(buffer, b.data), b.segmentSize, b.peer, nil
}

// Close unblocks the reader at once, and keeps the inner socket for LingerTime.
func (s *duplexSocket) Close() error {
	if err := s.stopWrites(); err != nil {
		return err
	}
	s.cancel(net.ErrClosed)
	time.AfterFunc(LingerTime, func() { _ = s.releaseReference() })
	return nil
}
