package transport_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// firewalledSocket receives only from peer, like a socket behind a stateful firewall.
type firewalledSocket struct {
	transport.Socket
	peer netip.AddrPort
}

func (s firewalledSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	for err == nil && from != s.peer {
		length, segmentSize, from, err = s.Socket.ReadSegments(buffer)
	}
	return length, segmentSize, from, err
}

func openStreams(t *testing.T, address netip.AddrPort, wrap func(transport.Socket) transport.Socket) (*transport.Endpoint, *quicstream.Streams) {
	endpoint, err := transport.OpenEndpoint(address, wrap, ledger.Hash{}, new(transport.Counters))
	if err != nil {
		t.Fatal(err)
	}
	streams := quicstream.NewStreams(endpoint)
	t.Cleanup(func() { _ = errors.Join(streams.Close(), endpoint.Close()) })
	return endpoint, streams
}

// All of 127.0.0.0/8 is local on Linux, and 127.0.0.1 is the primary address.
func TestWildcardSocketRepliesFromDestinationAddress(t *testing.T) {
	expected := &wire.State{Delta: bytes.Repeat([]byte("delta"), 4000)}
	handler := testmesh.NewReplyScript(expected)
	publicKey, testKey, _ := ed25519.GenerateKey(nil)
	serverEndpoint, server := openStreams(t, netip.MustParseAddrPort("0.0.0.0:0"), nil)
	if err := errors.Join(server.Serve(testKey, handler, nil), serverEndpoint.Serve(testKey, transport.NewAddressLimiter(0, 0, false), handler)); err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
		t.Run(host, func(t *testing.T) {
			contact := wire.NewContact([32]byte(publicKey), netip.AddrPortFrom(netip.MustParseAddr(host), serverEndpoint.LocalAddress().Port()))
			clientEndpoint, client := openStreams(t, netip.MustParseAddrPort("127.0.0.1:0"), func(socket transport.Socket) transport.Socket { return firewalledSocket{socket, contact.Address} })
			var reply wire.State
			if err := clientEndpoint.Exchange(t.Context(), contact, new(wire.GetState), &reply); err != nil || !bytes.Equal(reply.Delta, expected.Delta) {
				t.Errorf("the datagram exchange returned %d bytes and error %v", len(reply.Delta), err)
			}
			if _, err := client.Open(t.Context(), contact, new(wire.GetState)); err != nil {
				t.Errorf("the QUIC handshake failed: %v", err)
			}
		})
	}
}
