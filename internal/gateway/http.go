package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// ServeHTTP implements http.Handler. Every origin is allowed, because the data is public.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store") // Each reply has the node's current checkpoint.
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, fmt.Sprintf("method is %.20s, expected GET", request.Method), http.StatusMethodNotAllowed)
		return
	}
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // A TCP listener always sets it.
	g.serveRequest(request.Context(), findClientAddress(remote.Addr(), request.Header), request.URL.Path, func(result response) {
		header.Set("Content-Type", result.contentType)
		header.Set("Content-Length", strconv.Itoa(len(result.body)))
		writer.WriteHeader(result.status)
		// After an error the body is shorter than Content-Length, which the client detects.
		_, _ = transport.EnforceProgress(request.Context(), httpStream{writer, request.Body, remote}, g.config.Throttle).Write(result.body)
	})
}

// findClientAddress returns remote, unless that is a local reverse proxy which
// has appended its own client to X-Forwarded-For.
func findClientAddress(remote netip.Addr, header http.Header) netip.Addr {
	forwarded := strings.Join(header.Values("X-Forwarded-For"), ",")
	client, err := netip.ParseAddr(strings.TrimSpace(forwarded[strings.LastIndexByte(forwarded, ',')+1:]))
	if err != nil || wire.IsPublic(remote) {
		return remote
	}
	return client.Unmap()
}

// httpStream adapts an HTTP exchange to transport.Stream.
type httpStream struct {
	http.ResponseWriter
	io.ReadCloser
	remote netip.AddrPort
}

func (s httpStream) SetDeadline(deadline time.Time) error {
	return http.NewResponseController(s.ResponseWriter).SetWriteDeadline(deadline)
}

func (s httpStream) RemoteAddress() netip.AddrPort { return s.remote }
