package rpcproxy

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

const (
	// idleSocketTimeout closes an unused connection before the usual 60 s timeout of a reverse proxy does.
	idleSocketTimeout = 45 * time.Second
	// A connection is dead if it stays silent for socketReadTimeout, despite a ping in each pingInterval.
	pingInterval      = 10 * time.Second
	socketReadTimeout = pingInterval + 30*time.Second
)

// socketPool is the callTransport for a WebSocket URL. As in HTTP/1.1, a connection carries one
// call at a time, so a reply can wait for memory or be refused without an effect on other calls.
type socketPool struct {
	target socketTarget

	mutex sync.Mutex
	// idle is a stack, so that the connections of a past burst expire.
	idle []*pooledSocket
}

type pooledSocket struct {
	connection *websocket.Conn
	// ctx ends with the connection.
	ctx       context.Context
	close     context.CancelCauseFunc
	idleTimer *time.Timer
	// A call sends its function to readers before its request, and receives that function's result from results.
	readers chan func(io.Reader) error
	results chan error
}

func (p *socketPool) exchangeMessages(ctx context.Context, request []byte, readReply func(io.Reader) error) error {
	socket, err := p.acquireSocket(ctx)
	if err != nil {
		return err
	}
	stopWatching := context.AfterFunc(ctx, func() { socket.close(ctx.Err()) })
	socket.readers <- readReply
	if err := socket.connection.WriteMessage(websocket.TextMessage, request); err != nil {
		socket.close(err)
	}
	err, hasResult := <-socket.results
	if isOpen := stopWatching(); !hasResult || err != nil {
		return cmp.Or(ctx.Err(), err, context.Cause(socket.ctx))
	} else if isOpen {
		p.releaseSocket(socket)
	}
	return nil
}

// readMessages also runs between calls, to answer pings and to detect a disconnect.
func (s *pooledSocket) readMessages() {
	defer close(s.results)
	for {
		_, message, err := s.connection.NextReader()
		if err == nil && len(s.readers) > 0 {
			err = (<-s.readers)(message)
			s.results <- err
		}
		if err != nil {
			s.close(err)
			return
		}
	}
}

func (p *socketPool) acquireSocket(ctx context.Context) (*pooledSocket, error) {
	for socket := p.popSocket(); socket != nil; socket = p.popSocket() {
		if socket.idleTimer.Stop() && socket.ctx.Err() == nil {
			return socket, nil
		}
	}
	connection, err := p.dialSocket(ctx)
	if err != nil {
		return nil, err
	}
	socket := &pooledSocket{connection: connection, readers: make(chan func(io.Reader) error, 1), results: make(chan error)}
	socket.ctx, socket.close = context.WithCancelCause(context.Background())
	context.AfterFunc(socket.ctx, func() { _ = connection.Close() })
	go socket.readMessages()
	go socket.sendPings()
	return socket, nil
}

// dialSocket returns when ctx is canceled. By itself, the handshake observes only the deadline of ctx.
func (p *socketPool) dialSocket(ctx context.Context) (*websocket.Conn, error) {
	dialer, stopWatching := p.target.dialer, func() bool { return true }
	dialer.NetDialContext = func(dialCtx context.Context, network, address string) (net.Conn, error) {
		connection, err := p.target.dialer.NetDialContext(dialCtx, network, address)
		if err == nil {
			stopWatching = context.AfterFunc(ctx, func() { _ = connection.Close() })
		}
		return connection, err
	}
	connection, _, err := dialer.DialContext(ctx, p.target.url, p.target.header) //nolint:bodyclose // The dialer has closed the body.
	stopWatching()
	return connection, err
}

func (s *pooledSocket) sendPings() {
	for timing.Sleep(s.ctx, pingInterval) {
		_ = s.connection.WriteControl(websocket.PingMessage, nil, time.Now().Add(socketReadTimeout)) // readMessages detects a failure.
	}
}

func (p *socketPool) releaseSocket(socket *pooledSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) >= maxIdleConnections {
		socket.close(nil)
		return
	}
	socket.idleTimer = time.AfterFunc(idleSocketTimeout, func() { socket.close(nil) })
	p.idle = append(p.idle, socket)
}

// popSocket returns nil if no connection is idle.
func (p *socketPool) popSocket() (socket *pooledSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		socket, p.idle = p.idle[last], p.idle[:last]
	}
	return socket
}

func (p *socketPool) closeIdleConnections() {
	for socket := p.popSocket(); socket != nil; socket = p.popSocket() {
		socket.close(nil)
	}
}
