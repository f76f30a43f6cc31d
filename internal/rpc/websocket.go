package rpc

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"sync"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/ethjson"
)

// maxSubscriptionCount bounds the polls of the mesh that one connection causes.
const maxSubscriptionCount = 8

// headSource is a Fetcher that supports eth_subscribe.
type headSource interface {
	SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error]
}

// socketSession is one WebSocket connection. Its calls run in sequence.
type socketSession struct {
	heads      headSource
	cancellers map[string]context.CancelFunc
	writeMutex sync.Mutex
	connection *websocket.Conn
}

// acceptWebSockets passes each message that is not about a subscription to next, as a POST request.
func acceptWebSockets(fetcher Fetcher, next http.Handler) http.Handler {
	heads, hasHeads := fetcher.(headSource)
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }} // restrictOrigins has checked it.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !hasHeads || !websocket.IsWebSocketUpgrade(request) {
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
		for {
			_, message, err := connection.ReadMessage()
			if err != nil {
				return
			}
			if !session.handleSubscriptionCall(request.Context(), message) {
				response := &responseBuffer{header: http.Header{}}
				if next.ServeHTTP(response, replaceBody(post, message)); response.Len() > 0 {
					session.writeJSON(json.RawMessage(response.Bytes()))
				}
			}
		}
	})
}

// writeJSON closes the connection on failure, which ends its read loop.
func (s *socketSession) writeJSON(value any) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.connection.SetWriteDeadline(time.Now().Add(writeChunkTimeout)) != nil || s.connection.WriteJSON(value) != nil {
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
		s.writeJSON(map[string]any{"jsonrpc": "2.0", "id": call.ID, field: value})
	}
	switch argument, _ := call.Params[0].(string); {
	case call.Method == "eth_unsubscribe":
		cancel, found := s.cancellers[argument]
		if delete(s.cancellers, argument); found {
			cancel()
		}
		writeReply("result", found)
	case argument != "newHeads":
		writeReply("error", map[string]any{"code": codeInvalidParams, "message": "the only subscription type is newHeads"})
	case len(s.cancellers) == maxSubscriptionCount:
		writeReply("error", map[string]any{"code": codeLimitExceeded, "message": "the connection has too many subscriptions"})
	default:
		id := string(gethrpc.NewID())
		ctx, s.cancellers[id] = context.WithCancel(ctx)
		writeReply("result", id)
		go s.sendHeads(ctx, id)
	}
	return true
}

// sendHeads skips failed polls, for which the protocol has no notification.
func (s *socketSession) sendHeads(ctx context.Context, id string) {
	for head, err := range s.heads.SubscribeHeads(ctx) {
		if err != nil {
			continue
		}
		if header, err := ethjson.FormatHeader(head.Block); err == nil {
			s.writeJSON(map[string]any{"jsonrpc": "2.0", "method": "eth_subscription", "params": map[string]any{"subscription": id, "result": header}})
		}
	}
}
