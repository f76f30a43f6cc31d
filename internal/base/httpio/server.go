// Package httpio runs HTTP listeners with timeouts, provides the /metrics and /status
// endpoints that every role serves, and configures the transport of long-running clients.
package httpio

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common/fdlimit"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/errgroup"
)

const (
	// readHeaderTimeout and readTimeout end connections that send slowly.
	readHeaderTimeout = 10 * time.Second
	readTimeout       = 30 * time.Second
	// writeTimeout admits a 32 MiB piece at 1 Mbit/s.
	writeTimeout = 5 * time.Minute
	// idleTimeout exceeds usual scrape intervals, so connections are reused.
	idleTimeout = 2 * time.Minute
	// shutdownTimeout bounds how long active requests delay process exit.
	shutdownTimeout = time.Second
	// maxHeaderSize bounds the memory of a connection before its handler runs.
	maxHeaderSize = 32 << 10
	// The limits on connections bound their memory. A server also uses at most half of the file descriptors.
	maxServiceConnections = 512
	maxWalletConnections  = 16384
)

// Server is a running HTTP server.
type Server struct {
	server  *http.Server
	address net.Addr
	serving errgroup.Group
}

// StartServer listens on the TCP address, where port 0 selects a free port, and serves
// handler in the background.
func StartServer(address string, handler http.Handler) (*Server, error) {
	return startServer(address, func(listener net.Listener) net.Listener { return listener }, handler, maxServiceConnections)
}

// StartWrappedServer is like StartServer for a port that serves wallets. It accepts more connections, through wrapListener.
func StartWrappedServer(address string, wrapListener func(net.Listener) net.Listener, handler http.Handler) (*Server, error) {
	return startServer(address, wrapListener, handler, maxWalletConnections)
}

func startServer(address string, wrapListener func(net.Listener) net.Listener, handler http.Handler, maxConnections int) (*Server, error) {
	descriptorLimit, err := fdlimit.Current()
	if err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	if address == "" {
		return nil, errors.New("HTTP listen address is empty, expected host:port")
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot serve HTTP on %q: %w", address, err)
	}
	s := &Server{address: listener.Addr(), server: &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ConnState:         newConnectionLimiter(max(min(maxConnections, descriptorLimit/2), 1)).trackConnection,
	}}
	s.serving.Go(func() error { return s.server.Serve(wrapListener(listener)) })
	return s, nil
}

// URL returns "http://host:port", without a trailing slash.
func (s *Server) URL() string { return "http://" + s.address.String() }

// Close stops listening, waits briefly for active requests and then closes
// their connections. It may be called more than once.
func (s *Server) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	err := s.server.Shutdown(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = s.server.Close()
	}
	if serveErr := s.serving.Wait(); !errors.Is(serveErr, http.ErrServerClosed) {
		return errors.Join(serveErr, err)
	}
	return err
}

// NewStatusHandler serves registry at /metrics and the JSON encoding of
// getStatus() at /status. Callers may add routes to the result.
func NewStatusHandler(registry *prometheus.Registry, getStatus func() any) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, _ *http.Request) {
		writeMetrics(writer, registry)
	})
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		WriteJSON(writer, http.StatusOK, getStatus())
	})
	return mux
}

// writeMetrics sends registry in the uncompressed text format, which every scraper accepts.
// The other formats of promhttp add 0.4 MB to the executable, and its gzip writer allocates 1 MB.
func writeMetrics(writer http.ResponseWriter, registry *prometheus.Registry) {
	families, err := registry.Gather()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(writer, family) // Gather validated family, so an error means that the client disconnected.
	}
}

// WriteJSON sends value as a JSON response with statusCode.
func WriteJSON(writer http.ResponseWriter, statusCode int, value any) {
	data, err := json.Marshal(value)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(append(data, '\n')) // An error means that the client disconnected.
}
