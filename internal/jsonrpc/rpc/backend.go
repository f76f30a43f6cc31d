package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/params"
	gethrpc "github.com/ethereum/go-ethereum/rpc"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxServedCount exceeds the number of unconfirmed blocks, which a later checkpoint can omit.
const maxServedCount = 4096

var errPendingBlock = errors.New("pending block is not available")

// selector is a block number, tag or hash.
type selector = gethrpc.BlockNumberOrHash

func selectNumber(number gethrpc.BlockNumber) selector { return selector{BlockNumber: &number} }
func selectHash(hash ledger.Hash) selector             { return selector{BlockHash: &hash} }

// backend resolves selectors to verified pieces.
type backend struct {
	fetcher Fetcher
	timeout time.Duration
	// proxy is nil without an upstream.
	proxy Proxy
	// chainConfig is nil until it is configured or recognized.
	chainConfig atomic.Pointer[params.ChainConfig]
	// isChainIDVerified is true once the chain ID of chainConfig may be served.
	isChainIDVerified atomic.Bool
	// isNetworkChainID is the option of that name.
	isNetworkChainID bool
	// isChainIDAssumed is true while the last comparison of that ID has lacked blocks.
	isChainIDAssumed atomic.Bool
	// seenCount is one more than the highest block number that was fetched.
	seenCount atomic.Uint64
	// canonicalCount is seenCount for the fetches by number or tag.
	canonicalCount atomic.Uint64
	// servedNumbers has the numbers of the non-final blocks that were fetched last, by hash.
	servedNumbers *lru.Cache[ledger.Hash, uint64]
}

// fetchAndFormat returns format applied to the selected block, or the zero
// value of T if that block does not exist.
func fetchAndFormat[T any](ctx context.Context, b *backend, kind content.Kind, selected selector, format func(ledger.Block) (T, error)) (T, error) {
	piece, err := b.findPiece(ctx, kind, selected)
	if piece == nil {
		var absent T
		return absent, err
	}
	return format(piece.Block)
}

// findPiece returns nil without an error only if the block does not exist.
func (b *backend) findPiece(ctx context.Context, kind content.Kind, selected selector) (*content.Piece, error) {
	return b.findKey(ctx, content.Key{Kind: kind}, selected)
}

// findKey is findPiece for the kind and the index of key.
func (b *backend) findKey(ctx context.Context, key content.Key, selected selector) (*content.Piece, error) {
	if hash, ok := selected.Hash(); ok {
		return b.findPieceByHash(ctx, key, hash, selected.RequireCanonical)
	}
	tag, _ := selected.Number()
	if tag >= 0 {
		return b.findPieceByNumber(ctx, key, uint64(tag))
	}
	if key.Reference = content.Latest(); tag != gethrpc.LatestBlockNumber {
		number, err := b.resolveTag(ctx, tag)
		if err != nil {
			return nil, err
		}
		key.Reference = content.ByNumber(number)
	}
	piece, err := b.fetchKey(ctx, key)
	return piece, wrapFetchError(err)
}

func (b *backend) findPieceByHash(ctx context.Context, key content.Key, hash ledger.Hash, requiresCanonical bool) (*content.Piece, error) {
	key.Reference = content.ByHash(hash)
	switch piece, err := b.fetchKey(ctx, key); {
	case errors.Is(err, client.ErrNotFound):
		if number, wasServed := b.servedNumbers.Get(hash); wasServed {
			if isReplaced, err := b.isReplaced(ctx, number, hash); isReplaced || err != nil {
				return nil, err
			}
			return nil, createOmissionError(number)
		}
		return nil, nil
	case err != nil:
		return nil, wrapFetchError(err)
	case requiresCanonical && !piece.Finalized:
		return b.requireCanonical(ctx, piece)
	case piece.Unconfirmed:
		if isReplaced, err := b.isReplaced(ctx, piece.Number, hash); isReplaced || err != nil {
			return nil, err
		}
		return piece, nil
	default:
		return piece, nil
	}
}

// requireCanonical returns a non-final piece only if its number selects the same block, which needs a fresh checkpoint.
func (b *backend) requireCanonical(ctx context.Context, piece *content.Piece) (*content.Piece, error) {
	canonical, err := b.fetchPiece(ctx, content.KindHeader, content.ByNumber(piece.Number))
	if errors.Is(err, client.ErrNotYetAvailable) || err == nil && canonical.Hash != piece.Hash {
		return nil, errors.New("hash is not currently canonical")
	}
	if err != nil {
		return nil, wrapFetchError(err)
	}
	return piece, nil
}

// isReplaced reports whether the newest checkpoint of several nodes has another block than hash at number.
// One node can replay the checkpoint from before a reorganization. A checkpoint that ends below number is an error.
func (b *backend) isReplaced(ctx context.Context, number uint64, hash ledger.Hash) (bool, error) {
	ctx, cancel := b.applyTimeout(ctx)
	defer cancel()
	checkpoint, err := b.fetcher.FetchCheckpoint(ctx)
	if err != nil {
		return false, wrapFetchError(err)
	}
	if signedHash, ok := checkpoint.GetUnconfirmedHash(number); ok {
		return signedHash != hash, nil
	} else if number >= checkpoint.CommittedCount() {
		return false, createOmissionError(number)
	}
	confirmed, err := b.requirePiece(ctx, content.KindHeader, content.ByNumber(number))
	return err == nil && confirmed.Hash != hash, err
}

func createOmissionError(number uint64) error {
	return wrapFetchError(fmt.Errorf("block %d was signed, but the newest checkpoint neither provides nor replaces it", number))
}

// findPieceByNumber reports a block as absent only above the head, so that null
// never contradicts eth_blockNumber.
func (b *backend) findPieceByNumber(ctx context.Context, key content.Key, number uint64) (*content.Piece, error) {
	key.Reference = content.ByNumber(number)
	piece, err := b.fetchKey(ctx, key)
	if !errors.Is(err, client.ErrNotYetAvailable) {
		return piece, wrapFetchError(err)
	}
	if head, err := b.fetchHeadNumber(ctx); err != nil || number > head && number >= b.canonicalCount.Load() {
		return nil, err
	} else if number > head {
		return nil, createOmissionError(number)
	}
	piece, err = b.fetchKey(ctx, key)
	return piece, wrapFetchError(err)
}

// requirePiece fetches a piece that is known to exist.
func (b *backend) requirePiece(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	piece, err := b.fetchPiece(ctx, kind, reference)
	return piece, wrapFetchError(err)
}

// applyTimeout sets no deadline by default, because one would replace the fetcher's progress timeout.
func (b *backend) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if b.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, b.timeout)
}

func (b *backend) fetchPiece(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	return b.fetchKey(ctx, content.Key{Kind: kind, Reference: reference})
}

// fetchKey gives an index past the end as a piece that has only an absent item.
func (b *backend) fetchKey(ctx context.Context, key content.Key) (piece *content.Piece, err error) {
	ctx, cancel := b.applyTimeout(ctx)
	defer cancel()
	if key.Kind == content.KindItem {
		piece, err = b.fetcher.FetchItem(ctx, key.Reference, key.Index)
	} else {
		piece, err = b.fetcher.Fetch(ctx, key.Kind, key.Reference)
	}
	if errors.Is(err, client.ErrNoSuchIndex) {
		return &content.Piece{Finalized: true, Item: new(content.Item)}, nil
	} else if err != nil {
		return nil, err
	}
	_, isByHash := key.Reference.Hash()
	b.observePiece(piece, !isByHash)
	return piece, nil
}

// observePiece notes that the endpoint serves the block of piece, which was fetched by number if isCanonical is true.
func (b *backend) observePiece(piece *content.Piece, isCanonical bool) {
	raiseCount(&b.seenCount, piece.Number+1)
	if isCanonical {
		raiseCount(&b.canonicalCount, piece.Number+1)
	}
	if !piece.Finalized {
		b.servedNumbers.Add(piece.Hash, piece.Number)
	} else if b.proxy != nil {
		b.proxy.RecordFinalBlock(piece.Number, piece.Hash)
	}
}

func raiseCount(count *atomic.Uint64, minCount uint64) {
	for known := count.Load(); known < minCount && !count.CompareAndSwap(known, minCount); {
		known = count.Load()
	}
}

func (b *backend) resolveTag(ctx context.Context, tag gethrpc.BlockNumber) (uint64, error) {
	switch tag {
	case gethrpc.EarliestBlockNumber:
		return 0, nil
	case gethrpc.PendingBlockNumber:
		return 0, errPendingBlock
	case gethrpc.LatestBlockNumber:
		return b.fetchHeadNumber(ctx)
	case gethrpc.FinalizedBlockNumber, gethrpc.SafeBlockNumber:
		return b.fetchFinalizedNumber(ctx, tag)
	}
	return uint64(tag), nil
}

func (b *backend) fetchHeadNumber(ctx context.Context) (uint64, error) {
	head, err := b.requirePiece(ctx, content.KindHeader, content.Latest())
	if err != nil {
		return 0, err
	}
	return head.Number, nil
}

// clampToHead returns the lower of number and the head's number. For a retrievable
// block it does not resolve the head, which needs a fresh checkpoint.
func (b *backend) clampToHead(ctx context.Context, number uint64) (uint64, error) {
	if _, err := b.fetchPiece(ctx, content.KindHeader, content.ByNumber(number)); !errors.Is(err, client.ErrNotYetAvailable) {
		return number, wrapFetchError(err)
	}
	head, err := b.fetchHeadNumber(ctx)
	return min(number, head), err
}

// fetchFinalizedNumber never exceeds the head: a checkpoint arrives before its
// blocks do.
func (b *backend) fetchFinalizedNumber(ctx context.Context, tag gethrpc.BlockNumber) (uint64, error) {
	head, err := b.fetchHeadNumber(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := b.applyTimeout(ctx)
	defer cancel()
	checkpoint, err := b.fetcher.FetchCheckpoint(ctx)
	if err != nil {
		return 0, wrapFetchError(err)
	}
	if checkpoint.Size == 0 {
		return 0, fmt.Errorf("%s block not found", tag)
	}
	return min(checkpoint.Size-1, head), nil
}
