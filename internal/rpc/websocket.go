package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/ethjson"
)

const (
	// maxSubscriptionCount bounds the polls of the mesh that one connection causes.
	maxSubscriptionCount = 8
	// maxConcurrentMessages lets calls pass a slow one, and bounds the memory of one connection.
	maxConcurrentMessages = 64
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
func acceptWebSockets(heads headSource, next http.Handler) http.Handler {
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }} // restrictOrigins has checked it.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !websocket.IsWebSocketUpgrade(request) {
			next.ServeHTTP(writer, request)
			return
		}
		connection, err := upgrader.Upgrade(writer, request, nil)
		if err != nil {
			return // Upgrade has sent the error.
		}
		defer connection.Close()
		connection.SetReadLimit(maxRequestSize)
		session := &socketSession{heads: heads, connection: connection, cancellers: map[string]context.CancelFunc{}}
		post := request.Clone(request.Context())
		post.Method, post.Header = http.MethodPost, http.Header{"Content-Type": {"application/json"}}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		var group errgroup.Group
		group.SetLimit(maxConcurrentMessages)
		for {
			_, message, err := connection.ReadMessage()
			if err != nil {
				return
			}
			group.Go(func() error {
				session.serveMessage(post.WithContext(ctx), message, next)
				return nil
			})
		}
	})
}

func (s *socketSession) serveMessage(post *http.Request, message []byte, next http.Handler) {
	replied := make(chan struct{})
	defer close(replied)
	ctx := context.WithValue(post.Context(), socketMessageKey{}, socketMessage{s, replied})
	if s.heads != nil && s.handleSubscriptionCall(ctx, message) {
		return
	}
	response := &responseBuffer{header: http.Header{}, statusCode: http.StatusOK}
	if next.ServeHTTP(response, replaceBody(post.WithContext(ctx), message)); response.statusCode != http.StatusOK {
		_ = s.connection.Close()
	} else if response.Len() > 0 {
		s.writeMessage(bytes.TrimSpace(response.Bytes()))
	}
}

// writeMessage closes the connection on failure, which ends its read loop.
func (s *socketSession) writeMessage(data []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	timeout := writeChunkTimeout * time.Duration(1+len(data)/writeChunkSize)
	if s.connection.SetWriteDeadline(time.Now().Add(timeout)) != nil || s.connection.WriteMessage(websocket.TextMessage, data) != nil {
		_ = s.connection.Close()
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
