package audit

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// leasedTileFetcher fetches tiles after the lease's expiry, when a client refuses them. The signers'
// checkpoints then prove nothing, so each tile is compared with a state that the lease's root binds.
type leasedTileFetcher struct {
	fetcher  *fetch.Fetcher
	endpoint *transport.Endpoint
	state    *commitment.State
}

func newLeasedTileFetcher(endpoint *transport.Endpoint, state *commitment.State, nodes []crawl.Node) *leasedTileFetcher {
	fetcher := &fetch.Fetcher{
		Directory: routing.NewContactCache(listContacts(nodes)),
		Anchor:    content.TrustSigners(state.GetPolicy()),
		Now:       time.Now,
	}
	return &leasedTileFetcher{fetcher, endpoint, state}
}

func (f *leasedTileFetcher) fetchTile(ctx context.Context, index uint64) (*content.Piece, error) {
	if index >= countTrustedBlocks(f.state, true)/commitment.TileSize {
		return nil, commitment.ErrLeaseExpired
	}
	key := content.Key{Kind: content.KindTile, Reference: content.ByNumber(index)}
	result, err := f.fetcher.Fetch(ctx, f.endpoint, fetch.Request{Key: key})
	if err != nil {
		return nil, err
	}
	if err := f.state.CheckTile(index, result.TileHashes); err != nil {
		return nil, err
	}
	return result.Piece, nil
}
