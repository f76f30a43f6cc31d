package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// fetchSizeEstimate is reserved for a block until its size is known. Most are smaller.
	fetchSizeEstimate = 1 << 20
	// expansionFactor covers the decoded form of a block or request, and the buffers of its JSON.
	expansionFactor = 8
	// A client must read writeChunkSize bytes in each writeChunkTimeout, which is
	// 0.4 Mbit/s, so that one that has stopped reading does not keep its memory.
	writeChunkSize    = 1 << 20
	writeChunkTimeout = 20 * time.Second
	// halfCloseTimeout is how long a request continues after its client has ended its side of the
	// connection. net/http takes that for a disconnect, but such a client may still read the reply.
	halfCloseTimeout = client.DefaultTimeout
)

type accountKey struct{}

// endpointMemory is what all connections of an endpoint share. The zero value is ready to use.
type endpointMemory struct {
	budget memoryBudget
	// inputBudget holds the requests that are still arriving. It is separate, so
	// that clients that stop sending cannot delay the requests that are complete.
	inputBudget memoryBudget
}

// openAccount returns a context whose reservations last until releaseAll is called.
func (b *memoryBudget) openAccount(ctx context.Context) (_ context.Context, releaseAll func()) {
	account := &memoryAccount{budget: b, fetchSlots: make(chan struct{}, maxConcurrentFetches)}
	return context.WithValue(ctx, accountKey{}, account), account.releaseAll
}

// limitRequests gives each HTTP request an account until its response is written, and reads its body into memory.
func (m *endpointMemory) limitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		defer cancel()
		defer context.AfterFunc(request.Context(), func() { time.AfterFunc(halfCloseTimeout, cancel) })()
		ctx, releaseAll := m.budget.openAccount(ctx)
		defer releaseAll()
		switch body, err := m.readRequest(ctx, request.Body, http.NewResponseController(writer).SetReadDeadline); {
		case err == nil:
			next.ServeHTTP(progressWriter{writer}, replaceBody(request.WithContext(ctx), body))
		case errors.Is(err, ErrTooLarge):
			http.Error(writer, err.Error(), http.StatusRequestEntityTooLarge)
		case errors.Is(err, errBusy) || errors.Is(err, os.ErrDeadlineExceeded):
			// The read timeout can expire while the request waits for memory.
			http.Error(writer, err.Error(), http.StatusTooManyRequests)
		default:
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	})
}

// createReservation returns an empty reservation for the request of ctx. Outside a request, it is always granted.
func createReservation(ctx context.Context) *reservation {
	account, ok := ctx.Value(accountKey{}).(*memoryAccount)
	if !ok {
		account = &memoryAccount{budget: new(memoryBudget)}
	}
	return &reservation{account: account}
}

// fetchAndEncode returns the JSON of format applied to the result of fetch, or nil
// if that is nil. Each step stays within the budget, and the JSON remains reserved.
func fetchAndEncode[T any](ctx context.Context, fetch func() (*content.Piece, error), format func(ledger.Block) (T, error)) (encoded json.RawMessage, err error) {
	reserved := createReservation(ctx)
	if slots := reserved.account.fetchSlots; slots != nil {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return nil, wrapFetchError(ctx.Err())
		}
	}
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
	encoded, err := fetchAndEncode(ctx, func() (*content.Piece, error) { return b.findPiece(ctx, kind, selected) }, format)
	return countReply(ctx, encoded, err)
}

// countReply adds a result of fetchAndEncode to the replies of the request, or refuses it.
func countReply(ctx context.Context, encoded json.RawMessage, err error) (json.RawMessage, error) {
	// A request's only result passes at any size, because a block cannot be requested in parts.
	replySize, size := &createReservation(ctx).account.replySize, int64(len(encoded))
	if replySize.Add(size) > max(maxResponseSize, size) && size > smallMessageSize {
		replySize.Add(-size)
		return nil, errBatchTooLarge
	}
	return encoded, err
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
