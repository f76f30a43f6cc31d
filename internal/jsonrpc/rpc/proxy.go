package rpc

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Proxy answers some calls from another source than the mesh.
type Proxy interface {
	// WrapRequests receives each HTTP request and WebSocket message.
	WrapRequests(next http.Handler) http.Handler
	// WrapCalls receives each call, alone or as a batch of one, and each invalid request.
	WrapCalls(mesh http.Handler) CallHandler
	// GetCurrentFork returns the fork that the other source reports as active, or nil.
	GetCurrentFork() *ethjson.Fork
	// RecordFinalBlock receives final blocks that the mesh has served.
	RecordFinalBlock(number uint64, hash ledger.Hash)
}

// CallHandler serves single calls, some of which have effects.
type CallHandler interface {
	http.Handler
	// HasEffect reports whether call can change the result of another call.
	HasEffect(call json.RawMessage) bool
}

// ExecuteRequest returns the reply of handler to the JSON-RPC request in body.
func ExecuteRequest(ctx context.Context, handler http.Handler, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response := &responseBuffer{header: http.Header{}, statusCode: http.StatusOK}
	handler.ServeHTTP(response, replaceBody(request, body))
	if response.statusCode != http.StatusOK {
		return nil, codedError{codeInternalError, response.String()}
	}
	return response.Bytes(), nil
}
