package browser

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
)

// payloadQuery is what the connections of a page know about a query for a body, receipts or a block.
// It travels in the context, because the pool between them is that of native clients.
type payloadQuery struct {
	kind content.Kind
	// onEstimate gets the time that a response still needs at its mean rate.
	onEstimate func(remaining time.Duration)
	// hasReferral makes later requests hedges, which their gateways relay.
	hasReferral atomic.Bool
}

type payloadQueryKey struct{}

// withPayloadQuery returns the context of a query for a piece of kind.
func withPayloadQuery(ctx context.Context, kind content.Kind, onEstimate func(time.Duration)) context.Context {
	if !slices.Contains([]content.Kind{content.KindBody, content.KindReceipts, content.KindBlock}, kind) {
		return ctx
	}
	return context.WithValue(ctx, payloadQueryKey{}, &payloadQuery{kind: kind, onEstimate: onEstimate})
}

// getPayloadQuery returns nil for any other query.
func getPayloadQuery(ctx context.Context) *payloadQuery {
	query, _ := ctx.Value(payloadQueryKey{}).(*payloadQuery)
	return query
}

// observeProgress returns request with a callback that also calls onEstimate. q may be nil.
func (q *payloadQuery) observeProgress(request gatewayclient.Request) gatewayclient.Request {
	onProgress := request.OnProgress
	if q == nil || onProgress == nil {
		return request
	}
	var firstByteTime time.Time
	var receivedSize int64
	request.OnProgress = func(data []byte, size int64) {
		onProgress(data, size)
		if receivedSize == 0 {
			firstByteTime = time.Now()
		}
		// The SDK estimates once a segment has verified.
		if receivedSize += int64(len(data)); receivedSize > gatewayclient.MaxControlSize {
			q.onEstimate(time.Since(firstByteTime) * time.Duration(size-receivedSize) / time.Duration(receivedSize))
		}
	}
	return request
}

// entryConnection is the connection to an entry node, which never refers.
type entryConnection struct{ gatewayclient.Connection }

func (c entryConnection) SendRequest(
	ctx context.Context, request gatewayclient.Request,
) (gatewayclient.Response, error) {
	return sendObserved(ctx, c, request, c.Connection.SendRequest)
}
