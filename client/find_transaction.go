package client

import (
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

// FindTransaction is FetchItem for the transaction with the given hash, which it looks up in the transaction index.
// If the index does not have it, the error is ErrOutsideIndex, or ErrTransactionNotFound if the index covers the whole
// ledger. A transaction that lacks Options.Confirmations is ErrNotYetAvailable.
func (c *Client) FindTransaction(ctx context.Context, hash ledger.Hash) (*content.Piece, error) {
	if err := c.requireIndex(); err != nil {
		return nil, err
	}
	defer c.startResponderSearch(ctx)()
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
	// A result shows its own freshness, and only an absence needs that of the checkpoint.
	// The view is taken afterwards, so that its checkpoint is not older than the fresh one.
	_, staleErr := c.fetcher.GetFreshCheckpoint(time.Now(), c.fetcher.Now())
	view, err := c.getIndexView()
	if err != nil {
		return nil, err
	}
	checkpoint := view.checkpoint
	blocks := index.Range{First: c.index.setting.FromBlock, End: checkpoint.BlockCount()}
	if blocks.IsEmpty() {
		return nil, fmt.Errorf("%w: it starts at block %d", ErrOutsideIndex, blocks.First)
	}
	search := &transactionSearch{indexView: view, hash: hash, blocks: blocks, triesClaims: true}
	if staleErr == nil {
		search.lastHash, _ = checkpoint.GetUnconfirmedHash(blocks.End - 1)
	} else {
		// No other block can be returned, and each read of one would ask every node in vain for a fresh checkpoint.
		search.blocks.End = checkpoint.Size
	}
	if search.blocks.IsEmpty() {
		return nil, staleErr
	}
	switch piece, gaps, err := search.run(ctx); {
	case !errors.Is(err, errNotInRange):
		return piece, err
	case staleErr != nil:
		return nil, staleErr
	case len(gaps) > 0:
		return nil, describeGaps(gaps)
	case blocks.First > 0:
		return nil, fmt.Errorf("%w: it is not in blocks %v, and the index covers no earlier block", ErrOutsideIndex, blocks)
	default:
		return nil, ErrTransactionNotFound
	}
}

// describeGaps returns the error of a query that needs gaps, which are in order.
func describeGaps(gaps []index.Range) error {
	return fmt.Errorf("%w: no run covers blocks %v", ErrOutsideIndex, gaps[len(gaps)-1])
}

// searchBuckets returns the transaction as soon as a bucket has led to it, even if others are unavailable. Otherwise
// it returns errNotInRange, or the reason why it cannot tell.
func (c *Client) searchBuckets(ctx context.Context, hash ledger.Hash, searched bucketRange) (*content.Piece, error) {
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
		return piece, nil
	}
	if err != nil {
		return nil, err
	}
	for _, bucket := range buckets {
		for _, position := range index.SelectPositions(bucket.Entries, fingerprint) {
			if piece, err := c.checkCandidate(ctx, hash, bucket, position); piece != nil || err != nil {
				return piece, err
			}
		}
	}
	return nil, errNotInRange
}

// readCandidateItem returns nil and no error if only the fingerprint of the transaction at position matches.
// blockHash is zero for a final block.
func (c *Client) readCandidateItem(
	ctx context.Context, hash ledger.Hash, position index.Position, blockHash ledger.Hash,
) (*content.Piece, error) {
	key := content.Key{Kind: content.KindItem, Index: position.TransactionIndex}
	piece, err := c.fetchOfBlock(ctx, key, position.BlockNumber, blockHash)
	if err != nil {
		return nil, err
	}
	if hasHash, err := piece.Item.HasHash(hash); !hasHash {
		return nil, err
	}
	return piece, nil
}

// checkCandidate is readCandidateItem for a block that may not be final.
func (c *Client) checkCandidate(
	ctx context.Context, hash ledger.Hash, bucket content.Bucket, position index.Position,
) (*content.Piece, error) {
	piece, err := c.readCandidateItem(ctx, hash, position, bucket.Root.LastHash)
	if piece == nil {
		return nil, err
	}
	// Only a fetch by number shows that the block is canonical and has its confirmations.
	piece, err = c.FetchTransaction(ctx, hash, content.ByNumber(position.BlockNumber), position.TransactionIndex)
	if errors.Is(err, ErrWrongPosition) {
		return nil, errReplaced
	}
	return piece, err
}
