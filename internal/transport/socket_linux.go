package transport

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// offloadSocket moves a run of datagrams through the kernel as one packet, with
// UDP segmentation offload (GSO) and receive offload (GRO).
type offloadSocket struct {
	portableSocket
	// lacksGSO is set once the kernel or the network device has refused GSO.
	lacksGSO      atomic.Bool
	controlBuffer [64]byte
}

func newPlatformSocket(socket portableSocket) Socket {
	if raw, err := socket.SyscallConn(); err == nil {
		// Without GRO, each read returns one datagram.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1) })
	}
	return &offloadSocket{portableSocket: socket}
}

func (s *offloadSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	length, controlLength, _, from, err := s.ReadMsgUDPAddrPort(buffer, s.controlBuffer[:])
	segmentSize = length
	// UDP_GRO is the only control message that the socket has enabled.
	if err == nil && controlLength >= unix.CmsgLen(4) {
		segmentSize = int(binary.NativeEndian.Uint32(s.controlBuffer[unix.CmsgLen(0):]))
	}
	return length, segmentSize, unmapAddress(from), err
}

func (s *offloadSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if len(data) <= segmentSize || s.lacksGSO.Load() {
		return s.portableSocket.WriteSegments(data, segmentSize, to)
	}
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(segmentSize))
	_, _, err := s.WriteMsgUDPAddrPort(data, control, to)
	if errors.Is(err, unix.EIO) {
		s.lacksGSO.Store(true)
	}
	if err != nil {
		// GSO also fails on a path whose MTU is below the segment size.
		return s.portableSocket.WriteSegments(data, segmentSize, to)
	}
	return nil
}
