package node

import (
	"context"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch/indexfetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/pages"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// gatewayRuns implements gateway.StoredRuns.
type gatewayRuns struct {
	*pages.Keeper
	backend gatewayBackend
	source  indexfetch.Source
}

func newGatewayRuns(backend gatewayBackend) gatewayRuns {
	n := backend.node
	source := indexfetch.NewNodeReader(n.fetcher).NewSource(n.endpoint.WithCause(transport.CauseGateway))
	return gatewayRuns{n.pages, backend, source}
}

func (r gatewayRuns) FetchBucket(
	ctx context.Context, root *commitment.RunRoot, request index.BucketRequest,
) (indexfetch.Bucket, error) {
	if r.backend.isOverloaded() {
		return indexfetch.Bucket{}, gateway.ErrOverloaded
	}
	return r.source.FetchBucket(ctx, root, request)
}
