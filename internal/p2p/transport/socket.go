package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

// socketBufferSize holds the bursts of many simultaneous transfers while the
// reader is descheduled. The kernel allocates it only while it is in use.
const socketBufferSize = 4 << 20

// ErrWouldBlock means that a nonblocking Socket has no datagram to read.
var ErrWouldBlock = errors.New("no datagram is queued")

// Socket is a UDP socket that moves runs of equally sized datagrams in one
// call. All UDP traffic of an Endpoint, QUIC included, passes through it.
type Socket interface {
	// ReadSegments reads length bytes of consecutive datagrams from one
	// sender. Each has segmentSize bytes, except that the last may be shorter.
	// Only one goroutine calls it.
	ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error)
	// GetReceiveDelay returns how long the datagrams of the last ReadSegments had
	// waited on this host, or 0 if that is unknown. Only the reader calls it.
	GetReceiveDelay() time.Duration
	// SetNonblocking selects whether ReadSegments returns ErrWouldBlock instead
	// of waiting. Only the reader of a node calls it, and a client never does.
	SetNonblocking(isNonblocking bool)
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
	socket := newPlatformSocket(&portableSocket{UDPConn: conn})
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
	// Package net can neither poll nor report arrival times. From the first SetNonblocking on,
	// a goroutine therefore moves the datagrams to buffered, and closes readerDone after readError.
	buffered   *ReceiveBuffer[bufferedDatagram]
	readerDone chan struct{}
	readError  error
}

type bufferedDatagram struct {
	data []byte
	from netip.AddrPort
}

func (s *portableSocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	if s.buffered == nil {
		length, from, err := s.ReadFromUDPAddrPort(buffer)
		return length, length, unmapAddress(from), err
	}
	datagram, err := s.buffered.TakeValue(s.readerDone)
	if errors.Is(err, net.ErrClosed) {
		if err = s.readError; !errors.Is(err, net.ErrClosed) {
			s.startReader()
		}
	}
	length := copy(buffer, datagram.data)
	return length, length, datagram.from, err
}

func (s *portableSocket) GetReceiveDelay() time.Duration {
	if s.buffered == nil {
		return 0
	}
	return s.buffered.GetReceiveDelay()
}

func (s *portableSocket) SetNonblocking(isNonblocking bool) {
	if s.buffered == nil {
		s.buffered = NewReceiveBuffer[bufferedDatagram](socketBufferSize / MaxDatagramSize)
		s.startReader()
	}
	s.buffered.SetNonblocking(isNonblocking)
}

func (s *portableSocket) startReader() {
	done := make(chan struct{})
	s.readerDone = done
	go func() {
		defer close(done)
		for buffer := make([]byte, batchBufferSize); ; {
			length, from, err := s.ReadFromUDPAddrPort(buffer)
			if s.readError = err; err != nil {
				return
			}
			// One byte beyond the largest valid size shows that a datagram is oversized.
			s.buffered.AddValue(bufferedDatagram{slices.Clone(buffer[:min(length, maxQUICPacketSize+1)]), unmapAddress(from)}, time.Now())
		}
	}()
}

func (s *portableSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	for datagram := range slices.Chunk(data, segmentSize) {
		if _, err := s.WriteToUDPAddrPort(datagram, to); err != nil {
			return err
		}
	}
	return nil
}

func (s *portableSocket) LocalAddress() netip.AddrPort {
	return ConvertAddress(s.LocalAddr())
}

// ConvertAddress converts a *net.UDPAddr.
func ConvertAddress(address net.Addr) netip.AddrPort {
	return unmapAddress(address.(*net.UDPAddr).AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
