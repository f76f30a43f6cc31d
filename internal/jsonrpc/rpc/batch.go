package rpc

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// maxBatchSize and maxRequestSize are geth's defaults.
	maxBatchSize   = 1000
	maxRequestSize = 5 << 20
	// maxResponseSize bounds the memory of one batch or log query.
	maxResponseSize = 100_000_000
	// maxConcurrentFetches hides round trips within one batch or log query,
	// without letting it occupy the whole downlink.
	maxConcurrentFetches = 16
)

var errBatchTooLarge = codedError{codeLimitExceeded, "response too large: send this call in another batch"}

// batchHandler runs the calls of a batch concurrently. go-ethereum's server
// runs them in sequence, which would add up the mesh's round trips. Each call
// goes to the server as a batch of one, so validation stays with the server.
// If the server is a CallHandler, a call with an effect runs after all earlier
// calls and before all later ones.
type batchHandler struct{ server http.Handler }

func (h batchHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body := GetBody(request)
	var calls []json.RawMessage
	if json.Unmarshal(body, &calls) != nil || len(calls) < 2 || len(calls) > maxBatchSize {
		h.server.ServeHTTP(writer, request)
		return
	}
	writeBatchResponse(writer, h.executeCalls(request, calls))
}

func (h batchHandler) executeCalls(request *http.Request, calls []json.RawMessage) []*responseBuffer {
	responses := make([]*responseBuffer, len(calls))
	var responseSize atomic.Int64
	var isBusy atomic.Bool
	var group errgroup.Group
	group.SetLimit(maxConcurrentFetches)
	callHandler, hasEffects := h.server.(CallHandler)
	followsEffect := false
	for i, call := range calls {
		responses[i] = &responseBuffer{header: http.Header{}, statusCode: http.StatusOK}
		hasEffect := hasEffects && callHandler.HasEffect(call)
		if hasEffect || followsEffect {
			_ = group.Wait() // The functions return no errors.
		}
		followsEffect = hasEffect
		group.Go(func() error {
			if responseSize.Load() > maxResponseSize {
				writeLimitError(responses[i], call, errBatchTooLarge.message)
				return nil
			}
			// Larger replies have their own reservations, but small ones add up too.
			reserved := createReservation(request.Context())
			if isBusy.Load() || reserved.setSize(request.Context(), smallMessageSize) != nil {
				isBusy.Store(true)
				writeLimitError(responses[i], call, errBusy.message)
				return nil //nolint:nilerr // The reply has the error.
			}
			h.server.ServeHTTP(responses[i], replaceBody(request, fmt.Appendf(nil, "[%s]", call)))
			responseSize.Add(int64(responses[i].Len()))
			return reserved.setSize(request.Context(), min(smallMessageSize, expansionFactor*responses[i].Len())) // Shrinking cannot fail.
		})
	}
	_ = group.Wait() // The functions return no errors.
	return responses
}

func writeLimitError(output io.Writer, call json.RawMessage, message string) {
	var fields struct{ ID json.RawMessage }
	if json.Unmarshal(call, &fields) == nil && fields.ID != nil {
		fmt.Fprintf(output, `[{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":%q}}]`, fields.ID, codeLimitExceeded, message)
	}
}

func writeBatchResponse(writer http.ResponseWriter, responses []*responseBuffer) {
	arrays := make([][]byte, len(responses))
	for i, response := range responses {
		arrays[i] = bytes.TrimSpace(response.Bytes())
		if response.statusCode != http.StatusOK {
			http.Error(writer, string(arrays[i]), response.statusCode)
			return
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	// A notification has no response.
	if slices.ContainsFunc(arrays, func(array []byte) bool { return len(array) > 0 }) {
		parts := joinArrays(arrays)
		_, _ = parts.WriteTo(writer) // An error means that the client disconnected.
	}
}

// joinArrays returns the parts of one JSON array with the elements of arrays,
// without copying them. Each of arrays is compact JSON, or has no bytes.
func joinArrays(arrays [][]byte) net.Buffers {
	parts := net.Buffers{[]byte("[")}
	for _, array := range arrays {
		if len(array) <= len("[]") {
			continue
		}
		if len(parts) > 1 {
			parts = append(parts, []byte(","))
		}
		parts = append(parts, array[1:len(array)-1])
	}
	return append(parts, []byte("]"))
}

// responseBuffer is an http.ResponseWriter in memory.
type responseBuffer struct {
	bytes.Buffer
	header     http.Header
	statusCode int
}

func (b *responseBuffer) Header() http.Header        { return b.header }
func (b *responseBuffer) WriteHeader(statusCode int) { b.statusCode = statusCode }
