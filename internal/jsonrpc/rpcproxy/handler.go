package rpcproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
)

// JSON-RPC error codes of EIP-1474.
const (
	codeServerError    = -32000
	codeLimitExceeded  = -32005
	codeMethodNotFound = -32601
	codeInvalidParams  = -32602
	codeInternalError  = -32603
)

// callError is the error object of a reply. An error without a code gets codeInternalError.
type callError struct {
	Code    int             `json:"code"`
	Message string          `json:"message"`
	Data    json.RawMessage `json:"data,omitempty"`
}

func (e *callError) Error() string  { return e.Message }
func (e *callError) ErrorCode() int { return e.Code }

// ErrorData returns an untyped nil without data, which go-ethereum's server then omits.
func (e *callError) ErrorData() any {
	if e.Data == nil {
		return nil
	}
	return e.Data
}

// source is where a reply came from. Only sourceMesh is verified.
type source string

const (
	sourceMesh     source = "mesh"
	sourceUpstream source = "upstream"
	sourceMixed    source = "mixed"

	// sourceHeader names the source of an HTTP response.
	sourceHeader = "Nuvola-Source"
	// sourceParameter in the URL's query adds the member "source" to each message.
	// It is optional because strict clients reject unknown members.
	sourceParameter = "source"
)

// requestState belongs to one HTTP request or WebSocket message, which may have many calls.
type requestState struct {
	hasSourceMember bool

	mutex  sync.Mutex
	header http.Header
}

type stateKey struct{}

func (s *requestState) recordSource(from source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := source(s.header.Get(sourceHeader)); previous != "" && previous != from {
		from = sourceMixed
	}
	s.header.Set(sourceHeader, string(from))
}

// formatSourceMember returns the optional last member of a message, with its comma.
func (s *requestState) formatSourceMember(from source) string {
	if !s.hasSourceMember {
		return ""
	}
	return fmt.Sprintf(`,"source":%q`, from)
}

// WrapRequests adds the source header to next.
func (p *Proxy) WrapRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Expose-Headers", sourceHeader)
		state := &requestState{hasSourceMember: request.URL.Query().Has(sourceParameter), header: writer.Header()}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), stateKey{}, state)))
	})
}

// message is a JSON-RPC call. It is encoded again for the upstream, which
// therefore receives exactly the method that was checked.
type message struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params"`
}

// parseMessage accepts a valid call, alone or as a batch of one.
func parseMessage(body []byte) (parsed message, isBatch, ok bool) {
	if isBatch = bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")); isBatch {
		var elements []json.RawMessage
		if json.Unmarshal(body, &elements) != nil || len(elements) != 1 {
			return parsed, isBatch, false
		}
		body = elements[0]
	}
	ok = json.Unmarshal(body, &parsed) == nil && parsed.Version == "2.0" && parsed.Method != "" && bytes.IndexAny(parsed.ID, "[{") != 0
	return parsed, isBatch, ok
}

// WrapCalls routes each call to mesh or the upstream. Invalid requests get the errors of mesh.
func (p *Proxy) WrapCalls(mesh http.Handler) rpc.CallHandler {
	return callHandler{func(writer http.ResponseWriter, request *http.Request) {
		parsed, isBatch, ok := parseMessage(rpc.GetBody(request))
		if !ok || request.Method != http.MethodPost || !strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), "application/json") {
			mesh.ServeHTTP(writer, request)
			return
		}
		state := request.Context().Value(stateKey{}).(*requestState)
		answer := (&call{Proxy: p, mesh: mesh, state: state, method: parsed.Method}).routeCall(request.Context(), parsed.Params)
		writer.Header().Set("Content-Type", "application/json")
		if parsed.ID == nil { // A notification has no reply.
			return
		}
		state.recordSource(answer.source)
		parts := append(answer.formatMembers(parsed.ID), []byte(state.formatSourceMember(answer.source)+"}"))
		if isBatch {
			parts = slices.Concat(net.Buffers{[]byte("[")}, parts, net.Buffers{[]byte("]")})
		}
		parts = append(parts, []byte("\n"))
		_, _ = parts.WriteTo(writer) // An error means that the client disconnected.
	}}
}

type callHandler struct{ http.HandlerFunc }

// HasEffect implements rpc.CallHandler.
func (callHandler) HasEffect(call json.RawMessage) bool {
	parsed, _, ok := parseMessage(call)
	return ok && !isReadOnly(parsed.Method)
}

// reply has either a result or an error.
type reply struct {
	result json.RawMessage
	err    error
	source source
}

// isEmpty reports whether the result is one of geth's forms for absent data.
func (r reply) isEmpty() bool {
	return r.err == nil && (string(r.result) == "null" || string(r.result) == "[]" || string(r.result) == `"0x"`)
}

// formatMembers returns the reply's JSON without the closing brace, and without copying the result.
func (r reply) formatMembers(id json.RawMessage) net.Buffers {
	name, value := "result", []byte(r.result)
	if r.err != nil {
		coded, ok := errors.AsType[*callError](r.err)
		if !ok {
			coded = &callError{Code: codeInternalError, Message: r.err.Error()}
			if withCode, ok := errors.AsType[gethrpc.Error](r.err); ok {
				coded.Code = withCode.ErrorCode()
			}
		}
		name = "error"
		value, _ = json.Marshal(coded) // Data is valid JSON.
	}
	return net.Buffers{fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,%q:`, id, name), value}
}
