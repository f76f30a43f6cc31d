package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"net/http"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// maxSubscriptionCount bounds the polls of the mesh that one connection causes.
const maxSubscriptionCount = 8

// headSource is a Fetcher that supports eth_subscribe.
type headSource interface {
	SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error]
}

// eventHandler answers eth_subscribe and eth_unsubscribe over WebSocket from the mesh, alone or in a batch of one.
type eventHandler struct {
	heads   headSource
	backend *backend
	next    http.Handler
}

type subscriptionCall struct {
	ID     json.RawMessage
	Method string
	Params [2]json.RawMessage
}

func (h eventHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, isBatch := bytes.CutPrefix(bytes.TrimSpace(GetBody(request)), []byte("["))
	body, hasBatchEnd := bytes.CutSuffix(body, []byte("]"))
	var call subscriptionCall
	if request.Context().Value(socketMessageKey{}) == nil || isBatch != hasBatchEnd || json.Unmarshal(body, &call) != nil ||
		call.Method != "eth_subscribe" && call.Method != "eth_unsubscribe" {
		h.next.ServeHTTP(writer, request)
		return
	}
	members := map[string]any{"jsonrpc": "2.0", "id": call.ID}
	if result, err := h.executeCall(request.Context(), call); err != nil {
		members["error"] = map[string]any{"code": err.ErrorCode(), "message": err.Error()}
	} else {
		members["result"] = result
	}
	var reply any = members
	if isBatch {
		reply = []any{members}
	}
	encoded, _ := json.Marshal(reply) // All values are valid JSON.
	_, _ = writer.Write(encoded)      // An error means that the client disconnected.
}

func (h eventHandler) executeCall(ctx context.Context, call subscriptionCall) (any, gethrpc.Error) {
	var argument string
	_ = json.Unmarshal(call.Params[0], &argument) // The empty string is neither an ID nor a subscription type.
	encodeEvents := h.encodeHeads
	switch {
	case call.Method == "eth_unsubscribe":
		return StopSubscription(ctx, argument), nil
	case argument != "newHeads":
		return nil, codedError{codeInvalidParams, "the only subscription type is newHeads, unless eth_subscribe is forwarded to --upstream; for logs, poll eth_getLogs"}
	}
	id, err := StartSubscription(ctx, maxSubscriptionCount, "", func(ctx context.Context) (iter.Seq2[json.RawMessage, error], error) { return encodeEvents(ctx), nil })
	if err != nil {
		return nil, codedError{codeLimitExceeded, err.Error()}
	}
	return id, nil
}

// encodeHeads skips failed polls, for which the protocol has no notification.
func (h eventHandler) encodeHeads(ctx context.Context) iter.Seq2[json.RawMessage, error] {
	return func(yield func(json.RawMessage, error) bool) {
		for head, err := range h.heads.SubscribeHeads(ctx) {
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
