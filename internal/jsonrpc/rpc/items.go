package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A hint cannot justify null, and viem's waitForTransactionReceipt gives up after 28 errors in a row. So a call
	// for a transaction that is said to be on its way waits for maxHintWait, which is below viem's timeout of 10 s.
	// The 28 calls then outlast viem's own limit of 3 minutes.
	maxHintWait = 7 * time.Second
	// hintPollInterval is short beside the time between blocks.
	hintPollInterval = time.Second
)

// itemFormat converts an item that exists to the result of a method.
type itemFormat int

const (
	formatTransaction itemFormat = iota
	formatReceipt
	formatEncoding
)

// encodeItem returns the JSON for the result of fetchItem, or nil if there is no such block or index.
func (b *backend) encodeItem(
	ctx context.Context,
	format itemFormat,
	fetchItem func() (*content.Piece, error),
) (json.RawMessage, error) {
	var piece *content.Piece
	fetchPieces := func() (_ *content.Piece, err error) {
		if piece, err = fetchItem(); piece == nil || piece.Item.Transaction == nil {
			return nil, err
		}
		if format == formatReceipt {
			piece, err = ethjson.CompleteItem(ctx, b, piece)
			return piece, wrapFetchError(err)
		}
		return piece, nil
	}
	encoded, err := fetchAndEncode(ctx, fetchPieces, func(ledger.Block) (any, error) {
		switch format {
		case formatTransaction:
			return ethjson.FormatItemTransaction(piece)
		case formatReceipt:
			return ethjson.FormatItemReceipt(ctx, b, piece, b.chainConfig.Load(), b.getCurrentFork())
		default:
			_, _, err := piece.Item.Decode() // The trie may hold only a digest of a transaction of an unknown type.
			return hexutil.Bytes(piece.Item.Transaction), err
		}
	})
	return countReply(ctx, encoded, err)
}

// encodeByIndex answers the methods that name a block and an index.
func (b *backend) encodeByIndex(
	ctx context.Context,
	format itemFormat,
	selected selector,
	index hexutil.Uint,
) (json.RawMessage, error) {
	return b.encodeItem(ctx, format, func() (*content.Piece, error) {
		return b.findKey(ctx, content.Key{Kind: content.KindItem, Index: uint64(index)}, selected)
	})
}

// encodeByPosition returns nil without an error if the transaction with the given hash is not at position.
// It fetches by number, because a block that a reorganization has replaced would still verify by hash.
func (b *backend) encodeByPosition(
	ctx context.Context,
	format itemFormat,
	hash ledger.Hash,
	position Position,
) (json.RawMessage, error) {
	return b.encodeItem(ctx, format, func() (*content.Piece, error) {
		piece, err := b.fetchKey(
			ctx,
			content.Key{
				Kind:      content.KindItem,
				Reference: content.ByNumber(position.BlockNumber),
				Index:     position.Index,
			},
		)
		if err != nil {
			return nil, wrapFetchError(err)
		}
		if hasHash, err := piece.Item.HasHash(hash); !hasHash {
			return nil, err
		}
		return piece, nil
	})
}

// encodeByHint returns the verified transaction at the position that source claims, or an error.
func (b *backend) encodeByHint(
	ctx context.Context,
	format itemFormat,
	hash ledger.Hash,
	source *HintSource,
) (json.RawMessage, error) {
	deadline := time.Now().Add(maxHintWait)
	for {
		var result json.RawMessage
		position, err := source.FindPosition(ctx, hash)
		if err == nil {
			result, err = b.encodeByPosition(ctx, format, hash, position)
		}
		if result == nil && err == nil {
			err = fmt.Errorf(
				"%w: the hint endpoint reports index %d of block %d",
				client.ErrWrongPosition,
				position.Index,
				position.BlockNumber,
			)
		}
		isOnItsWay := errors.Is(err, errPendingHint) || errors.Is(err, client.ErrNotYetAvailable)
		if !isOnItsWay || time.Until(deadline) < hintPollInterval || !timing.Sleep(ctx, hintPollInterval) {
			return result, keepErrorCode(err)
		}
	}
}

// Fetch implements ethjson.Fetcher, with the endpoint's timeout.
func (b *backend) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	return b.fetchPiece(ctx, kind, reference)
}
