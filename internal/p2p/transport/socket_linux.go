package transport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// offloadSocket moves a run of datagrams through the kernel as one packet, with
// UDP segmentation offload (GSO) and receive offload (GRO).
//
// It makes raw system calls, which is safe because the socket never blocks. An
// ordinary call wakes the Go runtime's monitor thread, and that wakeup costs a
// mostly idle node more than the call itself.
type offloadSocket struct {
	io.Closer
	raw     syscall.RawConn
	address netip.AddrPort
	isIPv4  bool
	// lacksGSO is set once the network device has refused GSO.
	lacksGSO atomic.Bool
	// sources is nil unless the socket tracks destinations.
	sources *sourceTable
	silence silenceTable

	// receiveDelay is atomic, because a wrapper may read on a goroutine of its own.
	receiveDelay atomic.Int64

	// Only the read goroutine uses these.
	received        message
	hasRequestedGRO bool
	// sendMutex guards sent. Package net serializes the writes of a socket anyway.
	sendMutex sync.Mutex
	sent      message
}

func newPlatformSocket(socket *portableSocket) *offloadSocket {
	return newOffloadSocket(socket, socket.LocalAddress())
}

// socketFile is a *net.UDPConn or an *os.File.
type socketFile interface {
	syscall.Conn
	io.Closer
}

func newOffloadSocket(socket socketFile, address netip.AddrPort) *offloadSocket {
	offload := &offloadSocket{Closer: socket, address: address}
	offload.received.bindSystemCall(unix.SYS_RECVMSG)
	offload.sent.bindSystemCall(unix.SYS_SENDMSG)
	offload.raw, _ = socket.SyscallConn() // It fails only for a nil connection.
	_ = offload.raw.Control(func(descriptor uintptr) {
		// Without timestamps, every receive delay is 0.
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		domain, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DOMAIN)
		offload.isIPv4 = domain == unix.AF_INET
		// A kernel that does not know GSO would send a run as one datagram.
		_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		offload.lacksGSO.Store(err != nil)
	})
	return offload
}

// requestGRO precedes the first read instead of the first write. For a host's only such socket, the kernel
// patches its own code and interrupts every CPU, here and again at Close, which took 0.5 ms each.
func (s *offloadSocket) requestGRO() {
	s.hasRequestedGRO = true
	// Without GRO, each read returns one datagram.
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	})
}

// trackDestinations makes a wildcard socket send from the address to which each peer last sent.
func (s *offloadSocket) trackDestinations() {
	s.sources = newSourceTable()
	_ = s.raw.Control(func(descriptor uintptr) {
		// A dual-stack socket needs both options, and an IPv4 socket refuses the second.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	})
}

// controlBufferSize holds a timestamp, a segment size, an in_pktinfo and an in6_pktinfo with their headers.
const controlBufferSize = 128

// message is the memory of a sendmsg or recvmsg call. It is reused, so that a
// call allocates nothing.
type message struct {
	header unix.Msghdr
	vector unix.Iovec
	// control follows a field with a pointer, so it is aligned for a cmsghdr.
	control [controlBufferSize]byte
	// address is a sockaddr_in or a sockaddr_in6.
	address [unix.SizeofSockaddrInet6]byte

	// attempt makes the call and sets length and errno. It returns false to wait until the socket is ready.
	attempt       func(descriptor uintptr) bool
	length        uintptr
	errno         syscall.Errno
	isNonblocking bool
}

// packetInfoSourceOffset is the offset of ipi_spec_dst in in_pktinfo. An in6_pktinfo starts with its address.
const packetInfoSourceOffset = 4

// The offsets of the fields of sockaddr_in and sockaddr_in6.
const portOffset, ipv4Offset, ipv6Offset = 2, 4, 8

func (m *message) bindSystemCall(number uintptr) {
	m.attempt = func(descriptor uintptr) bool {
		m.length, _, m.errno = unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&m.header)), 0)
		return m.errno != unix.EAGAIN || m.isNonblocking
	}
}

// setBuffer also clears what the previous call left.
func (m *message) setBuffer(data []byte) {
	*m = message{attempt: m.attempt, isNonblocking: m.isNonblocking}
	m.vector.Base = unsafe.SliceData(data)
	m.vector.SetLen(len(data))
	m.header = unix.Msghdr{Name: &m.address[0], Namelen: uint32(len(m.address)), Iov: &m.vector, Iovlen: 1, Control: &m.control[0]}
}

// appendControl adds a control message, and returns its zeroed data of size bytes.
func (m *message) appendControl(level, messageType int32, size int) []byte {
	offset := int(m.header.Controllen)
	header := (*unix.Cmsghdr)(unsafe.Pointer(&m.control[offset]))
	header.Level, header.Type = level, messageType
	header.SetLen(unix.CmsgLen(size))
	m.header.SetControllen(offset + unix.CmsgSpace(size))
	return m.control[offset+unix.CmsgLen(0):][:size]
}

// parseControl returns what the control messages of a received packet state, or zero values.
func (m *message) parseControl() (segmentSize int, destination netip.Addr, timestamp time.Time) {
	for remaining := m.control[:m.header.Controllen]; len(remaining) > 0; {
		header, data, next, _ := unix.ParseOneSocketControlMessage(remaining) // After an error, next is empty.
		switch {
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			timestamp = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO:
			segmentSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			destination = netip.AddrFrom4([4]byte(data[packetInfoSourceOffset:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			destination = netip.AddrFrom16([16]byte(data)).Unmap()
		}
		remaining = next
	}
	return segmentSize, destination, timestamp
}

// makeSystemCall makes the system call, waiting with await while the socket is not ready.
func (m *message) makeSystemCall(await func(func(uintptr) bool) error) (int, error) {
	err := await(m.attempt)
	if err == nil && m.errno != 0 {
		err = m.errno
	}
	return int(m.length), err
}

func (s *offloadSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	if !s.hasRequestedGRO {
		s.requestGRO()
	}
	received := &s.received
	received.setBuffer(buffer)
	received.header.SetControllen(controlBufferSize)
	if length, err = received.makeSystemCall(s.raw.Read); errors.Is(err, unix.EAGAIN) {
		return 0, 0, netip.AddrPort{}, ErrWouldBlock
	} else if err != nil {
		return 0, 0, netip.AddrPort{}, err
	}
	ip := netip.AddrFrom16([16]byte(received.address[ipv6Offset:])).Unmap()
	if s.isIPv4 {
		ip = netip.AddrFrom4([4]byte(received.address[ipv4Offset:]))
	}
	from = netip.AddrPortFrom(ip, binary.BigEndian.Uint16(received.address[portOffset:]))
	s.silence.recordArrival(ip)
	segmentSize, destination, timestamp := received.parseControl()
	if !timestamp.IsZero() {
		// Both times are of the wall clock, so a step of it affects only the datagrams that are queued at that moment.
		s.receiveDelay.Store(int64(max(0, time.Since(timestamp))))
	}
	if destination.IsValid() {
		s.sources.setSource(from, destination, time.Now())
	}
	return length, cmp.Or(segmentSize, length), from, nil
}

func (s *offloadSocket) LocalAddress() netip.AddrPort {
	return s.address
}

func (s *offloadSocket) GetReceiveDelay() time.Duration {
	return time.Duration(s.receiveDelay.Load())
}

func (s *offloadSocket) SetNonblocking(isNonblocking bool) {
	s.received.isNonblocking = isNonblocking
}

// getQueueSize returns the bytes of the send buffer that are in use, or 0 after an error.
func (s *offloadSocket) getQueueSize() (size int) {
	_ = s.raw.Control(func(descriptor uintptr) { size, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return size
}

func (s *offloadSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if !s.silence.admitWrite(to.Addr(), s.getQueueSize) {
		return nil
	}
	if s.sources != nil {
		// The write fails if the host has lost the address, and the kernel then selects another.
		if source := s.sources.getSource(to, time.Now()); source.IsValid() && s.sendSegments(data, segmentSize, source, to) == nil {
			return nil
		}
	}
	return s.sendSegments(data, segmentSize, netip.Addr{}, to)
}

// sendSegments lets the kernel select the source address if source is zero.
func (s *offloadSocket) sendSegments(data []byte, segmentSize int, source netip.Addr, to netip.AddrPort) error {
	if len(data) > segmentSize && !s.lacksGSO.Load() {
		err := s.sendMessage(data, segmentSize, source, to)
		if err == nil {
			return nil
		}
		// GSO also fails on a path whose MTU is below the segment size.
		s.lacksGSO.Store(errors.Is(err, unix.EIO))
	}
	for datagram := range slices.Chunk(data, segmentSize) {
		if err := s.sendMessage(datagram, segmentSize, source, to); err != nil {
			return err
		}
	}
	return nil
}

func (s *offloadSocket) sendMessage(data []byte, segmentSize int, source netip.Addr, to netip.AddrPort) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	sent := &s.sent
	sent.setBuffer(data)
	binary.BigEndian.PutUint16(sent.address[portOffset:], to.Port())
	switch ip := to.Addr().Unmap(); {
	case !s.isIPv4 && ip.IsValid():
		binary.NativeEndian.PutUint16(sent.address[:], unix.AF_INET6)
		*(*[16]byte)(sent.address[ipv6Offset:]) = ip.As16()
	case ip.Is4():
		binary.NativeEndian.PutUint16(sent.address[:], unix.AF_INET)
		*(*[4]byte)(sent.address[ipv4Offset:]) = ip.As4()
	default:
		return errors.ErrUnsupported
	}
	if len(data) > segmentSize {
		binary.NativeEndian.PutUint16(sent.appendControl(unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2), uint16(segmentSize))
	}
	if source.Is4() {
		*(*[4]byte)(sent.appendControl(unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)[packetInfoSourceOffset:]) = source.As4()
	} else if source.Is6() {
		*(*[16]byte)(sent.appendControl(unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)) = source.As16()
	}
	_, err := sent.makeSystemCall(s.raw.Write)
	return err
}
