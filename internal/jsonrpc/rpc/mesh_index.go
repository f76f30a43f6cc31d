package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// transactionFinder is a Fetcher that can use the network's transaction index.
type transactionFinder interface {
	HasIndex() bool
	FindTransaction(ctx context.Context, hash ledger.Hash) (*content.Piece, error)
	ListCandidateBlocks(
		ctx context.Context, addresses []common.Address, first uint64, last content.Reference,
	) ([]client.CandidateBlock, error)
}

// getFinder returns nil if the network has no transaction index.
func (b *backend) getFinder() transactionFinder {
	if finder, canFind := b.fetcher.(transactionFinder); canFind && finder.HasIndex() {
		return finder
	}
	return nil
}

// encodeByMeshIndex returns nil without an error if the transaction is provably in no block up to the latest. One that
// the index lacks may be older than the index or still on its way, so the call waits for it until deadline.
func (b *backend) encodeByMeshIndex(
	ctx context.Context, format itemFormat, hash ledger.Hash, deadline time.Time,
) (json.RawMessage, error) {
	for {
		piece, err := b.findInMeshIndex(ctx, hash)
		if errors.Is(err, client.ErrNotYetAvailable) {
			return nil, nil
		}
		if err == nil {
			b.observePiece(piece, true)
			return b.encodeItem(ctx, format, func() (*content.Piece, error) { return piece, nil })
		}
		mayArrive := errors.Is(err, client.ErrOutsideIndex) && time.Until(deadline) >= hintPollInterval
		if !mayArrive || !timing.Sleep(ctx, hintPollInterval) {
			return nil, wrapFetchError(err)
		}
	}
}

func (b *backend) findInMeshIndex(ctx context.Context, hash ledger.Hash) (*content.Piece, error) {
	ctx, cancel := b.applyTimeout(ctx)
	defer cancel()
	return b.getFinder().FindTransaction(ctx, hash)
}
