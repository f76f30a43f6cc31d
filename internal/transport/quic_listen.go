package transport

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
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// streamRequestTimeout bounds the wait for a stream's first message. Handlers extend it.
	streamRequestTimeout = 10 * time.Second
	// maxIncomingConnections bounds a node's memory.
	maxIncomingConnections = 512
	// maxConnectionsPerHost leaves room for others, and still admits many
	// browsers behind one carrier address.
	maxConnectionsPerHost = 64
)

// SecondaryProtocol serves QUIC connections of another application protocol on the node's port.
type SecondaryProtocol interface {
	GetTLSConfig() *tls.Config
	ServeConnection(conn *quic.Conn)
}

// Serve accepts connections as the node with privateKey and passes their
// streams to handler. Other protocols go to secondary, which may be nil. Call
// it before Open.
func (s *Streams) Serve(privateKey ed25519.PrivateKey, handler Handler, secondary SecondaryProtocol) error {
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
	// A stable key lets a restarted node reset its peers' old connections at once.
	s.transport.StatelessResetKey = new(quic.StatelessResetKey(sha256.Sum256(append([]byte("nuvola stateless reset"), privateKey.Seed()...))))
	quota := &connectionQuota{countByHost: make(map[netip.Prefix]int)}
	s.transport.ConnContext, s.transport.VerifySourceAddress = quota.admitConnection, quota.isHalfUsed
	listener, err := s.transport.Listen(tlsConfig, config)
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
				go s.acceptStreams(conn, handler)
			default:
				go secondary.ServeConnection(conn)
			}
		}
	}()
	return nil
}

func (s *Streams) acceptStreams(conn *quic.Conn, handler Handler) {
	for {
		accepted, err := conn.AcceptStream(context.Background())
		if err != nil {
			return
		}
		accepted.ReleaseStreamCredit() // It takes effect when the stream completes.
		go s.serveStream(&quicStream{Stream: accepted, conn: conn}, handler)
	}
}

func (s *Streams) serveStream(stream Stream, handler Handler) {
	defer stream.Close()
	_ = stream.SetDeadline(time.Now().Add(streamRequestTimeout))
	frame, err := wire.ReadFrame(stream, wire.MaxControlFrameSize)
	var request wire.Request
	if err == nil {
		request, err = wire.DecodeRequest(frame)
	}
	if errors.Is(err, wire.ErrMalformed) {
		s.endpoint.counters.MalformedMessages.Add(1)
	}
	if err == nil {
		s.endpoint.counters.ReceivedRequests.Add(1)
		handler.HandleStream(request, stream)
	}
}

// connectionQuota counts incoming connections, from their first packet until they close.
type connectionQuota struct {
	mutex       sync.Mutex
	count       int
	countByHost map[netip.Prefix]int
}

// isHalfUsed keeps the second half of the quota for peers that prove their source address.
func (q *connectionQuota) isHalfUsed(address net.Addr) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.count >= maxIncomingConnections/2 || q.countByHost[wire.GetHostPrefix(convertAddress(address).Addr())] >= maxConnectionsPerHost/2
}

func (q *connectionQuota) admitConnection(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	address := convertAddress(client.RemoteAddr).Addr()
	host := wire.GetHostPrefix(address)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.count >= maxIncomingConnections || wire.IsPublic(address) && q.countByHost[host] >= maxConnectionsPerHost {
		return nil, errors.New("too many connections")
	}
	q.count++
	q.countByHost[host]++
	context.AfterFunc(ctx, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.count--
		q.countByHost[host]--
		if q.countByHost[host] == 0 {
			delete(q.countByHost, host)
		}
	})
	return ctx, nil
}
