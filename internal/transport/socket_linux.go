package transport

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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
	portableSocket
	raw    syscall.RawConn
	isIPv4 bool
	// lacksGSO is set once the network device has refused GSO.
	lacksGSO atomic.Bool

	received message // Only the read goroutine uses it.
	// sendMutex guards sent. Package net serializes the writes of a socket anyway.
	sendMutex sync.Mutex
	sent      message
}

func newPlatformSocket(socket portableSocket) Socket {
	offload := &offloadSocket{portableSocket: socket}
	offload.received.bindSystemCall(unix.SYS_RECVMSG)
	offload.sent.bindSystemCall(unix.SYS_SENDMSG)
	offload.raw, _ = socket.SyscallConn() // It fails only for a nil connection.
	_ = offload.raw.Control(func(descriptor uintptr) {
		// Without GRO, each read returns one datagram.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		domain, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DOMAIN)
		offload.isIPv4 = domain == unix.AF_INET
		// A kernel that does not know GSO would send a run as one datagram.
		_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		offload.lacksGSO.Store(err != nil)
	})
	return offload
}

// message is the memory of a sendmsg or recvmsg call. It is reused, so that a
// call allocates nothing.
type message struct {
	header unix.Msghdr
	vector unix.Iovec
	// control is one control message with a segment size.
	control struct {
		header unix.Cmsghdr
		data   [8]byte
	}
	// address is a sockaddr_in or a sockaddr_in6.
	address [unix.SizeofSockaddrInet6]byte

	// attempt makes the call and sets length and errno. It reports whether the socket was ready.
	attempt func(descriptor uintptr) bool
	length  uintptr
	errno   syscall.Errno
}

// The offsets of the fields of sockaddr_in and sockaddr_in6.
const portOffset, ipv4Offset, ipv6Offset = 2, 4, 8

func (m *message) bindSystemCall(number uintptr) {
	m.attempt = func(descriptor uintptr) bool {
		m.length, _, m.errno = unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&m.header)), 0)
		return m.errno != unix.EAGAIN
	}
}

// setBuffer also clears what the previous call left.
func (m *message) setBuffer(data []byte) {
	*m = message{attempt: m.attempt}
	m.vector.Base = unsafe.SliceData(data)
	m.vector.SetLen(len(data))
	m.header = unix.Msghdr{Name: &m.address[0], Namelen: uint32(len(m.address)), Iov: &m.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&m.control))}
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
	received := &s.received
	received.setBuffer(buffer)
	received.header.SetControllen(unix.CmsgSpace(4))
	if length, err = received.makeSystemCall(s.raw.Read); err != nil {
		return 0, 0, netip.AddrPort{}, err
	}
	segmentSize = length
	if received.control.header.Level == unix.IPPROTO_UDP && received.control.header.Type == unix.UDP_GRO {
		segmentSize = int(binary.NativeEndian.Uint32(received.control.data[:]))
	}
	ip := netip.AddrFrom16([16]byte(received.address[ipv6Offset:])).Unmap()
	if s.isIPv4 {
		ip = netip.AddrFrom4([4]byte(received.address[ipv4Offset:]))
	}
	return length, segmentSize, netip.AddrPortFrom(ip, binary.BigEndian.Uint16(received.address[portOffset:])), nil
}

func (s *offloadSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if len(data) > segmentSize && !s.lacksGSO.Load() {
		err := s.sendMessage(data, segmentSize, to)
		if err == nil {
			return nil
		}
		// GSO also fails on a path whose MTU is below the segment size.
		s.lacksGSO.Store(errors.Is(err, unix.EIO))
	}
	for datagram := range slices.Chunk(data, segmentSize) {
		if err := s.sendMessage(datagram, segmentSize, to); err != nil {
			return err
		}
	}
	return nil
}

func (s *offloadSocket) sendMessage(data []byte, segmentSize int, to netip.AddrPort) error {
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
		sent.control.header.Level, sent.control.header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		sent.control.header.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(sent.control.data[:], uint16(segmentSize))
		sent.header.SetControllen(unix.CmsgSpace(2))
	}
	_, err := sent.makeSystemCall(s.raw.Write)
	return err
}
