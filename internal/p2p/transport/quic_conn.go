package transport

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxQUICPacketSize is the size of quic-go's receive buffers.
	maxQUICPacketSize = 1452
	// quicQueueLength holds the packets that arrive while quic-go is descheduled.
	quicQueueLength = 4096
)

type quicPacket struct {
	data   [maxQUICPacketSize]byte
	length int
	from   netip.AddrPort
}

var quicPackets = sync.Pool{New: func() any { return new(quicPacket) }}

// quicPacketConn presents an endpoint's QUIC packets to quic-go as a net.PacketConn.
type quicPacketConn struct {
	coalescer
	packets   chan *quicPacket
	closed    chan struct{}
	closeOnce sync.Once
}

// OpenQUICConn returns the connection that carries the endpoint's QUIC packets from then on.
func (e *Endpoint) OpenQUICConn() net.PacketConn {
	conn := &quicPacketConn{
		coalescer: coalescer{endpoint: e, batches: make(map[netip.AddrPort][]byte)},
		packets:   make(chan *quicPacket, quicQueueLength), closed: make(chan struct{}),
	}
	e.quicConn.Store(conn)
	return conn
}

// enqueuePacket reports whether the packet has a valid size. A full queue drops it.
func (c *quicPacketConn) enqueuePacket(data []byte, from netip.AddrPort) bool {
	if len(data) > maxQUICPacketSize {
		return false
	}
	packet := quicPackets.Get().(*quicPacket)
	packet.length, packet.from = copy(packet.data[:], data), from
	select {
	case c.packets <- packet:
	default:
		quicPackets.Put(packet)
	}
	return true
}

func (c *quicPacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-c.packets:
		defer quicPackets.Put(packet)
		return copy(buffer, packet.data[:packet.length]), net.UDPAddrFromAddrPort(packet.from), nil
	case <-c.closed:
		return 0, nil, net.ErrClosed
	}
}

func (c *quicPacketConn) WriteTo(data []byte, to net.Addr) (int, error) {
	c.sendPacket(data, ConvertAddress(to))
	return len(data), nil
}

func (c *quicPacketConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return nil
}

func (c *quicPacketConn) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(c.endpoint.LocalAddress())
}

// quic-go uses deadlines only to unblock ReadFrom, which Close does here, and
// OpenSocket has already sized the socket's buffer.

func (*quicPacketConn) SetDeadline(time.Time) error      { return nil }
func (*quicPacketConn) SetReadDeadline(time.Time) error  { return nil }
func (*quicPacketConn) SetWriteDeadline(time.Time) error { return nil }
func (*quicPacketConn) SetReadBuffer(int) error          { return nil }
func (*quicPacketConn) SetWriteBuffer(int) error         { return nil }
