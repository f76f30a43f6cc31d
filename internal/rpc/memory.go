package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// fetchSizeEstimate is reserved for a block until its size is known. Most are smaller.
	fetchSizeEstimate = 1 << 20
	// expansionFactor covers the decoded form of a block or request, and the buffers of its JSON.
	expansionFactor = 8
	// smallRequestSize is about what a connection costs anyway, so such a body needs no reservation.
	smallRequestSize = 16 << 10
	// A client must read writeChunkSize bytes in each writeChunkTimeout, which is
	// 0.4 Mbit/s, so that one that has stopped reading does not keep its memory.
	writeChunkSize    = 1 << 20
	writeChunkTimeout = 20 * time.Second
)

type accountKey struct{}

// limitMemory gives each request an account in one memoryBudget, until its response is written.
func limitMemory(next http.Handler) http.Handler {
	budget := new(memoryBudget)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		account := &memoryAccount{budget: budget}
		defer account.releaseAll()
		next.ServeHTTP(progressWriter{writer}, request.WithContext(context.WithValue(request.Context(), accountKey{}, account)))
	})
}

// createReservation returns an empty reservation for the request of ctx.
func createReservation(ctx context.Context) *reservation {
	return &reservation{account: ctx.Value(accountKey{}).(*memoryAccount)}
}

// readRequestBody reads body, which has at most maxRequestSize bytes, within the budget.
func readRequestBody(ctx context.Context, body io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, smallRequestSize))
	if err != nil || len(data) < smallRequestSize {
		return data, err
	}
	reserved := createReservation(ctx)
	if err := reserved.setSize(ctx, maxRequestSize); err != nil {
		return nil, err
	}
	if data, err = io.ReadAll(io.MultiReader(bytes.NewReader(data), body)); err != nil {
		return nil, err
	}
	return data, reserved.setSize(ctx, expansionFactor*len(data))
}

// fetchAndEncode returns the JSON of format applied to the result of fetch, or nil
// if that is nil. Each step stays within the budget, and the JSON remains reserved.
func fetchAndEncode[T any](ctx context.Context, fetch func() (*content.Piece, error), format func(ledger.Block) (T, error)) (encoded json.RawMessage, err error) {
	reserved := createReservation(ctx)
	defer func() { _ = reserved.setSize(ctx, min(reserved.size, len(encoded))) }() // Shrinking cannot fail.
	if err := reserved.setSize(ctx, fetchSizeEstimate); err != nil {
		return nil, err
	}
	piece, err := fetch()
	if piece == nil {
		return nil, err
	}
	if err := reserved.setSize(ctx, expansionFactor*piece.Size()); err != nil {
		return nil, err
	}
	result, err := format(piece.Block)
	if err != nil {
		return nil, err
	}
	if encoded, err = json.Marshal(result); err != nil {
		return nil, err
	}
	return encoded, reserved.setSize(ctx, len(encoded))
}

// findAndEncode is fetchAndEncode for the selected block.
func findAndEncode[T any](ctx context.Context, b *backend, kind content.Kind, selected selector, format func(ledger.Block) (T, error)) (json.RawMessage, error) {
	return fetchAndEncode(ctx, func() (*content.Piece, error) { return b.findPiece(ctx, kind, selected) }, format)
}

// progressWriter fails a write to a client that has stopped reading.
type progressWriter struct{ http.ResponseWriter }

func (w progressWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, writeChunkSize) {
		// Only writers in memory lack deadlines.
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeChunkTimeout))
		count, err := w.ResponseWriter.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
