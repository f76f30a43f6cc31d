package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// OpenUnwatchedSocket binds a nonblocking socket to any port of an IPv4 address. The runtime's network
// poller does not watch it, so a datagram wakes no thread, and the caller polls descriptor instead.
// A write to a full buffer fails.
func OpenUnwatchedSocket(address netip.Addr) (socket Socket, descriptor int, err error) {
	if !address.Is4() {
		return nil, 0, fmt.Errorf("open UDP socket on %v: %w", address, errors.ErrUnsupported)
	}
	if descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, 0, fmt.Errorf("open UDP socket: %w", err)
	}
	// Package os registers only a descriptor that is already nonblocking.
	file := os.NewFile(uintptr(descriptor), "udp")
	bindErr := unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.As4()})
	bound, nameErr := unix.Getsockname(descriptor)
	if err := errors.Join(bindErr, nameErr, unix.SetNonblock(descriptor, true)); err != nil {
		return nil, 0, fmt.Errorf("open UDP socket on %v: %w", address, errors.Join(err, file.Close()))
	}
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferSize)
	offload := newOffloadSocket(file, netip.AddrPortFrom(address, uint16(bound.(*unix.SockaddrInet4).Port)))
	offload.SetNonblocking(true)
	offload.requestGRO() // The first read follows the first datagram.
	return offload, descriptor, nil
}
