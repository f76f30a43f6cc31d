package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// headPollInterval is a sixth of Ethereum's block interval.
	headPollInterval = 2 * time.Second
	// maxBackfillCount is the most blocks that are delivered before one head. It covers a reorganization of two epochs.
	maxBackfillCount = 64
)

// SubscribeHeads yields the header of the latest block, and then each new one, in order.
// After a reorganization it continues with the first replacement. A node pushes each head; while
// none does, the client polls every 2 s. It yields errors and continues, until ctx ends or the client is closed.
func (c *Client) SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		var delivered []*content.Piece
		for latest, err := range c.followLatest(ctx) {
			var branch []*content.Piece
			if err == nil {
				branch, err = c.fetchBranch(ctx, latest, delivered)
			}
			if ctx.Err() != nil || errors.Is(err, ErrClosed) || err != nil && !yield(nil, err) {
				return
			}
			for _, head := range branch {
				delivered = slices.DeleteFunc(delivered, func(old *content.Piece) bool {
					return old.Number >= head.Number || old.Number+maxBackfillCount < head.Number
				})
				if delivered = append(delivered, head); ctx.Err() != nil || !yield(new(*head), nil) {
					return
				}
			}
		}
	}
}

// followLatest yields the latest header whenever it may have changed. It watches
// one node after another, and polls first and after each node that gave no answer.
func (c *Client) followLatest(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		needsPoll := true
		for nextTime := time.Now(); timing.Sleep(ctx, time.Until(nextTime)); {
			if needsPoll && !yield(c.Fetch(ctx, content.KindHeader, content.Latest())) {
				return
			}
			needsPoll, nextTime = true, time.Now().Add(headPollInterval)
			for latest, err := range c.watchHeads(ctx) {
				if needsPoll = false; !yield(latest, err) {
					return
				}
			}
		}
	}
}

// fetchBranch returns piece, after those of its ancestors that delivered lacks.
func (c *Client) fetchBranch(ctx context.Context, piece *content.Piece, delivered []*content.Piece) (branch []*content.Piece, err error) {
	isDelivered := func(hash ledger.Hash) bool {
		return slices.ContainsFunc(delivered, func(old *content.Piece) bool { return old.Hash == hash })
	}
	for {
		// The latest block is an earlier one for as long as a checkpoint omits unconfirmed hashes.
		if err != nil || isDelivered(piece.Hash) || len(delivered) > 0 && piece.Number < delivered[0].Number {
			return nil, err
		}
		if piece.Unconfirmed && piece.Confirmations < c.getMinConfirmations() {
			return nil, nil // A reorganization has replaced its descendants meanwhile.
		}
		header, decodeErr := ledger.DecodeCommittedHeader(piece.Header)
		if decodeErr != nil {
			return nil, decodeErr
		}
		branch = slices.Insert(branch, 0, piece)
		if len(delivered) == 0 || isDelivered(header.ParentHash) ||
			piece.Number <= delivered[0].Number || piece.Number > delivered[len(delivered)-1].Number+maxBackfillCount {
			return branch, nil
		}
		piece, err = c.Fetch(ctx, content.KindHeader, content.ByHash(header.ParentHash))
	}
}
