package rpcproxy

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxIndexProbeCount bounds the headers that one lookup reads to find a transaction. It exceeds Ethereum's usual 96 non-final blocks.
const maxIndexProbeCount = 128

type transactionLocation struct {
	// BlockNumber is nil for a transaction in the pool.
	BlockNumber      *hexutil.Uint64
	TransactionIndex *hexutil.Uint64
}

// transactionSearch is what one server reports about a transaction, and about the blocks that it has searched.
type transactionSearch struct {
	// location is nil for an unknown transaction.
	location   *transactionLocation
	blockCount uint64
	// capabilities is the result of eth_capabilities, or zero.
	capabilities struct {
		Tx struct {
			Disabled    bool
			OldestBlock *hexutil.Uint64
		}
	}
}

func (s transactionSearch) isMined() bool { return s.location != nil && s.location.BlockNumber != nil }

// searchTransaction sets only the location of a transaction that is mined.
func (p *Proxy) searchTransaction(ctx context.Context, hash ledger.Hash) (search transactionSearch, err error) {
	if err := p.upstream.callMethod(ctx, &search.location, "eth_getTransactionByHash", hash); err != nil || search.isMined() {
		return search, err
	}
	// Behind a load balancer, the head of one server is no evidence for the lookup of another.
	// It is read first, so that the lookup covers at least the blocks up to it.
	responses, err := p.upstream.callBatch(ctx,
		p.upstream.createRequest("eth_blockNumber"), p.upstream.createRequest("eth_getTransactionByHash", hash), p.upstream.createRequest("eth_capabilities"))
	if err != nil {
		return search, err
	}
	if head := new(hexutil.Uint64); responses[0].decodeResult(head) == nil { // With an unknown head, it covers none.
		search.blockCount = uint64(*head) + 1
	}
	_ = responses[2].decodeResult(&search.capabilities) // Not every client has the method.
	err = responses[1].decodeResult(&search.location)
	return search, err
}

// routeTransaction takes only the location of an old transaction from the upstream.
func (c *call) routeTransaction(ctx context.Context, hash ledger.Hash) reply {
	search, err := c.searchTransaction(ctx, hash)
	if err == nil && search.isMined() {
		number := uint64(*search.location.BlockNumber)
		hint := rpc.TransactionHint{BlockNumber: &number, Index: (*uint64)(search.location.TransactionIndex)}
		return c.routeNumber(rpc.WithTransactionHint(ctx, hint), number)
	}
	hint, isPooled := rpc.TransactionHint{SearchedEnd: search.blockCount}, err == nil && search.location != nil
	if err == nil {
		hint.CommittedCount, err = c.findCommittedCount(ctx, search.blockCount)
	}
	coversCommitted := err == nil && search.blockCount >= hint.CommittedCount
	if coversCommitted && c.isChainBehind(ctx, search.blockCount) {
		err = fmt.Errorf("the upstream's chain of %d blocks may be a replaced branch", search.blockCount)
	} else if coversCommitted && isPooled {
		return c.callUpstream(ctx, c.parameters...)
	} else if err == nil && !isPooled { // A transaction in the pool is in none of the upstream's blocks.
		hint.SearchedFirst, err = c.findIndexStart(ctx, search)
	}
	if err != nil {
		hint = rpc.TransactionHint{UpstreamError: err}
	}
	answer := c.callMesh(rpc.WithTransactionHint(ctx, hint), c.parameters...)
	if answer.isEmpty() && isPooled {
		return c.callUpstream(ctx, c.parameters...)
	} else if answer.isEmpty() {
		answer.source = sourceMixed
	}
	return answer
}

// findIndexStart returns the first block of the transaction index that search has used.
// An upstream that does not report it covers the non-final blocks if it finds the oldest transaction of those.
func (p *Proxy) findIndexStart(ctx context.Context, search transactionSearch) (uint64, error) {
	blockCount := search.blockCount
	if reported := search.capabilities.Tx; reported.Disabled {
		return blockCount, nil
	} else if reported.OldestBlock != nil {
		return uint64(*reported.OldestBlock), nil
	}
	first, err := p.getFinalCount(ctx)
	if err != nil {
		return 0, err
	}
	for number := first; number < blockCount; number++ {
		block, err := p.findBlockByNumber(ctx, number)
		if err != nil || number == first+maxIndexProbeCount {
			return blockCount, err
		}
		if len(block.Transactions) > 0 {
			var location transactionLocation
			if err := p.upstream.callMethod(ctx, &location, "eth_getTransactionByHash", block.Transactions[0]); err != nil || location.BlockNumber == nil {
				return blockCount, err
			}
			break
		}
	}
	return first, nil
}
