package transport

import (
	"io"
	"net/netip"
	"time"
)

// ConnectionIdleTimeout ends a silent QUIC connection. It outlasts the slowest fsync of a batch.
const ConnectionIdleTimeout = 30 * time.Second

// Stream is one reliable exchange with a peer. Package quicstream implements it.
type Stream interface {
	io.ReadWriteCloser
	SetDeadline(deadline time.Time) error
	RemoteAddress() netip.AddrPort
}
