package quicstream

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// streamRequestTimeout bounds the wait for a stream's first message. Handlers extend it.
	streamRequestTimeout = 10 * time.Second
	// maxIncomingConnections bounds a node's memory.
	maxIncomingConnections = 512
	// maxConnectionsPerHost leaves room for others, and still admits many
	// browsers behind one carrier address.
	maxConnectionsPerHost = 64
	// maxIncomingStreams bounds the streams that a node serves at once. One host
	// may use as many as one connection carries.
	maxIncomingStreams = 128
	// overflowCapacity is the number of subnets that get one stream beyond
	// maxIncomingStreams, and one connection beyond maxIncomingConnections.
	overflowCapacity = 128
)

// SecondaryProtocol serves QUIC connections of another application protocol on the node's port.
type SecondaryProtocol interface {
	GetTLSConfig() *tls.Config
	// ServeConnection may be called before the handshake has ended.
	ServeConnection(conn *quic.Conn)
}

// Serve accepts connections as the node with privateKey and passes their
// streams to handler. Other protocols go to secondary, which may be nil. Call
// it before Open.
func (s *Streams) Serve(privateKey ed25519.PrivateKey, handler transport.Handler, secondary SecondaryProtocol) error {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return fmt.Errorf("create node certificate: %w", err)
	}
	protocolName := s.getProtocolName()
	tlsConfig := &tls.Config{
		NextProtos:             []string{protocolName},
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		SessionTicketsDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if secondary == nil || slices.Contains(hello.SupportedProtos, protocolName) {
				return nil, nil
			}
			return secondary.GetTLSConfig(), nil
		},
	}
	config := newQUICConfig()
	// WebTransport requires these three.
	config.EnableDatagrams, config.EnableStreamResetPartialDelivery, config.RequireStreamCreditRelease = true, true, true
	config.Tracer = newWindowHook
	// A stable key lets a restarted node reset its peers' old connections at once.
	s.transport.StatelessResetKey = new(quic.StatelessResetKey(sha256.Sum256(append([]byte("nuvola stateless reset"), privateKey.Seed()...))))
	s.limitConnections(transport.NewQuotaWithOverflow(maxIncomingConnections, maxConnectionsPerHost, overflowCapacity))
	streamQuota := transport.NewQuotaWithOverflow(maxIncomingStreams, maxStreamsPerConnection, overflowCapacity)
	// Without session tickets no data arrives before the handshake ends, but the secondary protocol can send some.
	listener, err := s.transport.ListenEarly(tlsConfig, config)
	if err != nil {
		return fmt.Errorf("listen for QUIC: %w", err)
	}
	go func() {
		for {
			conn, err := listener.Accept(context.Background())
			switch {
			case err != nil:
				return
			case conn.ConnectionState().TLS.NegotiatedProtocol == protocolName:
				go s.acceptStreams(conn, streamQuota, handler)
			default:
				// Transfers between nodes keep plain Reno, because nobody waits for them.
				enableWindowFloor(conn)
				go secondary.ServeConnection(conn)
			}
		}
	}()
	return nil
}

func (s *Streams) acceptStreams(conn *quic.Conn, quota *transport.Quota, handler transport.Handler) {
	for {
		accepted, err := conn.AcceptStream(context.Background())
		if err != nil {
			return
		}
		accepted.ReleaseStreamCredit() // It takes effect when the stream completes.
		from := transport.ConvertAddress(conn.RemoteAddr())
		if !quota.TryAcquire(from) {
			s.endpoint.Counters().AddDrops(transport.DropQuota, 1)
			accepted.CancelRead(streamErrorBusy)
			accepted.CancelWrite(streamErrorBusy)
			continue
		}
		go func() {
			defer quota.Release(from)
			s.serveStream(&quicStream{Stream: accepted, conn: conn}, handler)
		}()
	}
}

func (s *Streams) serveStream(stream transport.Stream, handler transport.Handler) {
	defer stream.Close()
	_ = stream.SetDeadline(time.Now().Add(streamRequestTimeout))
	frame, err := wire.ReadFrame(stream, wire.MaxControlFrameSize)
	var request wire.Request
	if err == nil {
		request, err = wire.DecodeRequest(frame)
	}
	if errors.Is(err, wire.ErrMalformed) {
		s.endpoint.Counters().MalformedMessages.Add(1)
	}
	if err == nil {
		s.endpoint.Counters().AddReceivedRequest(request, transport.CauseUnspecified)
		handler.HandleStream(request, stream)
	}
}

// limitConnections charges incoming connections to quota, from their first packet until they close.
func (s *Streams) limitConnections(quota *transport.Quota) {
	// The second half of the quota is for peers that prove their source address.
	s.transport.VerifySourceAddress = func(address net.Addr) bool { return quota.IsHalfUsed(transport.ConvertAddress(address)) }
	s.transport.ConnContext = func(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
		from := transport.ConvertAddress(client.RemoteAddr)
		if !quota.TryAcquire(from) {
			s.endpoint.Counters().AddDrops(transport.DropQuota, 1)
			return nil, transport.ErrBusy // quic-go sends CONNECTION_REFUSED.
		}
		context.AfterFunc(ctx, func() { quota.Release(from) })
		return ctx, nil
	}
}
