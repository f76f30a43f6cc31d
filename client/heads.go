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
// After a reorganization it continues with the first replacement. It polls every 2 s,
// yields the error of a failed poll and continues, until ctx ends or the client is closed.
func (c *Client) SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		var delivered []*content.Piece
		for isActive := true; isActive; isActive = timing.Sleep(ctx, headPollInterval) {
			branch, err := c.fetchBranch(ctx, delivered)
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

// fetchBranch returns the latest header, after those of its ancestors that delivered lacks.
func (c *Client) fetchBranch(ctx context.Context, delivered []*content.Piece) (branch []*content.Piece, err error) {
	isDelivered := func(hash ledger.Hash) bool {
		return slices.ContainsFunc(delivered, func(old *content.Piece) bool { return old.Hash == hash })
	}
	for reference := content.Latest(); ; {
		piece, err := c.Fetch(ctx, content.KindHeader, reference)
		// The latest block is an earlier one for as long as a checkpoint omits unconfirmed hashes.
		if err != nil || isDelivered(piece.Hash) || len(delivered) > 0 && piece.Number < delivered[0].Number {
			return nil, err
		}
		if piece.Unconfirmed && piece.Confirmations < c.getMinConfirmations() {
			return nil, nil // A reorganization has replaced its descendants since this poll began.
		}
		header, err := ledger.DecodeCommittedHeader(piece.Header)
		if err != nil {
			return nil, err
		}
		branch, reference = slices.Insert(branch, 0, piece), content.ByHash(header.ParentHash)
		if len(delivered) == 0 || isDelivered(header.ParentHash) ||
			piece.Number <= delivered[0].Number || piece.Number > delivered[len(delivered)-1].Number+maxBackfillCount {
			return branch, nil
		}
	}
}
