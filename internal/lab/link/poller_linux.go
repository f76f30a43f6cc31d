package link

import (
	"errors"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// maxPollRoundCount bounds the reads of one socket in a tick, so that a flood delays no delivery for long.
const maxPollRoundCount = 64

// poller is a level-triggered epoll instance on which no thread waits. Closing a socket removes it.
type poller struct {
	descriptor int
	events     [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

func (p *poller) openSocket(address netip.Addr) (transport.Socket, int, error) {
	socket, descriptor, err := transport.OpenUnwatchedSocket(address)
	if err != nil {
		return nil, 0, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return nil, 0, errors.Join(os.NewSyscallError("epoll_ctl", err), socket.Close())
	}
	return socket, descriptor, nil
}

// listReadable yields a socket's descriptor again and again while it has a datagram. One goroutine calls it.
func (p *poller) listReadable(yield func(descriptor int) bool) {
	for range maxPollRoundCount {
		// With a timeout of 0 the call does not block.
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
			uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != 0 || count == 0 {
			return
		}
		for _, event := range p.events[:count] {
			if !yield(int(event.Fd)) {
				return
			}
		}
	}
}
