package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// call is one JSON-RPC call in progress.
type call struct {
	*Proxy
	mesh       http.Handler
	state      *requestState
	method     string
	parameters []any
}

func (c *call) routeCall(ctx context.Context, encodedParameters json.RawMessage) reply {
	var parameters []json.RawMessage
	if encodedParameters != nil && json.Unmarshal(encodedParameters, &parameters) != nil {
		return reply{err: &callError{Code: codeInvalidParams, Message: "non-array args"}, source: sourceMesh}
	}
	for _, parameter := range parameters {
		c.parameters = append(c.parameters, parameter)
	}
	selected := getSubject(c.method)
	switch isAllowed := c.allowed.matchMethod(c.method); {
	case !isAllowed:
		answer := c.callMesh(ctx, c.parameters...)
		if hasErrorCode(answer.err, codeMethodNotFound) {
			// This is geth's message for a disabled method.
			answer.err = &callError{Code: codeMethodNotFound, Message: fmt.Sprintf("the method %s does not exist/is not available", c.method)}
		}
		return answer
	case c.method == "eth_subscribe" || c.method == "eth_unsubscribe":
		return c.routeSubscription(ctx, encodedParameters)
	case selected == 0:
		return c.callUpstream(ctx, c.parameters...)
	case len(parameters) == 0:
		return c.callMesh(ctx)
	case selected == subjectBlock:
		return decodeAndRoute(ctx, c, parameters[0], c.routeBlock)
	case selected == subjectTransaction:
		return decodeAndRoute(ctx, c, parameters[0], c.routeTransaction)
	default:
		return decodeAndRoute(ctx, c, parameters[0], c.routeLogs)
	}
}

// decodeAndRoute leaves an invalid parameter to the mesh, which gives geth's error.
func decodeAndRoute[T any](ctx context.Context, c *call, parameter json.RawMessage, route func(context.Context, T) reply) reply {
	var decoded *T
	if json.Unmarshal(parameter, &decoded) != nil || decoded == nil {
		return c.callMesh(ctx, c.parameters...)
	}
	return route(ctx, *decoded)
}

func hasErrorCode(err error, code int) bool {
	coded, ok := errors.AsType[*callError](err)
	return ok && coded.Code == code
}

func (c *call) callUpstream(ctx context.Context, parameters ...any) reply {
	answer := reply{source: sourceUpstream}
	answer.err = c.upstream.callMethod(ctx, &answer.result, c.method, parameters...)
	return answer
}

func (c *call) callMesh(ctx context.Context, parameters ...any) reply {
	var response struct {
		Result json.RawMessage
		Error  *callError
	}
	encoded, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": c.method, "params": parameters})
	if err == nil {
		encoded, err = rpc.ExecuteRequest(ctx, c.mesh, encoded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &response)
	}
	if response.Error != nil {
		err = response.Error
	}
	return reply{response.Result, err, sourceMesh}
}

func (c *call) routeBlock(ctx context.Context, selector gethrpc.BlockNumberOrHash) reply {
	if hash, ok := selector.Hash(); ok {
		block, err := c.findBlock(ctx, selector)
		if err == nil {
			return c.routeNumber(ctx, uint64(block.Number))
		}
		// While the upstream fails, a block that the mesh lacks may still exist.
		if !errors.Is(err, errUnknownBlock) && !hasErrorCode(err, codePrunedHistory) {
			if _, meshErr := c.fetcher.Fetch(ctx, content.KindHeader, content.ByHash(hash)); meshErr != nil {
				return reply{err: err, source: sourceUpstream}
			}
		}
		return c.callMesh(ctx, c.parameters...)
	}
	switch number, ok := selector.Number(); {
	case !ok || number == gethrpc.EarliestBlockNumber:
		return c.callMesh(ctx, c.parameters...)
	case number < 0:
		return c.callUpstream(ctx, c.parameters...)
	default:
		return c.routeNumber(ctx, uint64(number))
	}
}

func (c *call) routeNumber(ctx context.Context, number uint64) reply {
	// While the boundary is unknown, the mesh answers for its final blocks only.
	boundary, err := c.getBoundary(ctx)
	if err != nil && c.preferUpstream {
		boundary, _ = c.fetchFinalCount(ctx)
	}
	switch {
	case number < boundary:
		return c.callMesh(ctx, c.parameters...)
	case err != nil:
		return reply{err: err, source: sourceMesh}
	default:
		return c.callUpstream(ctx, c.parameters...)
	}
}

// routeTransaction takes only the location of an old transaction from the upstream.
func (c *call) routeTransaction(ctx context.Context, hash ledger.Hash) reply {
	var location *struct{ BlockNumber *hexutil.Uint64 }
	err := c.upstream.callMethod(ctx, &location, "eth_getTransactionByHash", hash)
	if err == nil && location != nil {
		if location.BlockNumber == nil { // It is in the transaction pool.
			return c.callUpstream(ctx, c.parameters...)
		}
		number := uint64(*location.BlockNumber)
		return c.routeNumber(rpc.WithTransactionHint(ctx, rpc.TransactionHint{BlockNumber: &number}), number)
	}
	var absentFrom uint64
	if err == nil {
		absentFrom, err = c.findIndexStart(ctx)
	}
	answer := c.callMesh(rpc.WithTransactionHint(ctx, rpc.TransactionHint{AbsentFrom: &absentFrom}), c.parameters...)
	// While the upstream fails, a transaction that the index lacks may still exist.
	if isAbsent := string(answer.result) == "null" || string(answer.result) == `"0x"`; isAbsent && err != nil {
		return reply{err: err, source: sourceUpstream}
	} else if isAbsent {
		answer.source = sourceMixed
	}
	return answer
}

// findIndexStart returns the first block of the upstream's transaction index. An upstream
// that does not report it is assumed to cover the blocks that are not final in the mesh.
func (c *call) findIndexStart(ctx context.Context) (uint64, error) {
	var capabilities struct {
		Tx struct{ OldestBlock *hexutil.Uint64 }
	}
	if c.upstream.callMethod(ctx, &capabilities, "eth_capabilities") == nil && capabilities.Tx.OldestBlock != nil {
		return uint64(*capabilities.Tx.OldestBlock), nil
	}
	return c.fetchFinalCount(ctx)
}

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
		return c.callUpstream(ctx, c.parameters...)
	}
	boundary, err := c.getBoundary(ctx)
	if err != nil {
		return reply{err: err, source: sourceMesh}
	}
	if uint64(from) >= boundary {
		return c.callUpstream(ctx, filter.withRange(from, to))
	}
	if to < 0 {
		last, err := c.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(to))
		if err != nil {
			return reply{err: err, source: sourceUpstream}
		}
		to = gethrpc.BlockNumber(last.Number)
	}
	if uint64(to) < boundary {
		return c.callMesh(ctx, filter.withRange(from, to))
	}
	// The upstream goes first, because it rejects a range beyond its head at once.
	newer := c.callUpstream(ctx, filter.withRange(gethrpc.BlockNumber(boundary), to))
	if newer.err != nil {
		return newer
	}
	older := c.callMesh(ctx, filter.withRange(from, gethrpc.BlockNumber(boundary-1)))
	if older.err != nil {
		return older
	}
	result, err := concatenateLogs(older.result, newer.result)
	return reply{result, err, sourceMixed}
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
