//go:build !linux

package link

import (
	"errors"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// poller has no sockets, because only Linux reports when a datagram arrived.
type poller struct{}

func newPoller() (*poller, error) { return nil, nil }

func (*poller) openSocket(netip.Addr) (transport.Socket, int, error) {
	return nil, 0, errors.ErrUnsupported
}

func (*poller) listReadable(func(descriptor int) bool) {}
