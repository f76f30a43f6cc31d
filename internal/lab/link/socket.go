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
	}
	return newSendingSocket(inner, l.selectSocketLink())
}

// WrapClientSocket is like WrapSocket, but the socket also delays what it receives, in place of the senders' links.
// That is cheaper if one process has many such sockets, and each of their peers has its own.
func (l *Link) WrapClientSocket(inner transport.Socket) transport.Socket {
	if l.config == (netsim.Config{}) {
		return inner
	}
	sending := newSendingSocket(inner, l.selectSocketLink())
	sending.isOffering = true
	return newDuplexSocket(sending)
}

// selectSocketLink returns l, or a copy for a new socket.
func (l *Link) selectSocketLink() *Link {
	if l.config.Uplink != 0 || l.config.ShapesIngress() {
		return l
	}
	// Without a rate limit the sockets share no state, and one sending
	// goroutine for all of them would be a bandwidth limit of its own.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := New(l.config, l.seeds.Uint64())
	own.Impairer = l.Impairer
	return own
}

// sendingSocket passes only its writes through the link, so its reads cost nothing extra.
type sendingSocket struct {
	transport.Socket
	link    *Link
	address netip.Addr
	// deliver is writeBatch, allocated once.
	deliver func(*batch)
	// isOffering adds an offer to each write.
	isOffering bool
	// link.mutex guards isClosed, and offers, which is nil until the first.
	isClosed bool
	offers   *offerTable
	// referenceCount is the number of queued batches, minus 1 after Close.
	referenceCount atomic.Int64
}

func newSendingSocket(inner transport.Socket, link *Link) *sendingSocket {
	s := &sendingSocket{Socket: inner, link: link, address: inner.LocalAddress().Addr()}
	s.deliver = s.writeBatch
	return s
}

func (s *sendingSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	if length, segmentSize, from, err = s.Socket.ReadSegments(buffer); err != nil {
		return 0, 0, from, err
	}
	return s.removeOffer(buffer[:length], segmentSize, from), segmentSize, from, nil
}

func (s *sendingSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if segmentSize <= 0 || segmentSize > len(data) {
		segmentSize = max(len(data), 1)
	}
	b := batch{data: data, segmentSize: segmentSize, peer: to, deliver: s.deliver}
	b.overhead = netsim.GetUDPOverhead(to.Addr())
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	switch {
	case s.isClosed:
		return net.ErrClosed
	case s.canDelayRemotely(b):
		buffer := packetBuffers.Get().(*packetBuffer)
		defer packetBuffers.Put(buffer)
		if delayed := s.appendDelayed(buffer[:0], b); len(delayed) > 0 {
			_ = s.Socket.WriteSegments(delayed, segmentSize+delayHeaderSize, to) // As in writeBatch.
		}
	default:
		s.referenceCount.Add(int64(s.link.sendBatch(s.address, b)))
	}
	return nil
}

func (s *sendingSocket) writeBatch(b *batch) {
	data, segmentSize := b.data, b.segmentSize
	// Between machines, the offer would be a packet of its own, and arrive in a separate read.
	if s.isOffering && b.peer.Addr().IsLoopback() {
		data, segmentSize = b.appendOffer()
	}
	// The writer has returned, so an error is equivalent to loss on the path.
	_ = s.Socket.WriteSegments(data, segmentSize, b.peer)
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

// packetBuffer holds the largest packet of segmentation or receive offload.
type packetBuffer [1 << 16]byte

var packetBuffers = sync.Pool{New: func() any { return new(packetBuffer) }}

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
	buffer, deliver := packetBuffers.Get().(*packetBuffer), s.enqueueBatch
	defer packetBuffers.Put(buffer)
	var order arrivalOrder
	for {
		length, segmentSize, from, err := s.sendingSocket.ReadSegments(buffer[:])
		if err != nil {
			s.cancel(err)
			return
		}
		b := batch{data: buffer[:length], segmentSize: segmentSize, peer: from, deliver: deliver}
		b.overhead = netsim.GetUDPOverhead(from.Addr())
		b.receiveDelay = s.Socket.GetReceiveDelay()
		switch {
		case s.isOffering && b.isDelayed():
			s.link.receiveDelayed(b, &order)
		case s.link.config.ShapesIngress():
			s.link.receiveBatch(b)
		default:
			deliver(b.cloneRange(0, length))
		}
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
