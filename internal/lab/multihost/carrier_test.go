package multihost

import (
	"net/netip"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// peerSocket reads from peer, and stores the destination of a write there.
type peerSocket struct {
	transport.Socket
	peer netip.AddrPort
}

func (s *peerSocket) ReadSegments([]byte) (length, segmentSize int, from netip.AddrPort, err error) {
	return 0, 0, s.peer, nil
}

func (s *peerSocket) WriteSegments(_ []byte, _ int, to netip.AddrPort) error {
	s.peer = to
	return nil
}

func TestCarrierHostsShareOneAddress(t *testing.T) {
	inner, hosts := new(peerSocket), netip.MustParsePrefix("192.0.2.0/30")
	socket, peers := TranslateCarrierHosts(inner, hosts), map[netip.AddrPort]netip.AddrPort{}
	for _, text := range []string{"192.0.2.1:7", "192.0.2.2:7", "192.0.2.1:7", "192.0.2.9:7"} {
		inner.peer = netip.MustParseAddrPort(text)
		_, _, from, _ := socket.ReadSegments(nil)
		if (from.Addr() == link.CarrierAddress) != hosts.Contains(inner.peer.Addr()) {
			t.Errorf("%s appears as %s", text, from)
		}
		peers[from] = inner.peer
	}
	if len(peers) != 3 {
		t.Errorf("3 peers appear as %v", peers)
	}
	for translated, expected := range peers {
		if err := socket.WriteSegments(nil, 0, translated); err != nil || inner.peer != expected {
			t.Errorf("a reply to %s reaches %s with the error %v, expected %s", translated, inner.peer, err, expected)
		}
	}
}
