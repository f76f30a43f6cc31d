package httpio

import (
	"net/http"
	"time"
)

// pingTimeout is both the silence before an HTTP/2 ping and the wait for its answer.
const pingTimeout = 10 * time.Second

// NewTransport returns a copy of http.DefaultTransport that closes dead HTTP/2 connections.
// A request's timeout only resets its stream, so later requests would reuse such a connection.
func NewTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	return transport
}
