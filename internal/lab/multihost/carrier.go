package multihost

import (
	"math"
	"net/netip"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// TranslateCarrierHosts returns a socket on which each peer in hosts has a port of
// link.CarrierAddress, as behind a NAT. The zero prefix translates nothing.
func TranslateCarrierHosts(inner transport.Socket, hosts netip.Prefix) transport.Socket {
	if !hosts.IsValid() {
		return inner
	}
	return &carrierSocket{Socket: inner, hosts: hosts, ports: map[netip.AddrPort]uint16{}, peers: map[uint16]netip.AddrPort{}}
}

type carrierSocket struct {
	transport.Socket
	hosts netip.Prefix

	mutex    sync.Mutex
	ports    map[netip.AddrPort]uint16
	peers    map[uint16]netip.AddrPort
	lastPort uint16
}

func (s *carrierSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	length, segmentSize, from, err = s.Socket.ReadSegments(buffer)
	if s.hosts.Contains(from.Addr()) {
		from = netip.AddrPortFrom(link.CarrierAddress, s.assignPort(from))
	}
	return length, segmentSize, from, err
}

// assignPort reuses the oldest port once all are assigned.
func (s *carrierSocket) assignPort(peer netip.AddrPort) uint16 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ports[peer] == 0 {
		s.lastPort = s.lastPort%math.MaxUint16 + 1
		delete(s.ports, s.peers[s.lastPort])
		s.ports[peer], s.peers[s.lastPort] = s.lastPort, peer
	}
	return s.ports[peer]
}

func (s *carrierSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if to.Addr() == link.CarrierAddress {
		s.mutex.Lock()
		to = s.peers[to.Port()]
		s.mutex.Unlock()
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}
