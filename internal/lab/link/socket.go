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
		duplex := newDuplexSocket(newSendingSocket(inner, l))
		go duplex.readContinuously()
		return duplex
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

	// formats is nil if the link has no envelopes, or is a driver's. Clients send only to nodes.
	formats       *peerFormats
	acceptsDelays bool
	// unread belongs to the reader.
	unread batch
}

func newSendingSocket(inner transport.Socket, link *Link) *sendingSocket {
	s := &sendingSocket{Socket: inner, link: link, address: inner.LocalAddress().Addr()}
	s.deliver = s.writeBatch
	if link.driver != nil {
		s.acceptsDelays = link.config.ShapesIngress()
	} else if link.config.HasEnvelopes {
		s.formats = new(peerFormats)
	}
	return s
}

func (s *sendingSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	if written := newUDPBatch(data, segmentSize, to, s.deliver); s.canWriteAhead(to) {
		s.writeAhead(written)
	} else {
		s.referenceCount.Add(int64(s.link.sendBatch(s.address, written)))
	}
	return nil
}

func newUDPBatch(data []byte, segmentSize int, peer netip.AddrPort, deliver func(*batch)) batch {
	overhead := netsim.GetUDPOverhead(peer.Addr())
	if segmentSize <= 0 {
		segmentSize = len(data)
	}
	return batch{data: data, segmentSize: segmentSize, peer: peer, overhead: overhead, deliver: deliver}
}

func (s *sendingSocket) writeBatch(b *batch) {
	// The writer has returned, so an error is equivalent to loss on the path.
	_ = s.writeInner(b)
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
	// The buffer counts the time since a batch was due.
	*transport.ReceiveBuffer[*batch]
	// The cause of lifetime is the error of ReadSegments.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// enqueue and release are enqueueBatch and releaseBatch, allocated once.
	enqueue, release func(*batch)
	// lastDueTimes has that of the last packet with a delay from each peer. link.mutex guards it.
	lastDueTimes map[netip.AddrPort]time.Duration
}

func newDuplexSocket(sending *sendingSocket) *duplexSocket {
	s := &duplexSocket{sendingSocket: sending, ReceiveBuffer: transport.NewReceiveBuffer[*batch](receiveQueueLength)}
	s.lifetime, s.cancel = context.WithCancelCause(context.Background())
	s.enqueue = s.enqueueBatch
	s.release = s.releaseBatch
	s.lastDueTimes = map[netip.AddrPort]time.Duration{}
	return s
}

func (s *duplexSocket) readContinuously() {
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	for {
		if err := s.readBatch(buffer[:]); err != nil {
			s.cancel(err)
			return
		}
	}
}

// readBatch moves the result of one read of the inner socket to the link.
func (s *duplexSocket) readBatch(buffer []byte) error {
	for {
		received, from, err := s.readEnvelope(buffer)
		if err != nil {
			return err
		}
		arrivalTime := time.Now().Add(-s.Socket.GetReceiveDelay())
		if len(received.delays) > 0 {
			s.holdEnvelope(received, from, arrivalTime)
		} else {
			s.link.receiveBatch(newUDPBatch(received.packets, received.segmentSize, from, s.enqueue), arrivalTime)
		}
		if len(s.unread.data) == 0 {
			return nil
		}
	}
}

func (s *duplexSocket) enqueueBatch(b *batch) {
	if !s.AddValue(b, b.dueTime) {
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
