package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// ServeHTTP implements http.Handler. Every origin is allowed, because the data is public.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", "Date, Retry-After, Nuvola-Status")
	header.Set("X-Content-Type-Options", "nosniff")
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, fmt.Sprintf("method is %.20s, expected GET", request.Method), http.StatusMethodNotAllowed)
		return
	}
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // A TCP listener always sets it.
	client := netip.AddrPortFrom(findClientAddress(remote.Addr(), request.Header, g.config.TrustedProxies), remote.Port())
	g.serveRequest(request.Context(), client.Addr(), request.URL.Path, func(result response) {
		header.Set("Cache-Control", result.cacheControl)
		header.Set("Content-Type", result.contentType)
		header.Set("Content-Length", strconv.Itoa(result.size))
		if result.status == http.StatusTooManyRequests {
			header.Set("Retry-After", "1") // The shortest delay that the header can express.
		}
		status := result.status
		if (status == http.StatusNotFound || status == http.StatusGatewayTimeout) && strings.Contains(request.URL.Path, "/nonce/wrapped") {
			header.Set("Nuvola-Status", strconv.Itoa(status))
			status = http.StatusNonAuthoritativeInfo
		}
		writer.WriteHeader(status)
		g.writeBody(request.Context(), httpStream{writer, request.Body, client}, result)
	})
}

// findClientAddress follows X-Forwarded-For backward from client, the remote address,
// to the first address that is not a trusted proxy. That one can have forged all earlier entries.
func findClientAddress(client netip.Addr, header http.Header, trustedProxies []netip.Prefix) netip.Addr {
	for _, entry := range slices.Backward(strings.Split(strings.Join(header.Values("X-Forwarded-For"), ","), ",")) {
		isListed := slices.ContainsFunc(trustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(client) })
		forwarded, err := parseForwardedAddress(strings.TrimSpace(entry))
		if err != nil || wire.IsPublic(client) && !isListed {
			break
		}
		client = forwarded.Unmap()
	}
	return client
}

// parseForwardedAddress accepts an IP address with or without a port.
func parseForwardedAddress(entry string) (netip.Addr, error) {
	if address, err := netip.ParseAddrPort(entry); err == nil {
		return address.Addr(), nil
	}
	return netip.ParseAddr(strings.Trim(entry, "[]"))
}

// httpStream adapts an HTTP exchange to transport.Stream.
type httpStream struct {
	http.ResponseWriter
	io.ReadCloser
	remote netip.AddrPort
}

// Write flushes, because the next segment may be a round trip away.
func (s httpStream) Write(data []byte) (int, error) {
	count, err := s.ResponseWriter.Write(data)
	if err == nil {
		err = http.NewResponseController(s.ResponseWriter).Flush()
	}
	return count, err
}

func (s httpStream) SetDeadline(deadline time.Time) error {
	return http.NewResponseController(s.ResponseWriter).SetWriteDeadline(deadline)
}

func (s httpStream) RemoteAddress() netip.AddrPort { return s.remote }
