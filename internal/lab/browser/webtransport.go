package browser

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// quicConfig has the packet size and keep-alive period of Chromium.
var quicConfig = &quic.Config{InitialPacketSize: 1250, KeepAlivePeriod: 15 * time.Second, EnableDatagrams: true, EnableStreamResetPartialDelivery: true}

// session is a gatewayclient.Connection over WebTransport.
type session struct {
	*webtransport.Session
	conn *quic.Conn
}

// dialSession opens a session. The node answers firstPath, unless that is empty, on a stream of its own.
func dialSession(
	ctx context.Context, quicTransport *quic.Transport, referral gateway.Holder, firstPath string,
) (opened session, err error) {
	// The library waits for the response to CONNECT regardless of ctx.
	stopWatching := func() bool { return false }
	defer func() { stopWatching() }()
	dialer := webtransport.Transport{
		QUICConfig: quicConfig,
		// As with a browser's serverCertificateHashes, the hash replaces the chain of trust.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(referral.CertificateHashes, sha256.Sum256(state.PeerCertificates[0].Raw)) {
				return errors.New("certificate does not have an announced hash")
			}
			return nil
		}},
		DialAddr: func(ctx context.Context, _ string, tlsConfig *tls.Config, config *quic.Config) (_ *quic.Conn, err error) {
			opened.conn, err = quicTransport.DialEarly(ctx, net.UDPAddrFromAddrPort(referral.Address), tlsConfig, config)
			if err == nil {
				stopWatching = context.AfterFunc(ctx, opened.closeConnection)
			}
			return opened.conn, err
		},
	}
	url := "https://" + referral.Address.String() + gateway.SessionPath
	if firstPath != "" {
		url += "?" + gateway.SessionRequestKey + "=" + firstPath
	}
	_, opened.Session, err = dialer.Dial(ctx, url, nil) //nolint:bodyclose // The body is the session's stream.
	return opened, err
}

// waitAndClose closes the connection once the session or ctx has ended.
func (s session) waitAndClose(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-s.Context().Done():
	}
	s.closeConnection()
}

func (s session) closeConnection() {
	_ = s.conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "")
}

// responseStream is the receiving side of a stream.
type responseStream interface {
	io.Reader
	CancelRead(webtransport.StreamErrorCode)
}

func (s session) SendRequest(ctx context.Context, request gatewayclient.Request) (gatewayclient.Response, error) {
	stream, err := s.OpenStreamSync(ctx)
	if err != nil {
		return gatewayclient.Response{}, err
	}
	// The node stops reading after the frame, which can fail these calls. A real failure also fails the read.
	_ = errors.Join(wire.WriteFrame(stream, []byte(request.Path)), stream.Close())
	return readResponse(ctx, stream, request)
}

// acceptResponse reads the answer to the firstPath of dialSession.
func (s session) acceptResponse(ctx context.Context, request gatewayclient.Request) (gatewayclient.Response, error) {
	stream, err := s.AcceptUniStream(ctx)
	if err != nil {
		return gatewayclient.Response{}, err
	}
	return readResponse(ctx, stream, request)
}

func readResponse(
	ctx context.Context, stream responseStream, request gatewayclient.Request,
) (response gatewayclient.Response, err error) {
	defer stream.CancelRead(0)
	defer context.AfterFunc(ctx, func() { stream.CancelRead(0) })()
	var header struct {
		Status uint16
		Length uint32
	}
	if err := binary.Read(stream, binary.BigEndian, &header); err != nil {
		return response, err
	}
	if header.Status != http.StatusOK {
		request.OnProgress = nil // The body is no part of a piece.
	}
	body, err := request.ReadBody(stream, int64(header.Length))
	if err == nil && len(body) != int(header.Length) {
		err = fmt.Errorf("response has %d bytes, expected %d", len(body), header.Length)
	}
	return gatewayclient.Response{Status: int(header.Status), Body: body}, err
}

// packetConn gives quic-go the methods of net.PacketConn that it calls on a client's socket.
type packetConn struct {
	net.PacketConn
	socket transport.Socket
	buffer []byte
	// unread holds the remaining datagrams of the last read.
	unread      []byte
	segmentSize int
	from        netip.AddrPort
}

func newPacketConn(socket transport.Socket) *packetConn {
	return &packetConn{socket: socket, buffer: make([]byte, math.MaxUint16)}
}

func (c *packetConn) ReadFrom(buffer []byte) (length int, from net.Addr, err error) {
	if len(c.unread) == 0 {
		length, c.segmentSize, c.from, err = c.socket.ReadSegments(c.buffer)
		c.unread = c.buffer[:length]
	}
	datagram := c.unread[:min(c.segmentSize, len(c.unread))]
	c.unread = c.unread[len(datagram):]
	return copy(buffer, datagram), net.UDPAddrFromAddrPort(c.from), err
}

func (c *packetConn) WriteTo(data []byte, to net.Addr) (int, error) {
	return len(data), c.socket.WriteSegments(data, len(data), to.(*net.UDPAddr).AddrPort())
}

func (c *packetConn) LocalAddr() net.Addr    { return net.UDPAddrFromAddrPort(c.socket.LocalAddress()) }
func (c *packetConn) Close() error           { return c.socket.Close() }
func (*packetConn) SetReadBuffer(int) error  { return nil }
func (*packetConn) SetWriteBuffer(int) error { return nil }
