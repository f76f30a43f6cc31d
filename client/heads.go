package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// headPollInterval is a sixth of Ethereum's block interval.
const headPollInterval = 2 * time.Second

// SubscribeHeads yields the header of the latest block, and then each new one, in order.
// After a reorganization it continues with the first replacement, or with an ancestor of that if the
// fork precedes every hash that the subscription has seen. A node pushes each head; while
// none does, the client polls every 2 s. It yields errors and continues, until ctx ends or the client is closed.
func (c *Client) SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		chain := headChain{hashes: map[uint64]ledger.Hash{}}
		for latest, err := range c.followLatest(ctx) {
			var branch []*content.Piece
			checkpoint := c.fetcher.GetNewestCheckpoint()
			if err == nil {
				branch, err = c.fetchBranch(ctx, latest, &chain)
			}
			for _, head := range branch {
				if head, err = c.refreshHead(ctx, head, checkpoint); head == nil {
					break
				}
				if chain.addHead(head, checkpoint); ctx.Err() != nil || !yield(head, nil) {
					return
				}
			}
			if ctx.Err() != nil || errors.Is(err, ErrClosed) || err != nil && !yield(nil, err) {
				return
			}
		}
	}
}

// refreshHead returns nil if head, a block of checkpoint, has been replaced while it waited for the subscriber.
func (c *Client) refreshHead(ctx context.Context, head *content.Piece, checkpoint *commitment.Checkpoint) (*content.Piece, error) {
	if head.Finalized {
		return head, nil
	}
	if newest, err := c.fetcher.GetFreshCheckpoint(time.Now(), c.fetcher.Now()); err == nil && head.Number < checkpoint.CountSharedBlocks(newest) {
		return head, nil
	}
	current, err := c.Fetch(ctx, content.KindHeader, content.ByNumber(head.Number))
	if errors.Is(err, ErrNotYetAvailable) || err == nil && current.Hash != head.Hash {
		return nil, nil
	}
	return current, err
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

// fetchBranch returns piece, after those of its ancestors that chain lacks.
func (c *Client) fetchBranch(ctx context.Context, piece *content.Piece, chain *headChain) (branch []*content.Piece, err error) {
	if !chain.isNewHead(piece) {
		return nil, nil
	}
	// With fewer confirmations, a reorganization has replaced the descendants meanwhile.
	for err == nil && (!piece.Unconfirmed || piece.Confirmations >= c.getMinConfirmations()) {
		if branch = slices.Insert(branch, 0, piece); !chain.needsParent(piece) {
			return branch, nil
		}
		piece, err = c.Fetch(ctx, content.KindHeader, content.ByHash(getParentHash(piece)))
	}
	return nil, err
}
