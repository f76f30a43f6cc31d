package client

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/headerbatch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// newHeaderBatcher returns a batcher whose requests end with ctx or the client.
func (c *Client) newHeaderBatcher(ctx context.Context) *headerbatch.Batcher {
	return headerbatch.NewBatcher(&c.fetcher, func(peer wire.Contact, request *wire.GetHeaders, reply *wire.Headers, timeout time.Duration) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		ctx, lease, err := c.socket.acquire(ctx)
		if err != nil {
			return err
		}
		defer lease.release()
		return lease.endpoint.WithCause(transport.CauseTransfer).ExchangeWithTimeouts(ctx, peer, request, reply, transport.FragmentSize, []time.Duration{timeout})
	})
}

// fetchBatchedHeader returns a nil Result if the piece needs a fetch of its own.
func (p *rangePipeline) fetchBatchedHeader(tile *fetch.Result, number uint64) (fetched rangeResult) {
	if p.batcher == nil || tile == nil {
		return fetched
	}
	start := time.Now()
	if header := p.batcher.FetchHeader(headerbatch.Block{Number: number, TileHashes: tile.TileHashes}); header != nil {
		fetched.Result, fetched.duration = p.client.fetcher.AcceptTileHeader(tile, number, header), time.Since(start)
	}
	return fetched
}
