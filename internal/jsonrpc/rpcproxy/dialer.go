package rpcproxy

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

// countingDialer opens all TCP connections to the upstream. The zero value is ready to use.
type countingDialer struct{ dialCount atomic.Uint64 }

func (d *countingDialer) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	const dialTimeout = 30 * time.Second // As in http.DefaultTransport.
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err == nil {
		d.dialCount.Add(1)
	}
	return connection, err
}

// socketTarget is what a WebSocket handshake with the upstream needs.
type socketTarget struct {
	url    string
	header http.Header
	dialer websocket.Dialer
}

// createSocketTarget moves the credentials of location to a header. A connection fails once a read has waited for readTimeout.
func (d *countingDialer) createSocketTarget(location url.URL, readTimeout time.Duration) socketTarget {
	request := http.Request{Header: http.Header{}}
	if user := location.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	location.User = nil
	target := socketTarget{location.String(), request.Header, *websocket.DefaultDialer}
	target.dialer.NetDialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := d.dialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timeoutConnection{connection, readTimeout}, nil
	}
	return target
}

// timeoutConnection closes itself if one read waits for readTimeout. It leaves the deadlines to its user.
type timeoutConnection struct {
	net.Conn
	readTimeout time.Duration
}

func (c timeoutConnection) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(c.readTimeout, func() { _ = c.Close() }).Stop()
	return c.Conn.Read(buffer)
}
