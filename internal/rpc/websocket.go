package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/ethjson"
)

const (
	// maxSubscriptionCount bounds the polls of the mesh that one connection causes.
	maxSubscriptionCount = 8
	// maxConcurrentMessages lets calls pass a slow one.
	maxConcurrentMessages = 64
	// sharedSlotCount bounds the running messages of all connections, beyond one for each.
	sharedSlotCount = 1024
)

// headSource is a Fetcher that supports eth_subscribe.
type headSource interface {
	SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error]
}

// socketSession is one WebSocket connection.
type socketSession struct {
	// heads is nil if the next handler serves subscriptions.
	heads      headSource
	writeMutex sync.Mutex
	connection *websocket.Conn

	mutex      sync.Mutex
	cancellers map[string]context.CancelFunc
}

// socketMessage is in the context of a message's calls. That context ends with the connection.
type socketMessage struct {
	*socketSession
	// replied is closed once the reply has been sent.
	replied chan struct{}
}

type socketMessageKey struct{}

// acceptWebSockets passes each message that heads does not serve to next, as a POST request.
// Messages and HTTP requests share one endpointMemory.
func acceptWebSockets(heads headSource, next http.Handler) http.Handler {
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }} // restrictOrigins has checked it.
	memory, sharedSlots := new(endpointMemory), make(chan struct{}, sharedSlotCount)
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
		session := &socketSession{heads: heads, connection: connection, cancellers: map[string]context.CancelFunc{}}
		session.serveMessages(post, memory, sharedSlots, next)
	})
}

// serveMessages returns after a read error. A message is read only once it has a slot
// and memory, so TCP flow control stops a client that sends faster than it is served.
func (s *socketSession) serveMessages(post *http.Request, memory *endpointMemory, sharedSlots chan struct{}, next http.Handler) {
	ctx, cancel := context.WithCancel(post.Context())
	defer cancel()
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
		message, err := memory.readRequest(messageCtx, frames)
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

func (s *socketSession) serveMessage(post *http.Request, message []byte, next http.Handler) {
	replied := make(chan struct{})
	defer close(replied)
	ctx := context.WithValue(post.Context(), socketMessageKey{}, socketMessage{s, replied})
	if s.heads != nil && s.handleSubscriptionCall(ctx, message) {
		return
	}
	writer := &messageWriter{session: s}
	defer writer.finishMessage()
	next.ServeHTTP(progressWriter{writer}, replaceBody(post.WithContext(ctx), message))
}

func (s *socketSession) writeMessage(data []byte) {
	writer := &messageWriter{session: s}
	defer writer.finishMessage()
	_, _ = progressWriter{writer}.Write(data) // finishMessage handles an error.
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
		w.err = w.session.connection.SetWriteDeadline(time.Now().Add(writeChunkTimeout))
	}
	if w.err == nil {
		count, w.err = w.frames.Write(data)
	}
	return count, w.err
}

// finishMessage closes the connection after a failure, which ends its read loop.
func (w *messageWriter) finishMessage() {
	if w.isLocked {
		defer w.session.writeMutex.Unlock()
	}
	if w.err != nil || w.isLocked && w.frames.Close() != nil {
		_ = w.session.connection.Close()
	}
}

// handleSubscriptionCall reports whether message was eth_subscribe or eth_unsubscribe.
func (s *socketSession) handleSubscriptionCall(ctx context.Context, message []byte) bool {
	var call struct {
		ID     json.RawMessage
		Method string
		Params [1]any
	}
	if json.Unmarshal(message, &call) != nil || call.Method != "eth_subscribe" && call.Method != "eth_unsubscribe" {
		return false
	}
	writeReply := func(field string, value any) {
		encoded, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": call.ID, field: value}) // All values are valid JSON.
		s.writeMessage(encoded)
	}
	switch argument, _ := call.Params[0].(string); {
	case call.Method == "eth_unsubscribe":
		writeReply("result", StopSubscription(ctx, argument))
	case argument != "newHeads":
		writeReply("error", map[string]any{"code": codeInvalidParams, "message": "the only subscription type is newHeads"})
	default:
		start := func(ctx context.Context) (iter.Seq2[json.RawMessage, error], error) { return s.encodeHeads(ctx), nil }
		if id, err := StartSubscription(ctx, maxSubscriptionCount, "", start); err != nil {
			writeReply("error", map[string]any{"code": codeLimitExceeded, "message": err.Error()})
		} else {
			writeReply("result", id)
		}
	}
	return true
}

// encodeHeads skips failed polls, for which the protocol has no notification.
func (s *socketSession) encodeHeads(ctx context.Context) iter.Seq2[json.RawMessage, error] {
	return func(yield func(json.RawMessage, error) bool) {
		for head, err := range s.heads.SubscribeHeads(ctx) {
			if err != nil {
				continue
			}
			if header, err := ethjson.FormatHeader(head.Block); err == nil {
				if encoded, err := json.Marshal(header); err == nil && !yield(encoded, nil) {
					return
				}
			}
		}
	}
}
