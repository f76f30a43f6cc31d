package gatewayclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// A pooled connection that carries no response for maxReusedSilence may have been broken by a change of address.
const maxReusedSilence = silenceTimeout - time.Second

// maxHandshakeSilence is just below the timeout of a probe, whose clock starts before that of its request.
const maxHandshakeSilence = initialTimeout * 3 / 4

// handshakeKey is the context key of a channel that is closed when a request abandons its
// handshake. Package http passes a request's values to the dialer, but not its cancellation.
type handshakeKey struct{}

// boundConnection is closed at the end of its lifetime, or when its handshake is abandoned.
type boundConnection struct {
	net.Conn
	unbind func()
}

func (c boundConnection) Close() error {
	c.unbind()
	return c.Conn.Close()
}

func dialUntil(lifetime, ctx context.Context, network, address string) (net.Conn, error) {
	bound, cancel := context.WithCancel(lifetime)
	abandoned, _ := ctx.Value(handshakeKey{}).(chan struct{})
	go func() {
		select {
		case <-abandoned:
			cancel()
		case <-bound.Done():
		}
	}()
	ctx, cancelDial := context.WithCancel(ctx)
	defer cancelDial()
	defer context.AfterFunc(bound, cancelDial)()
	connection, err := (&net.Dialer{Timeout: connectTimeout, KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		cancel()
		return nil, err
	}
	context.AfterFunc(bound, func() { _ = connection.Close() })
	return boundConnection{connection, cancel}, nil
}

// answerTimeFactor covers the round trips of TCP, TLS, a probe and a request, and a spare one.
const answerTimeFactor = 5

// traceHandshakes returns a context whose requests set the handshakeDeadline of peer when its host accepts their
// connection, and when they obtain one. It requires the pool's mutex.
func (o *Operation) traceHandshakes(ctx context.Context, peer *Peer) context.Context {
	if o.MaxHandshakeTimeout == 0 {
		return ctx
	}
	startTime := time.Now()
	history := o.getHistory(peer)
	reportProgress := func(hasConnection bool) {
		answerTime := startTime.Add(answerTimeFactor * time.Since(startTime))
		o.pool.update(func() {
			o.hasConnection = o.hasConnection || hasConnection
			if answerTime.After(history.handshakeDeadline) {
				history.handshakeDeadline = timing.GetEarlier(answerTime, o.startedAt.Add(o.MaxHandshakeTimeout))
			}
		})
		o.wake()
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) {
			if err == nil {
				reportProgress(false)
			}
		},
		GotConn: func(httptrace.GotConnInfo) { reportProgress(true) },
	})
}

// sendHTTPRequest releases the connections that silence has discredited: the handshake
// of a request that never got one, or the idle ones beside a reused one that was dead.
func sendHTTPRequest(client *http.Client, request *http.Request) (*http.Response, error) {
	var obtained atomic.Pointer[httptrace.GotConnInfo]
	abandoned := make(chan struct{})
	ctx := httptrace.WithClientTrace(context.WithValue(request.Context(), handshakeKey{}, abandoned), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { obtained.Store(&info) },
	})
	startTime := time.Now()
	response, err := client.Do(request.WithContext(ctx))
	if info, silence := obtained.Load(), time.Since(startTime); err != nil && info == nil && silence >= maxHandshakeSilence {
		close(abandoned)
	} else if err != nil && info != nil && info.Reused && silence >= maxReusedSilence {
		client.CloseIdleConnections()
	}
	return response, err
}
