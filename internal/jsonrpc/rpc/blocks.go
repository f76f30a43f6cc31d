package rpc

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// blockAPI has the eth methods that read one block. The server derives each
// JSON-RPC name from the method name.
type blockAPI struct{ backend *backend }

func (a *blockAPI) GetHeaderByNumber(ctx context.Context, number gethrpc.BlockNumber) (ethjson.Object, error) {
	if number == gethrpc.PendingBlockNumber {
		return nil, nil
	}
	return fetchAndFormat(ctx, a.backend, content.KindHeader, selectNumber(number), ethjson.FormatHeader)
}

func (a *blockAPI) GetHeaderByHash(ctx context.Context, hash ledger.Hash) (ethjson.Object, error) {
	return fetchAndFormat(ctx, a.backend, content.KindHeader, selectHash(hash), ethjson.FormatHeader)
}

func (a *blockAPI) GetBlockByNumber(ctx context.Context, number gethrpc.BlockNumber, fullTransactions bool) (json.RawMessage, error) {
	return a.fetchBlock(ctx, selectNumber(number), fullTransactions)
}

func (a *blockAPI) GetBlockByHash(ctx context.Context, hash ledger.Hash, fullTransactions bool) (json.RawMessage, error) {
	return a.fetchBlock(ctx, selectHash(hash), fullTransactions)
}

func (a *blockAPI) GetBlockReceipts(ctx context.Context, selected selector) (json.RawMessage, error) {
	return findAndEncode(ctx, a.backend, content.KindBlock, selected, func(block ledger.Block) ([]ethjson.Object, error) {
		return a.backend.formatReceipts(ctx, block)
	})
}

func (b *backend) formatReceipts(ctx context.Context, block ledger.Block) ([]ethjson.Object, error) {
	ctx, cancel := b.applyTimeout(ctx)
	defer cancel()
	price, err := ethjson.FindBlobGasPrice(ctx, b.fetcher, block, b.chainConfig.Load(), b.getCurrentFork())
	if err != nil {
		return nil, wrapFetchError(err)
	}
	return ethjson.FormatReceipts(block, price)
}

// getCurrentFork returns the fork that the upstream reports, or nil.
func (b *backend) getCurrentFork() *ethjson.Fork {
	if b.proxy == nil {
		return nil
	}
	return b.proxy.GetCurrentFork()
}

func (a *blockAPI) GetBlockTransactionCountByNumber(ctx context.Context, number gethrpc.BlockNumber) (json.RawMessage, error) {
	return a.queryBody(ctx, selectNumber(number), countTransactions)
}

func (a *blockAPI) GetBlockTransactionCountByHash(ctx context.Context, hash ledger.Hash) (json.RawMessage, error) {
	return a.queryBody(ctx, selectHash(hash), countTransactions)
}

func (a *blockAPI) GetTransactionByBlockNumberAndIndex(ctx context.Context, number gethrpc.BlockNumber, index hexutil.Uint) (json.RawMessage, error) {
	return a.backend.encodeByIndex(ctx, formatTransaction, selectNumber(number), index)
}

func (a *blockAPI) GetTransactionByBlockHashAndIndex(ctx context.Context, hash ledger.Hash, index hexutil.Uint) (json.RawMessage, error) {
	return a.backend.encodeByIndex(ctx, formatTransaction, selectHash(hash), index)
}

func (a *blockAPI) GetUncleCountByBlockNumber(ctx context.Context, number gethrpc.BlockNumber) (json.RawMessage, error) {
	return a.queryBody(ctx, selectNumber(number), countUncles)
}

func (a *blockAPI) GetUncleCountByBlockHash(ctx context.Context, hash ledger.Hash) (json.RawMessage, error) {
	return a.queryBody(ctx, selectHash(hash), countUncles)
}

func (a *blockAPI) GetUncleByBlockNumberAndIndex(ctx context.Context, number gethrpc.BlockNumber, index hexutil.Uint) (json.RawMessage, error) {
	return a.queryBody(ctx, selectNumber(number), selectUncle(index))
}

func (a *blockAPI) GetUncleByBlockHashAndIndex(ctx context.Context, hash ledger.Hash, index hexutil.Uint) (json.RawMessage, error) {
	return a.queryBody(ctx, selectHash(hash), selectUncle(index))
}

func (a *blockAPI) fetchBlock(ctx context.Context, selected selector, fullTransactions bool) (json.RawMessage, error) {
	return findAndEncode(ctx, a.backend, content.KindBody, selected, func(block ledger.Block) (ethjson.Object, error) {
		return ethjson.FormatBlock(block, fullTransactions)
	})
}

// bodyQuery extracts a result from a block. nil is encoded as null.
type bodyQuery func(*types.Block) any

func (a *blockAPI) queryBody(ctx context.Context, selected selector, query bodyQuery) (json.RawMessage, error) {
	return findAndEncode(ctx, a.backend, content.KindBody, selected, func(block ledger.Block) (any, error) {
		decoded, err := ethjson.DecodeBlock(block)
		if err != nil {
			return nil, err
		}
		return query(decoded), nil
	})
}

func countTransactions(block *types.Block) any { return hexutil.Uint(len(block.Transactions())) }
func countUncles(block *types.Block) any       { return hexutil.Uint(len(block.Uncles())) }

func selectUncle(index hexutil.Uint) bodyQuery {
	return func(block *types.Block) any {
		if index >= hexutil.Uint(len(block.Uncles())) {
			return nil
		}
		return ethjson.FormatUncle(block.Uncles()[index])
	}
}
