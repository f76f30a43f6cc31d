package testgeth

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
)

// Object is a decoded JSON object.
type Object = map[string]any

// Dialect describes how the replies of another server differ from geth's. All
// fields are optional.
type Dialect struct {
	// A batch of more than MaxBatchSize calls gets one error with BatchErrorCode.
	MaxBatchSize, BatchErrorCode int
	// RefuseCall returns the error code for a call of method, or 0 to answer it.
	RefuseCall func(method string) int
	// RewriteObject may modify each object in a result, at any depth.
	RewriteObject func(Object)
	// RewriteRawReceipt replaces each element of a result of debug_getRawReceipts.
	RewriteRawReceipt func(encoded string) string
}

type proxyCall struct {
	ID     any
	Method string
	Params []any
}

type proxy struct {
	Dialect
	client *rpc.Client
}

// StartProxy returns the URL of a mock that serves the node's chain in dialect.
func (n *Node) StartProxy(t testing.TB, dialect Dialect) string {
	client, err := rpc.Dial(n.URL)
	requireNoError(t, err)
	t.Cleanup(client.Close)
	server := httptest.NewServer(proxy{dialect, client})
	t.Cleanup(server.Close)
	return server.URL
}

func (p proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // A truncated body fails to decode.
	calls := make([]proxyCall, 1)
	isBatch := bytes.HasPrefix(body, []byte("["))
	switch {
	case !isBatch && json.Unmarshal(body, &calls[0]) == nil:
		httpio.WriteJSON(writer, http.StatusOK, p.answerCall(calls[0]))
	case json.Unmarshal(body, &calls) != nil:
		writer.WriteHeader(http.StatusBadRequest)
	case p.MaxBatchSize > 0 && len(calls) > p.MaxBatchSize:
		httpio.WriteJSON(writer, http.StatusOK, buildErrorReply(nil, p.BatchErrorCode, "batch refused"))
	default:
		replies := make([]Object, len(calls))
		for i, call := range calls {
			replies[i] = p.answerCall(call)
		}
		httpio.WriteJSON(writer, http.StatusOK, replies)
	}
}

func buildErrorReply(id any, code int, message string) Object {
	return Object{"jsonrpc": "2.0", "id": id, "error": Object{"code": code, "message": message}}
}

func (p proxy) answerCall(call proxyCall) Object {
	if p.RefuseCall != nil {
		if code := p.RefuseCall(call.Method); code != 0 {
			return buildErrorReply(call.ID, code, "call refused")
		}
	}
	var result any
	if err := p.client.Call(&result, call.Method, call.Params...); err != nil {
		if reply, isReply := errors.AsType[rpc.Error](err); isReply {
			return buildErrorReply(call.ID, reply.ErrorCode(), reply.Error())
		}
		panic(http.ErrAbortHandler)
	}
	if receipts, _ := result.([]any); call.Method == "debug_getRawReceipts" && p.RewriteRawReceipt != nil {
		for i, receipt := range receipts {
			receipts[i] = p.RewriteRawReceipt(receipt.(string))
		}
	}
	if p.RewriteObject != nil {
		p.rewriteObjects(result)
	}
	return Object{"jsonrpc": "2.0", "id": call.ID, "result": result}
}

func (p proxy) rewriteObjects(value any) {
	switch container := value.(type) {
	case []any:
		for _, element := range container {
			p.rewriteObjects(element)
		}
	case Object:
		for _, field := range container {
			p.rewriteObjects(field)
		}
		p.RewriteObject(container)
	}
}
