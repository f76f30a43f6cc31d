package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxRequiredDepth bounds the blocks below the head that a wait needs in the index if they are not final, or if it has
// no first block. The rest of the index is the time that the wait may lag without an error.
const maxRequiredDepth = index.RecentBlockCount / 2

// WaitForTransaction returns the transaction with the given hash once its block has Options.Confirmations. It reads
// one bucket for each new block, and outlasts failures of the mesh until ctx ends. It does not search before
// firstBlock, which should be a block from before the transaction was sent. With 0 it searches the whole index.
// The error is ErrOutsideIndex if the index lacks the transaction, and no run covers a block that the wait has to
// search: one from firstBlock on, or with 0 from 256 blocks below the first head on.
func (c *Client) WaitForTransaction(ctx context.Context, hash ledger.Hash, firstBlock uint64) (*content.Piece, error) {
	if err := c.requireIndex(); err != nil {
		return nil, err
	}
	// Without the deadline of ctx, a read of an unavailable bucket has DefaultTimeout, and newer blocks get their turn.
	searchContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	wait := transactionWait{client: c, hash: hash, firstBlock: firstBlock}
	lastErr := errNotInRange
	for latest, err := range c.followFinality(ctx) {
		if err == nil {
			var piece *content.Piece
			if piece, err = wait.searchChain(searchContext, latest); err == nil {
				return piece, nil
			}
		}
		if errors.Is(err, ErrClosed) || errors.Is(err, ErrUpgradeRequired) || errors.Is(err, ErrOutsideIndex) {
			return nil, err
		}
		if ctx.Err() == nil {
			lastErr = err
		}
	}
	return nil, fmt.Errorf("transaction %v: %w: %s: %w", hash, ErrUnavailable, lastErr.Error(), ctx.Err())
}

// transactionWait is a WaitForTransaction in progress.
type transactionWait struct {
	client     *Client
	hash       ledger.Hash
	firstBlock uint64
	// requiredBlock is the oldest block that the wait still has to search. It is nil before the first head.
	requiredBlock *uint64
	// hasSearched is true once the blocks before requiredBlock have been searched.
	hasSearched bool
}

// searchChain searches latest and its ancestors. It returns errNotInRange if a later block can have the transaction.
func (w *transactionWait) searchChain(ctx context.Context, latest finalityHead) (*content.Piece, error) {
	c := w.client
	end := latest.Number + 1
	oldestRequired := end - min(end, maxRequiredDepth)
	if w.requiredBlock == nil {
		w.requiredBlock = new(cmp.Or(w.firstBlock, max(oldestRequired, c.index.setting.FromBlock)))
	}
	view, err := c.getIndexView()
	if err != nil {
		return nil, err
	}
	blocks := index.Range{First: max(w.firstBlock, c.index.setting.FromBlock), End: end}
	if w.hasSearched {
		blocks.First = max(blocks.First, min(*w.requiredBlock, view.recentStart))
	}
	if blocks.IsEmpty() {
		return nil, errNotInRange
	}
	waitForSlot(ctx, latest.Piece)
	search := &transactionSearch{indexView: view, hash: w.hash, blocks: blocks, lastHash: latest.Hash}
	piece, gaps, err := search.run(ctx)
	if !errors.Is(err, errNotInRange) {
		return piece, err
	}
	unsearched := index.Range{First: *w.requiredBlock, End: blocks.First}
	if len(gaps) > 0 {
		unsearched.End = gaps[len(gaps)-1].End
	}
	if !unsearched.IsEmpty() {
		return nil, fmt.Errorf("transaction %v: %w: it is not in blocks %d-%d, and no run covers all of blocks %v",
			w.hash, ErrOutsideIndex, unsearched.End, latest.Number, unsearched)
	}
	w.hasSearched = true
	// A reorganization can put the transaction in a block that is not final.
	*w.requiredBlock = max(*w.requiredBlock, oldestRequired, min(end, latest.finalCount))
	return nil, errNotInRange
}
