package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/nuvola-mesh/nuvola/internal/p2p/nat64"
)

// hostTranslator is shared by all sockets, because the prefix is a property of the host's network.
var hostTranslator = nat64.Discovery{LookUp: net.DefaultResolver.LookupNetIP}

// nat64Socket sends through the network's translator what the host cannot send
// as IPv4. It tries IPv4 first each time, so it needs no notice of a change of network.
type nat64Socket struct {
	Socket
}

func (s nat64Socket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	err := s.Socket.WriteSegments(data, segmentSize, to)
	// The error number of a missing route differs between systems.
	if err == nil || !to.Addr().Is4() || !to.Addr().IsGlobalUnicast() || !s.LocalAddress().Addr().Is6() ||
		errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrPermission) {
		return err
	}
	retained := bytes.Clone(data)
	return hostTranslator.RunWithPrefix(func(prefix netip.Prefix) error {
		return s.Socket.WriteSegments(retained, segmentSize, netip.AddrPortFrom(nat64.EmbedAddress(prefix, to.Addr()), to.Port()))
	}, err)
}

func (s nat64Socket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	length, segmentSize, from, err = s.Socket.ReadSegments(buffer)
	// A forged source must not become a loopback address, which has more rights.
	if sender := nat64.ExtractAddress(hostTranslator.GetPrefix(), from.Addr()); sender != from.Addr() && sender.IsGlobalUnicast() {
		from = netip.AddrPortFrom(sender, from.Port())
	}
	return length, segmentSize, from, err
}
