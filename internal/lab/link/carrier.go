package link

import (
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

var (
	// CarrierAddress is the loopback address of the clients behind the emulated carrier.
	CarrierAddress = netip.MustParseAddr("127.255.255.241")
	// carrierPublicAddress is reserved for documentation, and is in the same region.
	carrierPublicAddress = netip.MustParseAddr("203.0.113.241")
)

// TranslateCarrier returns a socket on which CarrierAddress appears as a public
// address, because nodes exempt loopback addresses from their limits per address.
func TranslateCarrier(inner transport.Socket) transport.Socket { return carrierSocket{inner} }

type carrierSocket struct{ transport.Socket }

func replaceAddress(peer netip.AddrPort, original, replacement netip.Addr) netip.AddrPort {
	if peer.Addr().Unmap() == original {
		return netip.AddrPortFrom(replacement, peer.Port())
	}
	return peer
}

func (s carrierSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	length, segmentSize, from, err = s.Socket.ReadSegments(buffer)
	return length, segmentSize, replaceAddress(from, CarrierAddress, carrierPublicAddress), err
}

func (s carrierSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	return s.Socket.WriteSegments(data, segmentSize, replaceAddress(to, carrierPublicAddress, CarrierAddress))
}
