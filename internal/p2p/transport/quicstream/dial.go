// Package quicstream carries reliable streams over QUIC, on the socket of a
// transport.Endpoint. Clients need only datagrams, so they do not link it.
package quicstream

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// handshakeTimeout allows three transmissions of the first packet.
	handshakeTimeout = 3 * time.Second
	// connectionLinger keeps a connection for the next batch to the same peer.
	connectionLinger = 2 * time.Second
	// maxStreamsPerConnection bounds what one connection can make a node buffer.
	maxStreamsPerConnection = 32
	// maxReceiveWindow fills 200 Mbit/s at an 80 ms round trip.
	maxReceiveWindow = 2 << 20
	// streamErrorBusy resets a stream that exceeds its sender's share.
	streamErrorBusy quic.StreamErrorCode = 1
)

// Streams opens and accepts QUIC streams on an endpoint's socket. It is safe
// for concurrent use.
type Streams struct {
	endpoint  *transport.Endpoint
	conn      net.PacketConn
	transport *quic.Transport

	mutex       sync.Mutex
	connections map[wire.Contact]*pooledConnection
}

// pooledConnection is an outgoing connection that streams to one peer share.
type pooledConnection struct {
	// dialed is closed once conn and err are set.
	dialed      chan struct{}
	conn        *quic.Conn
	err         error
	streamCount int
	lingerTimer *time.Timer
}

// NewStreams attaches QUIC to endpoint. Close it before the endpoint.
func NewStreams(endpoint *transport.Endpoint) *Streams {
	conn := endpoint.OpenQUICConn()
	return &Streams{
		endpoint: endpoint, conn: conn, transport: &quic.Transport{Conn: conn},
		connections: make(map[wire.Contact]*pooledConnection),
	}
}

// Close ends all connections.
func (s *Streams) Close() error {
	_ = s.conn.Close()
	return s.transport.Close()
}

// getProtocolName returns the ALPN name, which binds a connection to the version and the network.
func (s *Streams) getProtocolName() string {
	return fmt.Sprintf("nuvola/%d/%x", transport.ProtocolVersion, s.endpoint.NetworkID().Bytes())
}

func newQUICConfig() *quic.Config {
	return &quic.Config{
		InitialPacketSize:          transport.MaxDatagramSize,
		DisablePathMTUDiscovery:    true,
		HandshakeIdleTimeout:       handshakeTimeout,
		MaxIdleTimeout:             transport.ConnectionIdleTimeout,
		MaxIncomingStreams:         maxStreamsPerConnection,
		MaxStreamReceiveWindow:     maxReceiveWindow,
		MaxConnectionReceiveWindow: maxReceiveWindow,
	}
}

// Open sends request on a new stream to peer. The stream fails when ctx ends.
// If peer has no capacity for it, Open or the stream returns ErrBusy.
func (s *Streams) Open(ctx context.Context, peer wire.Contact, request wire.Request) (transport.Stream, error) {
	pooled := s.acquireConnection(peer)
	opened, err := pooled.openStream(ctx)
	if err != nil {
		s.releaseConnection(peer, pooled, 0)
		return nil, fmt.Errorf("connect to %v: %w", peer, convertBusyError(err))
	}
	stream := &quicStream{Stream: opened, conn: pooled.conn}
	stopWatching := context.AfterFunc(ctx, func() {
		opened.CancelRead(0)
		opened.CancelWrite(0)
	})
	stream.onClose = sync.OnceFunc(func() {
		stopWatching()
		if stream.hasTimedOut {
			s.releaseConnection(peer, pooled, 0) // The peer may have restarted.
		} else {
			s.releaseConnection(peer, pooled, connectionLinger)
		}
	})
	_ = stream.SetDeadline(time.Now().Add(streamRequestTimeout))
	if err := wire.WriteMessage(pacingWriter{stream}, request); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

func (p *pooledConnection) isClosed() bool {
	select {
	case <-p.dialed:
		return p.err != nil || p.conn.Context().Err() != nil
	default:
		return false
	}
}

func (p *pooledConnection) openStream(ctx context.Context) (*quic.Stream, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-p.dialed:
	}
	if p.err != nil {
		return nil, p.err
	}
	return p.conn.OpenStream()
}

func (s *Streams) acquireConnection(peer wire.Contact) *pooledConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pooled := s.connections[peer]
	if pooled == nil || pooled.isClosed() {
		pooled = &pooledConnection{dialed: make(chan struct{})}
		// Several callers share the dial, so it ends by its own timeout and not with a caller's context.
		go func() {
			defer close(pooled.dialed)
			pooled.conn, pooled.err = s.transport.Dial(context.Background(), net.UDPAddrFromAddrPort(peer.Address), s.newClientTLSConfig(peer), newQUICConfig())
		}()
		s.connections[peer] = pooled
	}
	pooled.streamCount++
	return pooled
}

// releaseConnection closes the connection once it has had no stream for the linger time.
func (s *Streams) releaseConnection(peer wire.Contact, pooled *pooledConnection, linger time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pooled.streamCount--
	if pooled.lingerTimer != nil {
		pooled.lingerTimer.Stop()
	}
	pooled.lingerTimer = time.AfterFunc(linger, func() {
		s.mutex.Lock()
		isIdle := pooled.streamCount == 0 && s.connections[peer] == pooled
		if isIdle {
			delete(s.connections, peer)
		}
		s.mutex.Unlock()
		<-pooled.dialed
		if isIdle && pooled.err == nil {
			_ = pooled.conn.CloseWithError(0, "")
		}
	})
}

// newClientTLSConfig accepts exactly the peer's node key in place of a certificate chain.
func (s *Streams) newClientTLSConfig(peer wire.Contact) *tls.Config {
	return &tls.Config{
		NextProtos: []string{s.getProtocolName()},
		// The content is public, and a post-quantum key share would double the first flight.
		CurvePreferences:   []tls.CurveID{tls.X25519},
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(peer.PublicKey[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return fmt.Errorf("the node at %v does not have key %x", peer.Address, peer.PublicKey)
			}
			return nil
		},
	}
}

type quicStream struct {
	*quic.Stream
	conn        *quic.Conn
	onClose     func()
	hasTimedOut bool
}

func (s *quicStream) Read(buffer []byte) (int, error) {
	count, err := s.Stream.Read(buffer)
	s.hasTimedOut = errors.Is(err, os.ErrDeadlineExceeded)
	return count, convertBusyError(err)
}

func (s *quicStream) Write(data []byte) (int, error) {
	count, err := s.Stream.Write(data)
	return count, convertBusyError(err)
}

// WriteFor implements transport.ResumableWriter.
func (s *quicStream) WriteFor(data []byte, duration time.Duration) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(duration))
	count, err := s.Write(data)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return count, err
}

// convertBusyError returns ErrBusy if err reports a peer's limit on streams or connections, and otherwise err.
func convertBusyError(err error) error {
	if err == nil {
		return nil
	}
	if _, isAtLimit := errors.AsType[*quic.StreamLimitReachedError](err); isAtLimit {
		return transport.ErrBusy
	}
	if reset, ok := errors.AsType[*quic.StreamError](err); ok && reset.ErrorCode == streamErrorBusy {
		return transport.ErrBusy
	}
	if closed, ok := errors.AsType[*quic.TransportError](err); ok && closed.ErrorCode == quic.ConnectionRefused {
		return transport.ErrBusy
	}
	return err
}

func (s *quicStream) RemoteAddress() netip.AddrPort {
	return transport.ConvertAddress(s.conn.RemoteAddr())
}

// Close delivers what was written and discards what was not read.
func (s *quicStream) Close() error {
	if s.onClose != nil {
		defer s.onClose()
	}
	s.CancelRead(0)
	return s.Stream.Close()
}
