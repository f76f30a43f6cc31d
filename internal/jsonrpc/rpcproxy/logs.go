package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// logFilter is the argument of eth_getLogs.
type logFilter struct {
	BlockHash *ledger.Hash         `json:"blockHash,omitempty"`
	FromBlock *gethrpc.BlockNumber `json:"fromBlock,omitempty"`
	ToBlock   *gethrpc.BlockNumber `json:"toBlock,omitempty"`
	Address   json.RawMessage      `json:"address,omitempty"`
	Topics    json.RawMessage      `json:"topics,omitempty"`
}

func (f logFilter) withRange(from, to gethrpc.BlockNumber) logFilter {
	f.FromBlock, f.ToBlock = &from, &to
	return f
}

// resolveBound applies the default, and replaces "earliest", which a pruned geth takes for its oldest block.
func resolveBound(bound *gethrpc.BlockNumber) gethrpc.BlockNumber {
	if number := *cmp.Or(bound, new(gethrpc.LatestBlockNumber)); number != gethrpc.EarliestBlockNumber {
		return number
	}
	return 0
}

// routeLogs takes the logs of committed blocks from the mesh. An upstream can omit some without
// an error, for example if it prunes receipts by contract, and no sample shows that it does not.
func (c *call) routeLogs(ctx context.Context, filter logFilter) reply {
	if filter.BlockHash != nil {
		return c.routeBlock(ctx, gethrpc.BlockNumberOrHash{BlockHash: filter.BlockHash})
	}
	from, to := resolveBound(filter.FromBlock), resolveBound(filter.ToBlock)
	if len(c.parameters) > 1 || from == gethrpc.PendingBlockNumber || to == gethrpc.PendingBlockNumber || from == gethrpc.LatestBlockNumber && to != from {
		return c.callMesh(ctx, c.parameters...) // It gives geth's error.
	}
	last, err := c.resolveLogBound(ctx, to)
	first := last
	if err == nil && from != to {
		first, err = c.resolveLogBound(ctx, from)
	}
	if _, isReply := errors.AsType[*callError](err); isReply { // The upstream lacks the tag, and has its own message for that.
		err = cmp.Or(c.callUpstream(ctx, c.parameters...).err, err)
	}
	if err != nil {
		return reply{err: err, source: sourceUpstream}
	}
	if to < 0 {
		c.minBlockCount = uint64(last) + 1
	} else if from < 0 {
		c.minBlockCount = uint64(first) + 1
	}
	return c.splitLogs(ctx, filter.withRange(first, last))
}

// resolveLogBound returns the upstream's block for a tag, or the mesh's while the upstream is behind the mesh.
func (c *call) resolveLogBound(ctx context.Context, bound gethrpc.BlockNumber) (gethrpc.BlockNumber, error) {
	if bound >= 0 {
		return bound, nil
	}
	blockCount, tagResponse, err := c.findBlockCountAndTag(ctx, bound)
	if err != nil {
		return 0, err
	}
	switch committedCount, err := c.findCommittedCount(ctx, blockCount); {
	case err != nil:
		return 0, err
	case bound == gethrpc.LatestBlockNumber:
		return gethrpc.BlockNumber(max(blockCount, committedCount) - 1), nil
	case blockCount < committedCount && c.checkpoint.Load().Size > 0:
		return gethrpc.BlockNumber(c.checkpoint.Load().Size - 1), nil
	}
	var block *blockSummary
	if err := tagResponse.decodeResult(&block); err != nil || block == nil {
		return 0, cmp.Or(err, error(errUnknownBlock))
	}
	return gethrpc.BlockNumber(block.Number), nil
}

// findBlockCountAndTag is findBlockCount, with the same server's block for any tag but "latest".
func (p *Proxy) findBlockCountAndTag(ctx context.Context, tag gethrpc.BlockNumber) (blockCount uint64, tagResponse upstreamResponse, err error) {
	if tag == gethrpc.LatestBlockNumber {
		blockCount, err = p.findBlockCount(ctx)
		return blockCount, tagResponse, err
	}
	responses, err := p.upstream.callBatch(ctx, p.upstream.createRequest("eth_blockNumber"), p.upstream.createRequest("eth_getBlockByNumber", tag, false))
	if err != nil {
		return 0, tagResponse, err
	}
	var head hexutil.Uint64
	err = responses[0].decodeResult(&head)
	return uint64(head) + 1, responses[1], err
}

// logBoundary is the end of the blocks whose logs come from the mesh.
type logBoundary struct {
	end gethrpc.BlockNumber
	// pendingHash is the hash of block end-1, or zero if that block is final.
	pendingHash ledger.Hash
}

// findLogBoundary returns the boundary for a query of the blocks from first to last. It includes the committed
// blocks that are not final, unless the mesh does not serve those by number or the upstream has replaced them.
func (p *Proxy) findLogBoundary(ctx context.Context, first, last uint64) (logBoundary, error) {
	finalCount, err := p.getFinalCount(ctx)
	if end := min(last+1, p.checkpoint.Load().CommittedCount()); end > max(first, finalCount) && p.checkpointError.Load() == nil {
		if hash, ok := p.findSharedHash(ctx, end-1); ok {
			return logBoundary{gethrpc.BlockNumber(end), hash}, nil
		}
	}
	return logBoundary{end: gethrpc.BlockNumber(finalCount)}, err
}

// findSharedHash returns the mesh's hash of block number, unless an upstream that is not behind the mesh has another.
func (p *Proxy) findSharedHash(ctx context.Context, number uint64) (hash ledger.Hash, ok bool) {
	piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(number))
	if err != nil {
		return hash, false
	}
	block, err := p.findBlockByNumber(ctx, number)
	return piece.Hash, err != nil || block.Hash == piece.Hash || p.isUpstreamBehind(ctx, number)
}

// routeBlockLogs answers a query by the hash of the upstream's block number.
func (c *call) routeBlockLogs(ctx context.Context, number uint64) reply {
	boundary, err := c.findLogBoundary(ctx, number, number)
	if err != nil {
		return reply{err: err, source: sourceMesh}
	} else if number < uint64(boundary.end) && cmp.Or(boundary.pendingHash, *c.blockHash) == *c.blockHash {
		return c.callMeshForBlock(ctx, number)
	}
	return c.routeNumber(ctx, number)
}

func (c *call) splitLogs(ctx context.Context, filter logFilter) reply {
	first, last := *filter.FromBlock, *filter.ToBlock
	boundary, err := c.findLogBoundary(ctx, uint64(first), uint64(last))
	switch {
	case err != nil:
		return reply{err: err, source: sourceMesh}
	case last < boundary.end || first > last:
		return c.callMesh(ctx, filter.withRange(first, last))
	case first >= boundary.end:
		return c.forwardLogs(ctx, filter, first, last)
	}
	// The upstream goes first, because it rejects a range beyond its head at once.
	newer := c.forwardLogs(ctx, filter, boundary.end, last)
	if newer.err != nil {
		return newer
	}
	older := c.callMesh(ctx, filter.withRange(first, boundary.end-1))
	if older.err != nil {
		return older
	}
	if err := c.checkLogBoundary(ctx, boundary); err != nil {
		return reply{err: err, source: sourceMixed}
	}
	result, err := concatenateLogs(older.result, newer.result)
	return reply{result, err, sourceMixed}
}

// checkLogBoundary fails unless the mesh and the upstream show the same block before boundary.end, so that their logs are of one chain.
func (p *Proxy) checkLogBoundary(ctx context.Context, boundary logBoundary) error {
	number := uint64(boundary.end - 1)
	piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(number))
	upstreamHash, _ := p.upstream.fetchBlockHash(ctx, number) // An error gives zero.
	isShared := err == nil && piece.Hash == upstreamHash
	if boundary.pendingHash != (ledger.Hash{}) && (!isShared || upstreamHash != boundary.pendingHash) {
		return fmt.Errorf("block %d was replaced or became unavailable during the query", number)
	} else if !isShared {
		return fmt.Errorf("the upstream's chain is not shown to contain final block %d", number)
	}
	return nil
}

// forwardLogs fails for blocks that the upstream has pruned or not reached. Some clients omit the logs of those without an error.
func (c *call) forwardLogs(ctx context.Context, filter logFilter, first, last gethrpc.BlockNumber) reply {
	// The head is read first, so that the query covers at least the blocks up to it.
	blockCount, err := c.findBlockCount(ctx)
	if err != nil {
		return reply{err: err, source: sourceUpstream}
	}
	end := min(max(blockCount, c.minBlockCount), uint64(last)+1)
	if rpc.CheckLogRangeSize(uint64(first), end-1) != nil { // The error must describe the whole query, which clients split by it.
		return reply{err: rpc.CheckLogRangeSize(uint64(*filter.FromBlock), uint64(last)), source: sourceMesh}
	}
	answer := c.callUpstream(ctx, filter.withRange(first, last))
	answer.err = suggestLogRange(answer.err, uint64(*filter.FromBlock), uint64(first), uint64(last))
	if answer.err == nil && uint64(first) < blockCount && c.isChainBehind(ctx, blockCount) {
		answer.err = fmt.Errorf("the mesh does not serve block %d, and the upstream, which lacks blocks %d-%d, may be on a replaced branch", first, blockCount, c.checkpoint.Load().BlockCount()-1)
	}
	if answer.err == nil && uint64(last) >= blockCount {
		var committedCount uint64
		if committedCount, answer.err = c.findCommittedCount(ctx, blockCount); blockCount < committedCount {
			answer.err = fmt.Errorf("the upstream has not reached blocks %d-%d", blockCount, committedCount-1)
		}
	}
	if answer.err == nil && uint64(last) >= blockCount { // The result may include blocks that arrived during the query.
		blockCount, answer.err = c.findBlockCount(ctx)
		end = max(end, min(blockCount, uint64(last)+1))
	}
	if answer.err != nil {
		return answer
	}
	if err := c.checkRangeLogs(ctx, answer.result, uint64(first), end); err != nil {
		answer.err = fmt.Errorf("the mesh does not serve the logs of blocks %d-%d, and the upstream does not show that it has all of them: %w", first, end-1, err)
	}
	return answer
}

// suggestLogRange makes the error of an oversized query for the blocks from first to last suggest a smaller range.
// That must start at queryFirst, where the client's query does, or the client would skip the mesh's blocks.
func suggestLogRange(err error, queryFirst, first, last uint64) error {
	refusal, isReply := errors.AsType[*callError](err)
	if !isReply {
		return err
	}
	message, _, hasSuggestion := strings.Cut(refusal.Message, rpc.RangeSuggestionPrefix)
	isOversized := strings.HasPrefix(message, oversizedReplyPrefix)
	switch {
	case (hasSuggestion || isOversized) && queryFirst < first:
		last = first - 1
	case isOversized && first < last:
		last = first + (last-first)/2
	default:
		return err
	}
	return &callError{Code: refusal.Code, Message: rpc.AppendRangeSuggestion(message, queryFirst, last)}
}

// concatenateLogs joins the mesh's array, which is compact JSON, and the upstream's.
func concatenateLogs(older, newer json.RawMessage) (json.RawMessage, error) {
	var newerLogs []struct{}
	switch err := json.Unmarshal(newer, &newerLogs); {
	case err != nil || newerLogs == nil:
		return nil, errNoLogArray
	case len(newerLogs) == 0:
		return older, nil
	case string(older) == "[]":
		return newer, nil
	}
	return slices.Concat(older[:len(older)-1], []byte(","), newer[1:]), nil
}
