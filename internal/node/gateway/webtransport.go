package gateway

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// SessionPath is the URL path of WebTransport sessions.
const SessionPath = "/v1/session"

// SessionRequestKey is the query parameter of SessionPath that holds the path of a first request.
const SessionRequestKey = "request"

const (
	// maxPathSize holds the longest path of a page, and a nonce.
	maxPathSize = 256
	// maxHeaderSize holds a browser's CONNECT request.
	maxHeaderSize = 8 << 10
	// sessionIdleTimeout frees the connection of a page that has stopped fetching.
	sessionIdleTimeout = 5 * time.Minute
	// maxConnectionAge frees connections without a session. The SDK rotates its sessions earlier.
	maxConnectionAge = time.Hour
)

// Safari refuses a server that announces no session limits (quic-go/webtransport-go#355).
var sessionLimits = webtransport.Config{MaxIncomingStreams: 31, MaxIncomingUniStreams: 1, MaxIncomingData: 1 << 20}

// GetTLSConfig implements quicstream.SecondaryProtocol.
func (g *Gateway) GetTLSConfig() *tls.Config {
	return &tls.Config{
		NextProtos:             []string{http3.NextProtoH3},
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificates, err := g.certificates.getCertificates(time.Now())
			if err != nil {
				return nil, err
			}
			return &certificates[0], nil
		},
	}
}

// ServeConnection implements quicstream.SecondaryProtocol.
func (g *Gateway) ServeConnection(conn *quic.Conn) {
	closeConnection := func(code http3.ErrCode, reason string) {
		_ = conn.CloseWithError(quic.ApplicationErrorCode(code), reason)
	}
	// The connection sends its settings before the handshake ends, which saves the browser a round trip.
	// Until then its address may be forged, so it does not count toward the limit.
	go func() {
		select {
		case <-conn.HandshakeComplete():
		case <-conn.Context().Done():
			return
		}
		if g.limits.connections.TryAcquire(1) {
			context.AfterFunc(conn.Context(), func() { g.limits.connections.Release(1) })
		} else {
			closeConnection(http3.ErrCodeExcessiveLoad, "connection limit exceeded")
		}
	}()
	defer time.AfterFunc(maxConnectionAge, func() { closeConnection(http3.ErrCodeNoError, "connection age limit reached") }).Stop()
	if err := g.getServer().ServeQUICConn(conn); err != nil {
		closeConnection(http3.ErrCodeInternalError, err.Error())
	}
}

// connectionKey is the context key of a request's *quic.Conn.
type connectionKey struct{}

func (g *Gateway) newWebTransportServer() *webtransport.Server {
	mux := http.NewServeMux()
	mux.HandleFunc(SessionPath, g.serveSession)
	addConnection := func(ctx context.Context, conn *quic.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, conn)
	}
	return &webtransport.Server{
		H3:          &http3.Server{Handler: mux, MaxHeaderBytes: maxHeaderSize, ConnContext: addConnection},
		Config:      &sessionLimits,
		CheckOrigin: func(*http.Request) bool { return true },
	}
}

func (g *Gateway) serveSession(writer http.ResponseWriter, request *http.Request) {
	session, err := g.getServer().Upgrade(writer, request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // It is a UDP address.
	if path := request.URL.Query().Get(SessionRequestKey); path != "" {
		go g.pushResponse(session, remote, path)
	} else {
		// Only the sessions with holders start with a request, and a page opens several of those together.
		quicstream.MarkSoleSender(request.Context().Value(connectionKey{}).(*quic.Conn))
	}
	for {
		ctx, cancel := context.WithTimeout(session.Context(), sessionIdleTimeout)
		stream, err := session.AcceptStream(ctx)
		cancel()
		if err != nil {
			_ = session.CloseWithError(0, "idle timeout")
			return
		}
		go g.serveStream(sessionStream{stream, remote})
	}
}

// serveStream answers one request. The stream's context ends when the browser cancels it.
func (g *Gateway) serveStream(stream sessionStream) {
	defer stream.Close()
	path, err := wire.ReadFrame(transport.EnforceProgress(stream.Context(), stream, nil), maxPathSize)
	stream.CancelRead(0)
	if err != nil {
		return
	}
	g.answerOnStream(stream.Context(), stream, string(path))
}

// pushResponse answers the request in a session's URL.
func (g *Gateway) pushResponse(session *webtransport.Session, remote netip.AddrPort, path string) {
	stream, err := session.OpenUniStreamSync(session.Context())
	if err != nil {
		return
	}
	defer stream.Close()
	g.answerOnStream(stream.Context(), pushStream{stream, http.NoBody, remote}, path)
}

func (g *Gateway) answerOnStream(ctx context.Context, stream transport.Stream, path string) {
	g.serveRequest(ctx, stream.RemoteAddress().Addr(), path, func(result response) {
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, uint16(result.status)), uint32(result.size))
		result.prefix = append(header, result.prefix...)
		g.writeBody(ctx, stream, result)
	})
}

// sessionStream adapts a WebTransport stream to transport.Stream.
type sessionStream struct {
	*webtransport.Stream
	remote netip.AddrPort
}

func (s sessionStream) RemoteAddress() netip.AddrPort { return s.remote }

// pushStream adapts a unidirectional WebTransport stream to transport.Stream.
type pushStream struct {
	*webtransport.SendStream
	io.Reader
	remote netip.AddrPort
}

func (s pushStream) SetDeadline(deadline time.Time) error { return s.SetWriteDeadline(deadline) }

func (s pushStream) RemoteAddress() netip.AddrPort { return s.remote }
