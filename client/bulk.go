package client

import (
	"context"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// FetchBulk is Fetch for one of many scattered pieces that nobody waits for. As with
// FetchRange, it asks fewer nodes at once, and they serve it after interactive reads.
func (c *Client) FetchBulk(
	ctx context.Context, kind content.Kind, reference content.Reference,
) (*content.Piece, error) {
	request := fetch.Request{Key: content.Key{Kind: kind, Reference: reference}, Purpose: wire.PurposeBulk}
	return getPiece(c.fetchKey(ctx, request))
}
