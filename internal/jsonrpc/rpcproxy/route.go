package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// call is one JSON-RPC call in progress.
type call struct {
	*Proxy
	mesh       http.Handler
	state      *requestState
	method     string
	parameters []any
	// blockHash is set if the call selects a block by hash.
	blockHash         *ledger.Hash
	requiresCanonical bool
	// minBlockCount is the number of blocks that the call's tags show to exist, whatever head a lagging server reports later.
	minBlockCount uint64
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
	if selected != 0 { // The mesh may be able to answer.
		ctx = withStallAbort(ctx)
	}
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
	case strings.HasSuffix(c.method, "_subscribe"): // Its notifications would arrive as the replies to other calls.
		return reply{err: &callError{Code: codeMethodNotFound, Message: "the only subscription method that is forwarded is eth_subscribe"}, source: sourceMesh}
	case c.method == "eth_newFilter" || c.method == "eth_getFilterLogs" || c.method == "eth_uninstallFilter":
		return c.routeFilter(ctx, encodedParameters)
	case selected == 0:
		c.replaceEarliest()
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
		c.requiresCanonical = selector.RequireCanonical
		return c.routeHash(ctx, hash)
	}
	number, ok := selector.Number()
	if !ok || number == gethrpc.EarliestBlockNumber {
		return c.callMesh(ctx, c.parameters...)
	}
	if number == gethrpc.PendingBlockNumber {
		return c.callUpstream(ctx, c.parameters...)
	} else if number < 0 {
		return c.routeTag(ctx, number)
	}
	return c.routeNumber(ctx, uint64(number))
}

// routeTag takes only the number of tag from an upstream that is behind the mesh, or lacks the result.
func (c *call) routeTag(ctx context.Context, tag gethrpc.BlockNumber) reply {
	isBehind := c.isUpstreamBehind(ctx, 0) // It goes first, because the upstream may catch up after its answer.
	answer := c.callUpstream(ctx, c.parameters...)
	if answer.err != nil || !answer.isEmpty() && !isBehind {
		return answer
	}
	number, err := c.resolveTag(ctx, tag)
	if hasErrorCode(err, codeServerError) && tag != gethrpc.LatestBlockNumber && answer.isEmpty() && c.isTagAbsent(ctx, tag) {
		return answer
	} else if err != nil {
		return reply{err: err, source: sourceUpstream}
	}
	c.parameters[0], c.minBlockCount = number, uint64(number)+1
	return c.routeNumber(ctx, uint64(number))
}

// isTagAbsent reports whether a server that has reached the committed blocks has no block for tag.
func (p *Proxy) isTagAbsent(ctx context.Context, tag gethrpc.BlockNumber) bool {
	blockCount, tagResponse, err := p.findBlockCountAndTag(ctx, tag)
	if err != nil {
		return false
	}
	var block *blockSummary
	if err := tagResponse.decodeResult(&block); block != nil || err != nil && !hasErrorCode(err, codeServerError) {
		return false
	}
	committedCount, err := p.findCommittedCount(ctx, blockCount)
	return err == nil && blockCount >= committedCount
}

func (c *call) routeHash(ctx context.Context, hash ledger.Hash) reply {
	c.blockHash = &hash
	block, err := c.findBlock(ctx, gethrpc.BlockNumberOrHash{BlockHash: &hash})
	if err == nil && getSubject(c.method) == subjectLogs {
		return c.routeBlockLogs(ctx, uint64(block.Number))
	} else if err == nil {
		return c.routeNumber(ctx, uint64(block.Number))
	}
	// A block that the mesh lacks may still exist if the upstream fails, and does if the upstream has pruned it.
	if !errors.Is(err, errUnknownBlock) {
		if _, meshErr := c.fetcher.Fetch(ctx, content.KindHeader, content.ByHash(hash)); meshErr != nil {
			return reply{err: fmt.Errorf("%s; the mesh: %w", err.Error(), meshErr), source: sourceUpstream}
		}
	}
	return c.callMesh(ctx, c.parameters...)
}

func (c *call) routeNumber(ctx context.Context, number uint64) reply {
	// While the boundary is unknown, the mesh answers for its final blocks only.
	boundary, err := c.getBoundary(ctx)
	if err != nil && c.preferUpstream {
		boundary, _ = c.getFinalCount(ctx)
	}
	if number < boundary {
		return c.callMeshForBlock(ctx, number)
	} else if err != nil {
		return reply{err: err, source: sourceMesh}
	} else if c.isUpstreamBehind(ctx, number) {
		return c.callMeshForBlock(ctx, number)
	}
	answer := c.callUpstream(ctx, c.parameters...)
	if c.isComplete(ctx, answer, number) || c.isRefusedAsReplaced(ctx, answer, number) {
		return answer
	}
	checkpoint, meshErr := c.getCheckpoint(ctx)
	committedCount := checkpoint.CommittedCount()
	if number >= committedCount && c.blockHash == nil && getSubject(c.method) == subjectBlock && answer.isEmpty() {
		blockCount, err := c.findBlockCount(ctx)
		if err == nil {
			committedCount, err = c.findCommittedCount(ctx, blockCount)
		}
		if err != nil {
			return reply{err: err, source: sourceMixed}
		} else if number >= max(blockCount, committedCount, c.minBlockCount) {
			return answer
		}
		// The upstream may have received the block after its first reply.
		if answer = c.callUpstream(ctx, c.parameters...); c.isComplete(ctx, answer, number) {
			return answer
		}
	}
	if number < committedCount || meshErr != nil {
		return c.callMeshForBlock(ctx, number)
	}
	answer.err = cmp.Or(answer.err, fmt.Errorf("the upstream's reply for block %d is incomplete, and the mesh does not have that block yet", number))
	return answer
}

// isRefusedAsReplaced reports whether answer is an error for a non-final block that must be canonical, and is not so on the upstream.
func (c *call) isRefusedAsReplaced(ctx context.Context, answer reply, number uint64) bool {
	if !c.requiresCanonical || answer.err == nil {
		return false
	} else if finalCount, _ := c.getFinalCount(ctx); number < finalCount { // An error gives 0.
		return false
	}
	canonical, err := c.findBlockByNumber(ctx, number)
	return err != nil || canonical.Hash != *c.blockHash
}

// callMeshForBlock never reports block number as absent, and a hash that the upstream has there only if the mesh has another block.
func (c *call) callMeshForBlock(ctx context.Context, number uint64) reply {
	answer := c.callMesh(ctx, c.parameters...)
	if !answer.isEmpty() || c.blockHash == nil && string(answer.result) == "[]" {
		return answer
	} else if c.blockHash == nil {
		if _, err := c.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(number)); err != nil {
			return reply{err: fmt.Errorf("the mesh does not serve block %d: %w", number, err), source: sourceMesh}
		}
		return c.callMesh(ctx, c.parameters...) // The block may have arrived after the first reply.
	}
	if c.allowsEmptyResult(answer) {
		if _, err := c.fetcher.Fetch(ctx, content.KindHeader, content.ByHash(*c.blockHash)); err == nil {
			return answer
		}
	}
	canonical, err := c.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(number))
	if err == nil && canonical.Hash != *c.blockHash {
		return answer
	}
	return reply{err: cmp.Or(err, fmt.Errorf("block %d exists, but the mesh did not return it by hash", number)), source: sourceMesh}
}
