package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// ErrTransactionNotFound means that no block of a fresh signed checkpoint has the transaction, by proofs that cover
// the whole ledger. A later block can still have it, so the error matches ErrNotYetAvailable.
var ErrTransactionNotFound = fmt.Errorf("%w: no signed block has the transaction", ErrNotYetAvailable)

// errNotInRange is a complete search without a result.
var errNotInRange = errors.New("the blocks do not have the transaction")

// FindTransaction is FetchItem for the transaction with the given hash, which it looks up in the transaction index.
// If the index does not have it, the error is ErrOutsideIndex, or ErrTransactionNotFound if the index covers the whole
// ledger. A transaction that lacks Options.Confirmations is ErrNotYetAvailable.
func (c *Client) FindTransaction(ctx context.Context, hash ledger.Hash) (*content.Piece, error) {
	if err := c.requireIndex(); err != nil {
		return nil, err
	}
	piece, err := repeatAfterReorganization(func() (*content.Piece, error) { return c.searchSignedBlocks(ctx, hash) })
	if err != nil {
		return nil, fmt.Errorf("transaction %v: %w", hash, err)
	}
	return piece, nil
}

func (c *Client) searchSignedBlocks(ctx context.Context, hash ledger.Hash) (*content.Piece, error) {
	if _, err := c.FetchCheckpoint(ctx); err != nil {
		return nil, err
	}
	checkpoint := c.fetcher.GetNewestCheckpoint()
	// A result shows its own freshness, and only an absence needs that of the checkpoint.
	_, staleErr := c.fetcher.GetFreshCheckpoint(time.Now(), c.fetcher.Now())
	searched := bucketRange{first: c.getIndexStart(), last: checkpoint.BlockCount() - 1}
	if searched.first >= checkpoint.BlockCount() {
		return nil, fmt.Errorf("%w: it starts at block %d", ErrOutsideIndex, searched.first)
	}
	searched.lastHash, _ = checkpoint.GetUnconfirmedHash(searched.last)
	switch piece, err := c.searchRange(ctx, hash, searched); {
	case !errors.Is(err, errNotInRange):
		return piece, err
	case staleErr != nil:
		return nil, staleErr
	case searched.first > 0:
		return nil, fmt.Errorf("%w: it is not in blocks %d to %d, and the index covers no earlier block",
			ErrOutsideIndex, searched.first, searched.last)
	default:
		return nil, ErrTransactionNotFound
	}
}

// searchRange searches the blocks of the slots first, which are cheaper and likelier.
func (c *Client) searchRange(ctx context.Context, hash ledger.Hash, searched bucketRange) (*content.Piece, error) {
	newer := searched
	newer.first = min(max(searched.first, c.getSlotStart()), searched.last)
	piece, parentHash, newerErr := c.searchBuckets(ctx, hash, newer)
	isDecided := piece != nil || errors.Is(newerErr, ErrNotYetAvailable) || errors.Is(newerErr, errReplaced)
	if isDecided || newer.first == searched.first || ctx.Err() != nil {
		return piece, newerErr
	}
	older := bucketRange{first: searched.first, last: newer.first - 1, lastHash: parentHash}
	piece, _, err := c.searchBuckets(ctx, hash, older)
	if errors.Is(err, errNotInRange) {
		return nil, newerErr
	}
	return piece, err
}

// searchBuckets returns the transaction as soon as a bucket has led to it, even if others are unavailable. Otherwise
// it returns errNotInRange with the parent of the first block, or the reason why it cannot tell.
func (c *Client) searchBuckets(
	ctx context.Context, hash ledger.Hash, searched bucketRange,
) (_ *content.Piece, parentHash ledger.Hash, _ error) {
	fingerprint := index.ComputeFingerprint(hash[:])
	readContext, endReads := context.WithCancel(ctx)
	defer endReads()
	var found atomic.Pointer[content.Piece]
	searched.prefix = fingerprint[0]
	searched.inspect = func(bucket content.Bucket) {
		for _, position := range index.SelectPositions(bucket.Entries, fingerprint) {
			reference := content.ByNumber(position.BlockNumber)
			if piece, err := c.FetchTransaction(readContext, hash, reference, position.TransactionIndex); err == nil {
				found.Store(piece)
				endReads()
			}
		}
	}
	buckets, err := c.readBuckets(readContext, searched)
	if piece := found.Load(); piece != nil {
		return piece, parentHash, nil
	}
	if err != nil {
		return nil, parentHash, err
	}
	for _, bucket := range buckets {
		for _, position := range index.SelectPositions(bucket.Entries, fingerprint) {
			if piece, err := c.checkCandidate(ctx, hash, bucket, position); piece != nil || err != nil {
				return piece, parentHash, err
			}
		}
	}
	return nil, buckets[0].Root.ParentHash, errNotInRange
}

// checkCandidate returns nil and no error if only the fingerprint of the transaction at position matches.
func (c *Client) checkCandidate(
	ctx context.Context, hash ledger.Hash, bucket content.Bucket, position index.Position,
) (*content.Piece, error) {
	key := content.Key{Kind: content.KindItem, Index: position.TransactionIndex}
	piece, err := c.fetchOfBlock(ctx, key, position.BlockNumber, bucket.Root.LastHash)
	if err != nil {
		return nil, err
	}
	if hasHash, err := piece.Item.HasHash(hash); !hasHash {
		return nil, err
	}
	// Only a fetch by number shows that the block is canonical and has its confirmations.
	piece, err = c.FetchTransaction(ctx, hash, content.ByNumber(position.BlockNumber), position.TransactionIndex)
	if errors.Is(err, ErrWrongPosition) {
		return nil, errReplaced
	}
	return piece, err
}

// maxRequiredDepth bounds the blocks below the head that a wait needs in the index if they are not final, or if it has
// no first block. The rest of the index is the time that the wait may lag without an error.
const maxRequiredDepth = index.RecentBlockCount / 2

// WaitForTransaction returns the transaction with the given hash once its block has Options.Confirmations. It reads
// one bucket for each new block, and outlasts failures of the mesh until ctx ends. It does not search before
// firstBlock, which should be a block from before the transaction was sent. With 0 it searches the whole index.
// The error is ErrOutsideIndex if the index lacks the transaction, and a block has left it unsearched: one from
// firstBlock on, or with 0 from 256 blocks below the first head on.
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
}

// searchChain searches latest and its ancestors. It returns errNotInRange if a later block can have the transaction.
func (w *transactionWait) searchChain(ctx context.Context, latest finalityHead) (*content.Piece, error) {
	c := w.client
	end := latest.Number + 1
	oldestRequired := end - min(end, maxRequiredDepth)
	if w.requiredBlock == nil {
		w.requiredBlock = new(cmp.Or(w.firstBlock, max(oldestRequired, c.index.setting.FromBlock)))
	}
	searched := bucketRange{first: max(w.firstBlock, c.getIndexStart()), last: latest.Number, lastHash: latest.Hash}
	if searched.first >= end {
		return nil, errNotInRange
	}
	waitForSlot(ctx, latest.Piece)
	if piece, err := c.searchRange(ctx, w.hash, searched); !errors.Is(err, errNotInRange) {
		return piece, err
	}
	if *w.requiredBlock < searched.first {
		return nil, fmt.Errorf("transaction %v: %w: it is not in blocks %d to %d, and blocks %d to %d are unsearched",
			w.hash, ErrOutsideIndex, searched.first, searched.last, *w.requiredBlock, searched.first-1)
	}
	// A reorganization can put the transaction in a block that is not final.
	*w.requiredBlock = max(*w.requiredBlock, oldestRequired, min(end, latest.finalCount))
	return nil, errNotInRange
}
