package transport

import (
	"context"
	"net"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/experiment"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

type tcpStream struct{ net.Conn }

func (s tcpStream) RemoteAddress() netip.AddrPort { return s.RemoteAddr().(*net.TCPAddr).AddrPort() }

// OpenPayloadStream sends request to peer on a QUIC stream or an unencrypted TCP connection.
func (e *Endpoint) OpenPayloadStream(ctx context.Context, peer wire.Contact, request wire.Request) (Stream, error) {
	if experiment.UsesQUIC {
		e.mutex.Lock()
		if e.streams == nil {
			e.ownedStreams = NewStreams(e)
		}
		e.mutex.Unlock()
		return e.streams.Open(ctx, peer, request)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", experiment.MapTCPAddress(peer.Address, 1))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return tcpStream{conn}, wire.WriteMessage(conn, request)
}

// ServeTCP passes each TCP connection to handler as one stream, until ctx ends.
func (s *Streams) ServeTCP(ctx context.Context, handler Handler) error {
	listener, err := net.Listen("tcp", experiment.MapTCPAddress(s.endpoint.LocalAddress(), 0))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.serveStream(tcpStream{conn}, handler)
		}
	}()
	return nil
}
