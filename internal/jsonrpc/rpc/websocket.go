package rpc

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

const (
	// pingInterval keeps an idle connection open behind a proxy with the usual timeout of 60 s. It is geth's value.
	pingInterval = 30 * time.Second
	// maxConcurrentMessages lets calls pass a slow one.
	maxConcurrentMessages = 64
	// sharedSlotCount bounds the running messages of all connections, beyond one for each.
	sharedSlotCount = 1024
)

// socketSession is one WebSocket connection.
type socketSession struct {
	writeMutex sync.Mutex
	connection *websocket.Conn

	mutex      sync.Mutex
	cancellers map[string]context.CancelFunc
	// Each subscription holds a slot of one of these channels.
	ownSubscription, sharedSubscriptions chan struct{}
}

// socketMessage is in the context of a message's calls. That context ends with the connection.
type socketMessage struct {
	*socketSession
	// replied is closed once the reply has been sent.
	replied chan struct{}
}

type socketMessageKey struct{}

// acceptWebSockets passes each message to next, as a POST request.
// Messages and HTTP requests share one endpointMemory.
func acceptWebSockets(next http.Handler) http.Handler {
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }} // restrictOrigins has checked it.
	memory, sharedSlots := new(endpointMemory), make(chan struct{}, sharedSlotCount)
	sharedSubscriptions := make(chan struct{}, sharedSubscriptionCount)
	httpHandler := memory.limitRequests(next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !websocket.IsWebSocketUpgrade(request) {
			httpHandler.ServeHTTP(writer, request)
			return
		}
		connection, err := upgrader.Upgrade(writer, request, nil)
		if err != nil {
			return // Upgrade has sent the error.
		}
		defer connection.Close()
		connection.SetReadLimit(maxRequestSize)
		post := request.Clone(request.Context())
		post.Method, post.Header = http.MethodPost, http.Header{"Content-Type": {"application/json"}}
		session := &socketSession{
			connection: connection, cancellers: map[string]context.CancelFunc{},
			ownSubscription: make(chan struct{}, 1), sharedSubscriptions: sharedSubscriptions,
		}
		session.serveMessages(post, memory, sharedSlots, next)
	})
}

// serveMessages returns after a read error. A message is read only once it has a slot
// and memory, so TCP flow control stops a client that sends faster than it is served.
func (s *socketSession) serveMessages(post *http.Request, memory *endpointMemory, sharedSlots chan struct{}, next http.Handler) {
	ctx, cancel := context.WithCancel(post.Context())
	defer cancel()
	go s.sendPings(ctx)
	ownSlot, running := make(chan struct{}, 1), make(chan struct{}, maxConcurrentMessages)
	for {
		_ = s.connection.SetReadDeadline(time.Time{}) // The read reports a closed connection.
		_, frames, err := s.connection.NextReader()
		if err != nil {
			return
		}
		running <- struct{}{}
		slots := ownSlot
		select {
		case ownSlot <- struct{}{}:
		case sharedSlots <- struct{}{}:
			slots = sharedSlots
		}
		_ = s.connection.SetReadDeadline(time.Now().Add(requestReadTimeout))
		messageCtx, releaseAll := memory.budget.openAccount(ctx)
		releaseMessage := func() {
			releaseAll()
			<-slots
			<-running
		}
		message, err := memory.readRequest(messageCtx, frames, s.connection.UnderlyingConn().SetReadDeadline)
		if err != nil {
			releaseMessage()
			return
		}
		go func() {
			defer releaseMessage()
			s.serveMessage(post.WithContext(messageCtx), message, next)
		}()
	}
}

func (s *socketSession) sendPings(ctx context.Context) {
	for timing.Sleep(ctx, pingInterval) {
		// A ping holds no memory, so it may wait until the client reads. The read loop reports a broken connection.
		_ = s.connection.WriteControl(websocket.PingMessage, nil, time.Time{})
	}
}

func (s *socketSession) serveMessage(post *http.Request, message []byte, next http.Handler) {
	replied := make(chan struct{})
	defer close(replied)
	ctx := context.WithValue(post.Context(), socketMessageKey{}, socketMessage{s, replied})
	writer := &messageWriter{session: s}
	defer writer.finishMessage()
	next.ServeHTTP(progressWriter{writer}, replaceBody(post.WithContext(ctx), message))
}

// writeMessage does not join parts, so a message that waits for its turn needs no copy.
func (s *socketSession) writeMessage(parts ...[]byte) {
	writer := &messageWriter{session: s}
	defer writer.finishMessage()
	for _, part := range parts {
		_, _ = progressWriter{writer}.Write(part) // finishMessage handles an error.
	}
}

// messageWriter is an http.ResponseWriter that sends one WebSocket message. It does
// not buffer, so a reply stays within the memory budget until the client has read it.
type messageWriter struct {
	session *socketSession
	// isLocked is true from the first write until finishMessage.
	isLocked bool
	frames   io.WriteCloser
	err      error
}

func (w *messageWriter) Header() http.Header { return http.Header{} }

func (w *messageWriter) WriteHeader(statusCode int) {
	if statusCode != http.StatusOK {
		w.err = fmt.Errorf("HTTP status %d has no WebSocket form", statusCode)
	}
}

func (w *messageWriter) Write(data []byte) (count int, err error) {
	if w.err == nil && !w.isLocked {
		w.session.writeMutex.Lock()
		w.isLocked = true
		w.frames, w.err = w.session.connection.NextWriter(websocket.TextMessage)
	}
	if w.err == nil {
		defer w.startWriteTimer().Stop()
		count, w.err = w.frames.Write(data)
	}
	return count, w.err
}

// startWriteTimer closes the connection after writeChunkTimeout. A write deadline would not cover the wait behind a ping.
func (w *messageWriter) startWriteTimer() *time.Timer {
	return time.AfterFunc(writeChunkTimeout, func() { _ = w.session.connection.Close() })
}

// finishMessage closes the connection after a failure, which ends its read loop.
func (w *messageWriter) finishMessage() {
	if w.isLocked {
		defer w.session.writeMutex.Unlock()
		defer w.startWriteTimer().Stop()
	}
	if w.err != nil || w.isLocked && w.frames.Close() != nil {
		_ = w.session.connection.Close()
	}
}
