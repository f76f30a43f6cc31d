package transport

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// socketBufferSize holds the bursts of many simultaneous transfers while the
// reader is descheduled. The kernel allocates it only while it is in use.
const socketBufferSize = 4 << 20

// Socket is a UDP socket that moves runs of equally sized datagrams in one
// call. All UDP traffic of an Endpoint, QUIC included, passes through it.
type Socket interface {
	// ReadSegments reads length bytes of consecutive datagrams from one
	// sender. Each has segmentSize bytes, except that the last may be shorter.
	// Only one goroutine calls it.
	ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error)
	// WriteSegments sends data as datagrams of segmentSize bytes, of which the
	// last may be shorter. It does not retain data.
	WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error
	// LocalAddress returns the bound address.
	LocalAddress() netip.AddrPort
	// Close unblocks ReadSegments, which then returns net.ErrClosed.
	Close() error
}

// OpenSocket binds a UDP socket to address and applies wrap, if it is not nil.
// The zero address selects all interfaces and any port, for a client. With any
// other wildcard address, a Linux socket sends to each peer from the address to
// which that peer last sent.
func OpenSocket(address netip.AddrPort, wrap func(Socket) Socket) (Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	// A smaller buffer than requested only costs retransmissions.
	_ = conn.SetReadBuffer(socketBufferSize)
	socket := newPlatformSocket(portableSocket{conn})
	// A client's source address must follow its route when the device changes networks.
	if address != (netip.AddrPort{}) && socket.LocalAddress().Addr().IsUnspecified() {
		socket.trackDestinations()
	}
	return applyWrapper(socket, wrap), nil
}

func applyWrapper(socket Socket, wrap func(Socket) Socket) Socket {
	if wrap == nil {
		return socket
	}
	return wrap(socket)
}

// portableSocket moves one datagram per system call.
type portableSocket struct {
	*net.UDPConn
}

func (s portableSocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	length, from, err := s.ReadFromUDPAddrPort(buffer)
	return length, length, unmapAddress(from), err
}

func (s portableSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	for datagram := range slices.Chunk(data, segmentSize) {
		if _, err := s.WriteToUDPAddrPort(datagram, to); err != nil {
			return err
		}
	}
	return nil
}

func (s portableSocket) LocalAddress() netip.AddrPort {
	return ConvertAddress(s.LocalAddr())
}

// ConvertAddress converts a *net.UDPAddr.
func ConvertAddress(address net.Addr) netip.AddrPort {
	return unmapAddress(address.(*net.UDPAddr).AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
