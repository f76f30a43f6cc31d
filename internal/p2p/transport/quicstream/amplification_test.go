package quicstream_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// sendOnlyConn counts and drops what it receives, like the socket of a sender that forges its address.
type sendOnlyConn struct {
	net.PacketConn
	sentSize, receivedSize atomic.Int64
}

func (c *sendOnlyConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	c.sentSize.Add(int64(len(packet)))
	return c.PacketConn.WriteTo(packet, address)
}

func (c *sendOnlyConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, address, err := c.PacketConn.ReadFrom(buffer)
		if err != nil {
			return 0, address, err
		}
		c.receivedSize.Add(int64(size))
	}
}

// The secondary protocol writes downloadSize bytes before the handshake ends.
func TestUnvalidatedAddressGetsNoAmplificationAndLosesItsConnection(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		server := downloadServer{make(chan quic.ConnectionStats, 1)}
		peer := mesh.StartPeerAt(mesh.AllocateHost(), testmesh.Script{Secondary: server})
		endpoint := transport.NewEndpoint(mesh.OpenSocket(mesh.AllocateHost()), mesh.Config.ID, new(transport.Counters))
		socket := &sendOnlyConn{PacketConn: endpoint.OpenQUICConn()}
		dialer := &quic.Transport{Conn: socket}
		defer endpoint.Close()
		defer dialer.Close()
		defer socket.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, _ = dialer.Dial(ctx, net.UDPAddrFromAddrPort(peer.Address),
			&tls.Config{NextProtos: []string{downloadProtocol}, InsecureSkipVerify: true},
			&quic.Config{InitialPacketSize: transport.MaxDatagramSize})
		select {
		case <-server.stats:
		case <-time.After(30 * time.Second):
			t.Fatal("the secondary protocol has no closed connection after 30 s")
		}
		// RFC 9000 allows a factor of 3. quic-go checks that before it sends a datagram.
		sentSize := socket.sentSize.Load()
		receivedSize := socket.receivedSize.Load()
		if limit := 3*sentSize + transport.MaxDatagramSize; receivedSize == 0 || receivedSize > limit {
			t.Errorf("the server sent %d bytes, expected 1 to %d", receivedSize, limit)
		}
	})
}
