package replay

import (
	"context"
	"errors"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
)

func (q query) getPart() oracle.Part { return oracle.Part{Kind: q.Kind, Index: q.Index} }

// resolveIndex returns the index of an item, and sets it in entry. An index_share of a block without transactions is
// index 0.
func (r *replayer) resolveIndex(ctx context.Context, entry *history.Entry, q query) (index uint64, err error) {
	if q.Kind != content.KindItem {
		return 0, nil
	}
	if entry.Index == nil {
		var count uint64
		if !entry.IsNonexistent() {
			count, err = r.Oracle.CountTransactions(ctx, q.number, q.scheduledAt)
		}
		entry.Index = new(uint64(*entry.IndexShare * float64(count)))
	}
	return *entry.Index, err
}

// fetchKey gives a proven absence of an item as a piece, so that the source judges it too.
func (q query) fetchKey(ctx context.Context, fetcher Client) (*content.Piece, error) {
	if q.Kind != content.KindItem {
		return fetcher.Fetch(ctx, q.Kind, q.Reference)
	}
	piece, err := fetcher.FetchItem(ctx, q.Reference, q.Index)
	if errors.Is(err, client.ErrNoSuchIndex) {
		hash, _ := q.Reference.Hash()
		return &content.Piece{Number: q.number, Hash: hash, Item: new(content.Item)}, nil
	}
	return piece, err
}
