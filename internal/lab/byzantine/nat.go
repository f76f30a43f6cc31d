package byzantine

import (
	"net/netip"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// EmulateNAT returns a socket that, like one behind a port-restricted NAT,
// receives only from the addresses to which it has sent.
func EmulateNAT(inner transport.Socket) transport.Socket { return &natSocket{Socket: inner} }

type natSocket struct {
	transport.Socket
	destinations sync.Map // A set of netip.AddrPort.
}

func (s *natSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	s.destinations.Store(to, struct{}{})
	return s.Socket.WriteSegments(data, segmentSize, to)
}

func (s *natSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	for {
		length, segmentSize, from, err = s.Socket.ReadSegments(buffer)
		if _, isSolicited := s.destinations.Load(from); isSolicited || err != nil {
			return length, segmentSize, from, err
		}
	}
}
