package rpcproxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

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

func (c *call) routeLogs(ctx context.Context, filter logFilter) reply {
	if filter.BlockHash != nil {
		return c.routeBlock(ctx, gethrpc.BlockNumberOrHash{BlockHash: filter.BlockHash})
	}
	from, to := resolveBound(filter.FromBlock), resolveBound(filter.ToBlock)
	if len(c.parameters) > 1 || to == gethrpc.PendingBlockNumber {
		return c.callMesh(ctx, c.parameters...) // It gives geth's error.
	}
	if from < 0 {
		answer := c.callUpstream(ctx, c.parameters...)
		if answer.err != nil || from == gethrpc.PendingBlockNumber {
			return answer
		}
		first, err := c.resolveTag(ctx, from)
		if err != nil {
			return reply{err: err, source: sourceUpstream}
		}
		return c.addPrunedLogs(ctx, answer, filter, first, to)
	}
	boundary, err := c.getBoundary(ctx)
	if err != nil {
		return reply{err: err, source: sourceMesh}
	}
	return c.splitLogs(ctx, filter, from, gethrpc.BlockNumber(boundary), to, c.forwardCheckedLogs)
}

// logSource answers a log query for the blocks from from to to. Only to can be a tag.
type logSource func(ctx context.Context, filter logFilter, from, to gethrpc.BlockNumber) reply

// splitLogs takes the logs of the blocks below boundary from the mesh, and the others from forward.
func (c *call) splitLogs(ctx context.Context, filter logFilter, from, boundary, to gethrpc.BlockNumber, forward logSource) reply {
	if from >= boundary {
		return forward(ctx, filter, from, to)
	}
	to, err := c.resolveTag(ctx, to)
	if err != nil {
		return reply{err: err, source: sourceUpstream}
	}
	if to < boundary {
		return c.callMesh(ctx, filter.withRange(from, to))
	}
	// The upstream goes first, because it rejects a range beyond its head at once.
	newer := forward(ctx, filter, boundary, to)
	if newer.err != nil {
		return newer
	}
	older := c.callMesh(ctx, filter.withRange(from, boundary-1))
	if older.err != nil {
		return older
	}
	result, err := concatenateLogs(older.result, newer.result)
	if newer.source == sourceMesh {
		return reply{result, err, sourceMesh}
	}
	return reply{result, err, sourceMixed}
}

func (c *call) forwardLogs(ctx context.Context, filter logFilter, from, to gethrpc.BlockNumber) reply {
	return c.callUpstream(ctx, filter.withRange(from, to))
}

// forwardCheckedLogs lets the mesh answer for the blocks that the upstream has pruned
// or not reached. Some clients omit the logs of those without an error.
func (c *call) forwardCheckedLogs(ctx context.Context, filter logFilter, from, to gethrpc.BlockNumber) reply {
	meshEnd := gethrpc.BlockNumber(c.getCommittedCount(ctx))
	if from < meshEnd && from <= to {
		// The head is read first, so that the query covers at least the blocks up to it.
		if count, err := c.findBlockCount(ctx); err != nil || count <= uint64(min(to, meshEnd-1)) {
			return c.splitLogs(ctx, filter, from, meshEnd, to, c.forwardLogs)
		}
	}
	answer := c.forwardLogs(ctx, filter, from, to)
	if answer.err == nil {
		return c.addPrunedLogs(ctx, answer, filter, from, to)
	}
	// Clients differ in their error for pruned receipts.
	if from < meshEnd && !c.hasLogsFrom(ctx, uint64(from), uint64(meshEnd)) {
		if fallback := c.splitLogs(ctx, filter, from, meshEnd, to, c.forwardLogs); fallback.err == nil {
			return fallback
		}
	}
	return answer
}

// addPrunedLogs completes the upstream's answer with the mesh's logs of the blocks
// before its first log, unless the upstream shows that it has searched those.
func (c *call) addPrunedLogs(ctx context.Context, answer reply, filter logFilter, from, to gethrpc.BlockNumber) reply {
	end := c.getCommittedCount(ctx)
	if to >= 0 {
		end = min(end, uint64(to)+1)
	}
	if number, ok := findFirstLogNumber(answer.result); ok {
		end = min(end, number)
	}
	if c.hasLogsFrom(ctx, uint64(from), end) {
		return answer
	}
	return c.splitLogs(ctx, filter, from, gethrpc.BlockNumber(end), to, func(_ context.Context, _ logFilter, _, _ gethrpc.BlockNumber) reply { return answer })
}

// findFirstLogNumber returns the block number of the first element of logs, without decoding the others.
func findFirstLogNumber(logs json.RawMessage) (number uint64, ok bool) {
	var first struct{ BlockNumber hexutil.Uint64 }
	decoder := json.NewDecoder(bytes.NewReader(logs))
	token, _ := decoder.Token() // An error gives no token.
	ok = token == json.Delim('[') && decoder.Decode(&first) == nil
	return uint64(first.BlockNumber), ok
}

// concatenateLogs joins the mesh's array, which is compact JSON, and the upstream's.
func concatenateLogs(older, newer json.RawMessage) (json.RawMessage, error) {
	var newerLogs []struct{}
	switch err := json.Unmarshal(newer, &newerLogs); {
	case err != nil || newerLogs == nil:
		return nil, errors.New("the upstream's reply to eth_getLogs is not an array of logs")
	case len(newerLogs) == 0:
		return older, nil
	case string(older) == "[]":
		return newer, nil
	}
	return slices.Concat(older[:len(older)-1], []byte(","), newer[1:]), nil
}
