// Package gatewayclient sends requests to the gateways of nodes, whose protocol
// package gateway documents. It ranks and hedges peers as the TypeScript SDK
// does, and leaves verification to its caller. It does not import QUIC, so a
// caller that wants WebTransport adds its own Connection to a Pool.
//
// A Pool is safe for concurrent use, and runs no goroutine or timer while idle.
package gatewayclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	// MaxControlSize bounds a response without a payload: a header, a checkpoint or a list of nodes.
	MaxControlSize = 64 << 10

	// idleConnectionTimeout exceeds the mean time between a wallet's fetches, and is below the timeouts of carrier NATs.
	idleConnectionTimeout = 90 * time.Second
	// connectTimeout ends a handshake that outlives its request.
	connectTimeout = 10 * time.Second
	// maxIdleConnections per entry node serve the pipeline of a range.
	maxIdleConnections = 16

	replyContentType = "application/vnd.nuvola.reply"
	listContentType  = "application/json"
)

var errForeignResponse = errors.New("without a gateway response")

// Request asks for one resource.
type Request struct {
	Path           string
	SizeLimit      int64
	BypassesCaches bool
	// OnProgress, if set, receives each part of the response body, which it must not retain, and the body's announced size or -1.
	OnProgress func(data []byte, size int64)
}

// Response is a gateway's unverified answer.
type Response struct {
	Status int
	Body   []byte
	// MayBeCached is true if a cache, and not the node, may be the source.
	MayBeCached bool
	// IsJoined is true if the leading segments of Body came from another peer.
	IsJoined bool
	// Date is the sender's wall clock, or zero.
	Date       time.Time
	retryAfter time.Duration
}

// Connection is the channel to one gateway.
type Connection interface {
	SendRequest(context.Context, Request) (Response, error)
}

// ReadBody reads the body of the response to r, which has announced size bytes, within r.SizeLimit.
func (r Request) ReadBody(reader io.Reader, size int64) ([]byte, error) {
	if r.OnProgress != nil {
		reader = io.TeeReader(reader, progressWriter(func(data []byte) { r.OnProgress(data, size) }))
	}
	body, err := io.ReadAll(io.LimitReader(reader, r.SizeLimit+1))
	if int64(len(body)) > r.SizeLimit {
		return nil, fmt.Errorf("response exceeds the limit of %d bytes", r.SizeLimit)
	}
	return body, err
}

type progressWriter func(data []byte)

func (w progressWriter) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}

// NewHTTPClient returns a client that sends nothing while idle. It uses HTTP/1.1,
// where a canceled request closes its connection, so one that a change of the
// device's address has broken is not used twice.
func NewHTTPClient() *http.Client { return NewHTTPClientUntil(context.Background()) }

// NewHTTPClientUntil is NewHTTPClient for a client whose connections all close when lifetime ends.
func NewHTTPClientUntil(lifetime context.Context) *http.Client {
	return &http.Client{Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return dialUntil(lifetime, ctx, network, address)
		},
		TLSClientConfig:        &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)},
		TLSHandshakeTimeout:    connectTimeout,
		IdleConnTimeout:        idleConnectionTimeout,
		MaxIdleConnsPerHost:    maxIdleConnections,
		MaxResponseHeaderBytes: MaxControlSize,
	}}
}

type httpConnection struct {
	client *http.Client
	url    string
}

func (c httpConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	response, err := c.exchangeRequest(ctx, request, "")
	// A proxy may have replaced the body, which it does not do under a wrapped status.
	if errors.Is(err, errForeignResponse) && (response.Status == http.StatusNotFound || response.Status == http.StatusGatewayTimeout) {
		request.BypassesCaches = true
		return c.exchangeRequest(ctx, request, "wrapped")
	}
	return response, err
}

func (c httpConnection) exchangeRequest(ctx context.Context, request Request, noncePrefix string) (Response, error) {
	if request.BypassesCaches {
		request.Path += fmt.Sprintf("/nonce/%s%x", noncePrefix, rand.Uint64())
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+request.Path, nil)
	if err != nil {
		return Response{}, err
	}
	response, err := sendHTTPRequest(c.client, httpRequest)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	// The error page of a proxy or captive portal is a failure, not a forgery.
	contentType := response.Header.Get("Content-Type")
	if contentType != replyContentType && (contentType != listContentType || response.StatusCode != http.StatusOK) {
		retryAfter, _ := time.ParseDuration(response.Header.Get("Retry-After") + "s") // Anything but seconds counts as 0.
		return Response{Status: response.StatusCode, retryAfter: retryAfter}, fmt.Errorf("status %d %w", response.StatusCode, errForeignResponse)
	}
	if response.StatusCode == http.StatusNonAuthoritativeInfo {
		response.StatusCode, _ = strconv.Atoi(response.Header.Get("Nuvola-Status")) // An invalid value gives 0, which no caller accepts.
	}
	body, err := request.ReadBody(response.Body, response.ContentLength)
	// A cache cannot compute a lifetime without one of these headers. Every gateway sends the first.
	hasLifetime := slices.ContainsFunc([]string{"Cache-Control", "Expires", "Last-Modified"}, func(name string) bool { return response.Header.Get(name) != "" })
	date, _ := http.ParseTime(response.Header.Get("Date")) // An invalid date counts as none.
	return Response{Status: response.StatusCode, Body: body, Date: date, MayBeCached: hasLifetime && !request.BypassesCaches}, err
}
