package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var (
	// ErrNoSuchIndex means that a proof shows the index of FetchItem to be past the block's last transaction.
	ErrNoSuchIndex = errors.New("the block has no transaction at this index")
	// ErrWrongPosition means that a proof shows the transaction not to be at the position
	// that FetchTransaction was given. It may be anywhere else.
	ErrWrongPosition = errors.New("the transaction is not at the given position")
)

// FetchItem returns the header of a block, and as Piece.Item the transaction at index with its receipt.
// It reads a few kilobytes, whatever the size of the block.
func (c *Client) FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error) {
	key := content.Key{Kind: content.KindItem, Reference: reference, Index: index}
	piece, err := getPiece(c.fetchKey(ctx, fetch.Request{Key: key}))
	if err == nil && piece.Item.Transaction == nil {
		return nil, fmt.Errorf("%v: %w", key, ErrNoSuchIndex)
	}
	return piece, err
}

// FetchTransaction is FetchItem for the transaction with the given hash, whose position may
// come from an untrusted source. No error shows that the transaction does not exist.
func (c *Client) FetchTransaction(
	ctx context.Context,
	hash ledger.Hash,
	reference content.Reference,
	index uint64,
) (*content.Piece, error) {
	piece, err := c.FetchItem(ctx, reference, index)
	hasHash := false
	if err == nil {
		hasHash, err = piece.Item.HasHash(hash)
	}
	switch {
	case hasHash:
		return piece, nil
	case err == nil || errors.Is(err, ErrNoSuchIndex):
		return nil, fmt.Errorf("%w: %v is not at index %d of block %v", ErrWrongPosition, hash, index, reference)
	default:
		return nil, err
	}
}
