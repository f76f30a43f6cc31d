package gatewayclient_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// pacedConnection sends body at 100 kB/s.
type pacedConnection struct {
	body         []byte
	requestCount atomic.Int64
}

func (c *pacedConnection) SendRequest(ctx context.Context, request gatewayclient.Request) (gatewayclient.Response, error) {
	if request.Path == "/v1/ping" {
		return gatewayclient.Response{}, nil
	}
	c.requestCount.Add(1)
	for chunk := range slices.Chunk(c.body, 1000) {
		if timing.Sleep(ctx, 10*time.Millisecond) {
			request.OnProgress(chunk, int64(len(c.body)))
		}
	}
	return gatewayclient.Response{Status: http.StatusOK, Body: c.body}, ctx.Err()
}

func TestLongResponseIsHedgedOnlyIfItStopsVerifying(t *testing.T) {
	block := testmesh.NewSegmentedBlock(t, 0, 600_000)
	envelope := content.Envelope{Checkpoint: (&commitment.Checkpoint{Size: 1}).Encode(), IsProven: true, Header: block.Header}
	valid := (&content.Reply{Envelope: envelope, Payload: content.EncodeBlockPayload(block)}).Encode()
	for _, forgedOffset := range []int{0, 300, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			pool, connection := gatewayclient.NewPool(nil, http.DefaultClient), &pacedConnection{body: slices.Clone(valid)}
			if forgedOffset > 0 {
				connection.body[forgedOffset] ^= 1
			}
			pool.AddSession("first", connection)
			pool.AddSession("second", connection)
			query := gatewayclient.NewPieceQuery(content.Key{Kind: content.KindBlock, Reference: content.ByNumber(0)}, content.TrustHash(ledger.HashHeader(block.Header)))
			query.Accept = func(string, gatewayclient.Response) (bool, error) { return true, nil }
			testmesh.RequireNoError(t, pool.RunQuery(t.Context(), query))
			testmesh.RequireEqual(t, "presence of a hedge", connection.requestCount.Load() > 1, forgedOffset > 0)
		})
	}
}
