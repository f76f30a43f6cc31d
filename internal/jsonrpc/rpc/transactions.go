package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/txindex"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// TransactionHint is what a full node reported about the transaction of a call.
type TransactionHint struct {
	// BlockNumber is the block in which it found the transaction, or nil.
	BlockNumber *uint64
	// Index is that of the transaction in that block, or nil.
	Index *uint64
	// It searched the blocks from SearchedFirst to SearchedEnd-1 without success.
	SearchedFirst, SearchedEnd uint64
	// CommittedCount is the number of blocks in the mesh's checkpoint, which the full node may not have reached.
	CommittedCount uint64
	// UpstreamError is set if it could not search.
	UpstreamError error
}

type hintKey struct{}

// WithTransactionHint returns a context whose lookups by transaction hash use hint.
func WithTransactionHint(ctx context.Context, hint TransactionHint) context.Context {
	return context.WithValue(ctx, hintKey{}, hint)
}

// transactionAPI has the eth methods that find a transaction by hash.
type transactionAPI struct {
	backend *backend
	// index is nil without --index-transactions.
	index *txindex.Index
	// hints is nil without --hint-url.
	hints *HintSource
}

// debugTransactionAPI has debug_getRawTransaction.
type debugTransactionAPI struct{ transactions *transactionAPI }

func (a debugTransactionAPI) GetRawTransaction(ctx context.Context, hash ledger.Hash) (json.RawMessage, error) {
	return a.transactions.GetRawTransactionByHash(ctx, hash)
}

func (a *transactionAPI) GetTransactionByHash(ctx context.Context, hash ledger.Hash) (json.RawMessage, error) {
	return a.findTransaction(ctx, formatTransaction, hash)
}

func (a *transactionAPI) GetTransactionReceipt(ctx context.Context, hash ledger.Hash) (json.RawMessage, error) {
	return a.findTransaction(ctx, formatReceipt, hash)
}

func (a *transactionAPI) GetRawTransactionByHash(ctx context.Context, hash ledger.Hash) (json.RawMessage, error) {
	return replaceAbsentEncoding(a.findTransaction(ctx, formatEncoding, hash))
}

// rawPositionAPI has the eth methods that return the encoding of a transaction by its position, and so need no index.
type rawPositionAPI struct{ backend *backend }

func (a rawPositionAPI) GetRawTransactionByBlockNumberAndIndex(ctx context.Context, number gethrpc.BlockNumber, index hexutil.Uint) (json.RawMessage, error) {
	return replaceAbsentEncoding(a.backend.encodeByIndex(ctx, formatEncoding, selectNumber(number), index))
}

func (a rawPositionAPI) GetRawTransactionByBlockHashAndIndex(ctx context.Context, hash ledger.Hash, index hexutil.Uint) (json.RawMessage, error) {
	return replaceAbsentEncoding(a.backend.encodeByIndex(ctx, formatEncoding, selectHash(hash), index))
}

// replaceAbsentEncoding gives geth's reply for the encoding of an absent transaction.
func replaceAbsentEncoding(result json.RawMessage, err error) (json.RawMessage, error) {
	if result == nil && err == nil {
		return json.RawMessage(`"0x"`), nil
	}
	return result, err
}

// findTransaction returns nil without an error only if no block has the transaction.
func (a *transactionAPI) findTransaction(ctx context.Context, format itemFormat, hash ledger.Hash) (json.RawMessage, error) {
	deadline := time.Now().Add(maxHintWait)
	result, err := a.searchIndexes(ctx, format, hash)
	if err != nil && a.hints != nil {
		result, err = a.backend.encodeByHint(ctx, format, hash, a.hints)
	}
	if err == nil || a.backend.getFinder() == nil {
		return result, err
	}
	if errors.Is(err, errNeedsTransactionIndex) {
		return a.backend.encodeByMeshIndex(ctx, format, hash, deadline)
	}
	// The other sources have had their wait, and their error says more about a transaction that the mesh's index lacks.
	if result, meshErr := a.backend.encodeByMeshIndex(ctx, format, hash, time.Now()); meshErr == nil {
		return result, nil
	}
	return nil, err
}

// searchIndexes is findTransaction with the local index and the upstream's.
func (a *transactionAPI) searchIndexes(ctx context.Context, format itemFormat, hash ledger.Hash) (json.RawMessage, error) {
	hint, hasHint := ctx.Value(hintKey{}).(TransactionHint)
	if a.index == nil && !hasHint {
		return nil, errNeedsTransactionIndex
	}
	if hint.BlockNumber != nil && hint.Index != nil {
		if result, err := a.backend.encodeByPosition(ctx, format, hash, Position{*hint.BlockNumber, *hint.Index}); result != nil || err != nil {
			return result, err
		}
	}
	var candidates []uint64
	var indexedCount uint64
	if a.index != nil {
		var err error
		if candidates, indexedCount, err = a.index.FindCandidates(hash); err != nil {
			return nil, err
		}
	}
	if hint.BlockNumber != nil {
		candidates = append(candidates, *hint.BlockNumber)
	}
	for _, number := range candidates {
		if result, err := a.searchBlock(ctx, format, number, hash); result != nil || err != nil {
			return result, err
		}
	}
	if !hasHint {
		head, err := a.backend.fetchHeadNumber(ctx)
		if err != nil {
			return nil, err
		}
		// The head is below the committed blocks that have not reached their owners.
		checkpointCtx, cancel := a.backend.applyTimeout(ctx)
		defer cancel()
		checkpoint, err := a.backend.fetcher.FetchCheckpoint(checkpointCtx)
		if err != nil {
			return nil, wrapFetchError(err)
		}
		hint.CommittedCount = max(head+1, checkpoint.CommittedCount())
	}
	return nil, a.checkAbsence(hint, indexedCount)
}

// searchBlock finds the index in the body, because the local index has only block numbers.
func (a *transactionAPI) searchBlock(ctx context.Context, format itemFormat, number uint64, hash ledger.Hash) (json.RawMessage, error) {
	index := -1
	fetchBody := func() (*content.Piece, error) {
		return a.backend.requirePiece(ctx, content.KindBody, content.ByNumber(number))
	}
	_, err := fetchAndEncode(ctx, fetchBody, func(block ledger.Block) (any, error) {
		body, err := ledger.DecodeBody(block.Body)
		if err == nil {
			index = slices.IndexFunc(body.Transactions, func(tx *types.Transaction) bool { return tx.Hash() == hash })
		}
		return nil, err
	})
	if index < 0 || err != nil {
		return nil, err
	}
	result, err := a.backend.encodeByPosition(ctx, format, hash, Position{number, uint64(index)})
	if result == nil && err == nil {
		err = wrapFetchError(fmt.Errorf("block %d was replaced during the call", number))
	}
	return result, err
}

// checkAbsence returns an error unless the index and the hint together exclude every block.
func (a *transactionAPI) checkAbsence(hint TransactionHint, indexedCount uint64) error {
	if hint.BlockNumber != nil {
		return fmt.Errorf("the upstream reports the transaction in block %d, but the verified block does not contain it", *hint.BlockNumber)
	}
	if hint.UpstreamError != nil {
		return keepErrorCode(hint.UpstreamError)
	}
	blockCount := max(hint.CommittedCount, a.backend.seenCount.Load())
	// The blocks from first to end-1 are the lowest that neither has searched.
	first, end := indexedCount, hint.SearchedFirst
	if first >= end {
		first, end = max(indexedCount, hint.SearchedEnd), blockCount
	}
	switch {
	case first >= end:
		return nil
	case a.index != nil:
		// The prefix is geth's message.
		return fmt.Errorf("transaction indexing is in progress: blocks %d-%d are not indexed", first, end-1)
	case first >= hint.SearchedFirst:
		return wrapFetchError(fmt.Errorf("the transaction was not found, but the upstream has not reached blocks %d-%d", first, end-1))
	default:
		return fmt.Errorf("the transaction was not found, but blocks %d-%d have no transaction index: start the endpoint with --index-transactions", first, end-1)
	}
}
