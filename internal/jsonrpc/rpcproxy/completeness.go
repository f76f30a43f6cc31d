package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/history/source/ethrpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file checks that a result of the upstream's eth_getLogs omits no log.

const (
	// maxConcurrentChecks bounds the upstream calls, and so the connections, of one log query.
	maxConcurrentChecks = 8
	// headerBatchSize is the usual limit of providers.
	headerBatchSize = 100
)

var errNoLogArray = errors.New("the upstream's reply to eth_getLogs is not an array of logs")

// logCheck compares a result with the receipts that the upstream's headers commit to.
type logCheck struct {
	*Proxy
	matcher rpc.LogMatcher
	// logCounts has the number of logs in the result, by block hash. logCount is their sum.
	logCounts map[ledger.Hash]int
	logCount  int
}

func (c *call) createLogCheck(result json.RawMessage) (*logCheck, error) {
	var logs []struct{ BlockHash ledger.Hash }
	if json.Unmarshal(result, &logs) != nil || logs == nil {
		return nil, errNoLogArray
	}
	check := &logCheck{Proxy: c.Proxy, logCounts: map[ledger.Hash]int{}, logCount: len(logs)}
	for _, log := range logs {
		check.logCounts[log.BlockHash]++
	}
	return check, json.Unmarshal(c.parameters[0].(json.RawMessage), &check.matcher)
}

// checkBlockLogs fails unless result has every log of block that the call's filter selects.
func (c *call) checkBlockLogs(ctx context.Context, result json.RawMessage, block blockSummary) error {
	check, err := c.createLogCheck(result)
	if err != nil {
		return err
	}
	return check.checkBlock(ctx, block)
}

// checkRangeLogs is checkBlockLogs for the upstream's blocks from first to end-1. It also fails if result has logs of other blocks.
func (c *call) checkRangeLogs(ctx context.Context, result json.RawMessage, first, end uint64) error {
	check, err := c.createLogCheck(result)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var checkedCount atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	var batched map[uint64]blockSummary
	for number := first; number < end && groupCtx.Err() == nil; number++ {
		if (number-first)%headerBatchSize == 0 {
			batched = c.findBlocks(groupCtx, number, min(number+headerBatchSize, end))
		}
		block, isBatched := batched[number]
		group.Go(func() (err error) {
			if !isBatched {
				block, err = c.findBlockByNumber(groupCtx, number)
			}
			if err == nil {
				checkedCount.Add(int64(check.logCounts[block.Hash]))
				err = check.checkBlock(groupCtx, block)
			}
			if err != nil { // The code of an error reply belongs to another method, so it is dropped.
				return fmt.Errorf("block %d: %s", number, err.Error())
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	} else if otherCount := check.logCount - int(checkedCount.Load()); otherCount != 0 {
		return fmt.Errorf("%d logs belong to blocks that it has replaced", otherCount)
	}
	return nil
}

// findBlocks returns the blocks from first to end-1 that one batch yields. A server's limits can cut or refuse it.
func (p *Proxy) findBlocks(ctx context.Context, first, end uint64) map[uint64]blockSummary {
	var requests []upstreamRequest
	for number := first; number < end; number++ {
		requests = append(requests, p.upstream.createRequest("eth_getBlockByNumber", hexutil.Uint64(number), false))
	}
	responses, err := p.upstream.callBatch(ctx, requests...)
	if err != nil {
		return nil
	}
	blocks := map[uint64]blockSummary{}
	for i, response := range responses {
		if block := new(blockSummary); response.decodeResult(&block) == nil && block != nil {
			blocks[first+uint64(i)] = *block
		}
	}
	return blocks
}

func (l *logCheck) checkBlock(ctx context.Context, block blockSummary) error {
	expectedCount := 0
	if l.matcher.MatchBloom(&block.LogsBloom) {
		receipts, err := l.fetchVerifiedReceipts(ctx, block)
		if err != nil {
			return fmt.Errorf("eth_getBlockReceipts: %w", err)
		}
		expectedCount = l.matcher.CountLogs(receipts)
	}
	if logCount := l.logCounts[block.Hash]; logCount != expectedCount {
		return fmt.Errorf("it returned %d logs, expected %d", logCount, expectedCount)
	}
	return nil
}

func (p *Proxy) fetchVerifiedReceipts(ctx context.Context, block blockSummary) (receipts types.Receipts, err error) {
	if err := p.upstream.callMethod(ctx, (*ethrpc.ReceiptList)(&receipts), "eth_getBlockReceipts", block.Hash); err != nil {
		return nil, err
	}
	encoded, err := ledger.EncodeReceipts(receipts)
	if err != nil {
		return nil, err
	}
	return receipts, ledger.VerifyReceipts(&types.Header{ReceiptHash: block.ReceiptsRoot}, encoded)
}
