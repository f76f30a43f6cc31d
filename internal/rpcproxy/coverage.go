package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file finds out which blocks, transactions and receipts the upstream has.

// maxProbeCount bounds the headers that one log query reads to find a block with logs.
const maxProbeCount = 32

var errUnknownBlock = &callError{Code: codeServerError, Message: "unknown block"}

// ignoredValue decodes any JSON value without memory, so that an array can be counted.
type ignoredValue struct{}

func (*ignoredValue) UnmarshalJSON([]byte) error { return nil }

type blockSummary struct {
	Number       hexutil.Uint64
	Hash         ledger.Hash
	LogsBloom    types.Bloom
	Transactions []ignoredValue
}

// findBlock resolves selector on the upstream.
func (p *Proxy) findBlock(ctx context.Context, selector gethrpc.BlockNumberOrHash) (blockSummary, error) {
	method, parameter := "eth_getBlockByNumber", any(selector.BlockNumber)
	if selector.BlockHash != nil {
		method, parameter = "eth_getBlockByHash", selector.BlockHash
	}
	var block *blockSummary
	if err := p.upstream.callMethod(ctx, &block, method, parameter, false); err != nil {
		return blockSummary{}, err
	} else if block == nil {
		return blockSummary{}, errUnknownBlock
	}
	return *block, nil
}

// resolveTag returns the number of the upstream's block for tag, which may already be a number.
func (p *Proxy) resolveTag(ctx context.Context, tag gethrpc.BlockNumber) (gethrpc.BlockNumber, error) {
	if tag >= 0 {
		return tag, nil
	}
	block, err := p.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(tag))
	return gethrpc.BlockNumber(block.Number), err
}

// findBlockCount returns one more than the number of the upstream's head.
func (p *Proxy) findBlockCount(ctx context.Context) (uint64, error) {
	var head hexutil.Uint64
	if err := p.upstream.callMethod(ctx, &head, "eth_blockNumber"); err != nil {
		return 0, err
	}
	return uint64(head) + 1, nil
}

// capabilities is the result of eth_capabilities.
type capabilities struct {
	Tx, Receipts struct {
		Disabled    bool
		OldestBlock *hexutil.Uint64
	}
}

// findCapabilities returns the zero value if the upstream does not report any.
func (p *Proxy) findCapabilities(ctx context.Context) (reported capabilities, err error) {
	if err := p.upstream.callMethod(ctx, &reported, "eth_capabilities"); errors.Is(err, errUpstreamUnavailable) {
		return capabilities{}, err
	}
	return reported, nil
}

// findIndexStart returns the first block of the transaction index of an upstream with blockCount blocks.
// An upstream that does not report it is assumed to cover the blocks that are not final in the mesh.
func (p *Proxy) findIndexStart(ctx context.Context, blockCount uint64) (uint64, error) {
	switch reported, err := p.findCapabilities(ctx); {
	case err != nil || reported.Tx.Disabled:
		return blockCount, err
	case reported.Tx.OldestBlock != nil:
		return uint64(*reported.Tx.OldestBlock), nil
	}
	return p.getFinalCount(ctx)
}

// hasLogsFrom reports whether the upstream has the logs of the blocks from first to end-1. Pruning
// removes the oldest receipts, so the first block whose bloom shows logs stands for all later ones.
// The result is not cached, and also holds for earlier queries, because pruning continues.
func (p *Proxy) hasLogsFrom(ctx context.Context, first, end uint64) bool {
	for number := first; number < end; number++ {
		if number == first+maxProbeCount {
			reported, _ := p.findCapabilities(ctx) // An error gives the zero value.
			return reported.Receipts.OldestBlock != nil && uint64(*reported.Receipts.OldestBlock) <= number
		}
		block, err := p.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(gethrpc.BlockNumber(number)))
		if errors.Is(err, errUnknownBlock) && number > first {
			break // No block up to the upstream's head has logs.
		} else if err != nil || block.LogsBloom != (types.Bloom{}) {
			return err == nil && p.hasLogs(ctx, block)
		}
	}
	return true
}

func (p *Proxy) hasLogs(ctx context.Context, block blockSummary) bool {
	var logs []ignoredValue
	return block.LogsBloom == types.Bloom{} || p.upstream.callMethod(ctx, &logs, "eth_getLogs", logFilter{BlockHash: &block.Hash}) == nil && len(logs) > 0
}

// allowsEmptyResult reports whether an existing block can give the empty result of answer.
func (c *call) allowsEmptyResult(answer reply) bool {
	return strings.HasSuffix(c.method, "AndIndex") || string(answer.result) == "[]"
}

// isComplete reports whether the upstream's answer about block number agrees with its own copy of that block.
func (c *call) isComplete(ctx context.Context, answer reply, number uint64) bool {
	isReceiptList := strings.HasSuffix(c.method, "Receipts")
	if answer.err != nil || answer.isEmpty() && !c.allowsEmptyResult(answer) {
		return false
	} else if !answer.isEmpty() && !isReceiptList {
		return true
	}
	block, err := c.findBlock(ctx, gethrpc.BlockNumberOrHash{BlockHash: c.blockHash, BlockNumber: new(gethrpc.BlockNumber(number))})
	if err == nil && isReceiptList {
		var receipts []ignoredValue
		return json.Unmarshal(answer.result, &receipts) == nil && len(receipts) >= len(block.Transactions)
	}
	return err == nil && (getSubject(c.method) != subjectLogs || c.hasLogs(ctx, block))
}
