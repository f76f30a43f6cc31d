package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file finds out which blocks and receipts the upstream has.

// maxHeadAge is the age up to which the upstream's head shows that it is in sync.
// With a clock that is 30 s slow, every later block is still under 2 minutes old.
const maxHeadAge = time.Minute

var errUnknownBlock = &callError{Code: codeServerError, Message: "unknown block"}

// ignoredValue decodes any JSON value without memory, so that an array can be counted.
type ignoredValue struct{}

func (*ignoredValue) UnmarshalJSON([]byte) error { return nil }

type blockSummary struct {
	Number       hexutil.Uint64
	Hash         ledger.Hash
	LogsBloom    types.Bloom
	ReceiptsRoot ledger.Hash
	Timestamp    hexutil.Uint64
	Transactions []ledger.Hash
	Uncles       []ledger.Hash
}

func (b blockSummary) isRecent() bool {
	return time.Since(time.Unix(int64(b.Timestamp), 0)).Abs() <= maxHeadAge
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

func (p *Proxy) findBlockByNumber(ctx context.Context, number uint64) (blockSummary, error) {
	return p.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(gethrpc.BlockNumber(number)))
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

// findCommittedCount returns the number of blocks that the mesh has committed, as evidence that no other block exists
// beyond the upstream's blockCount. That needs a recent head on the upstream, or else a checkpoint that is fresh now.
func (p *Proxy) findCommittedCount(ctx context.Context, blockCount uint64) (uint64, error) {
	if blockCount > 0 {
		if head, err := p.findBlockByNumber(ctx, blockCount-1); err == nil && head.isRecent() {
			return p.checkpoint.Load().CommittedCount(), nil
		}
	}
	// Both the latest block and ErrNotYetAvailable need a fresh checkpoint.
	if _, err := p.fetcher.Fetch(ctx, content.KindHeader, content.Latest()); err != nil && !errors.Is(err, client.ErrNotYetAvailable) {
		return 0, fmt.Errorf("the upstream has no block of the last %s, and the mesh cannot tell whether later blocks exist: %w", maxHeadAge, err)
	}
	checkpoint, err := p.refreshCheckpoint(ctx)
	return checkpoint.CommittedCount(), err
}

// isUpstreamBehind reports whether the mesh has signed block number, and the upstream's head is unknown or isChainBehind holds for it.
func (p *Proxy) isUpstreamBehind(ctx context.Context, number uint64) bool {
	if number >= p.checkpoint.Load().BlockCount() {
		return false
	}
	blockCount, err := p.findBlockCount(ctx)
	return err != nil || number < max(blockCount, p.checkpoint.Load().CommittedCount()) && p.isChainBehind(ctx, blockCount)
}

// isChainBehind reports whether the upstream's chain of blockCount blocks ends below the committed blocks, or below the signed ones
// in another block than theirs. It may then have stalled on a branch that the ledger has replaced, so its blocks are no evidence against the mesh.
func (p *Proxy) isChainBehind(ctx context.Context, blockCount uint64) bool {
	checkpoint := p.checkpoint.Load()
	if blockCount < checkpoint.CommittedCount() {
		return true
	} else if blockCount >= checkpoint.BlockCount() {
		return false
	}
	signedHash, isUnconfirmed := checkpoint.GetUnconfirmedHash(blockCount - 1)
	if !isUnconfirmed {
		piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(blockCount-1))
		if err != nil {
			return true
		}
		signedHash = piece.Hash
	}
	head, err := p.findBlockByNumber(ctx, blockCount-1)
	return err != nil || head.Hash != signedHash
}

// allowsEmptyResult reports whether an existing block can give the empty result of answer.
func (c *call) allowsEmptyResult(answer reply) bool {
	return strings.HasSuffix(c.method, "AndIndex") || string(answer.result) == "[]"
}

// isComplete reports whether the upstream's answer about block number agrees with its own copy of that block.
func (c *call) isComplete(ctx context.Context, answer reply, number uint64) bool {
	isReceiptList, isLogList := strings.HasSuffix(c.method, "Receipts"), getSubject(c.method) == subjectLogs
	if answer.err != nil || answer.isEmpty() && !c.allowsEmptyResult(answer) {
		return false
	} else if getSubject(c.method) == subjectTransaction { // A server that lacks the block can have the transaction in its pool.
		var location transactionLocation
		return json.Unmarshal(answer.result, &location) != nil || location.BlockNumber != nil // A raw transaction is a string.
	} else if !answer.isEmpty() && !isReceiptList && !isLogList {
		return true
	}
	block, err := c.findBlock(ctx, gethrpc.BlockNumberOrHash{BlockHash: c.blockHash, BlockNumber: new(gethrpc.BlockNumber(number))})
	switch {
	case err != nil:
		return false
	case isReceiptList:
		var receipts []ignoredValue
		return json.Unmarshal(answer.result, &receipts) == nil && len(receipts) >= len(block.Transactions)
	case isLogList:
		return c.checkBlockLogs(ctx, answer.result, block) == nil
	}
	return c.isIndexOutOfRange(block)
}

// isIndexOutOfRange reports whether block has no transaction or uncle at the index that is the call's last parameter.
func (c *call) isIndexOutOfRange(block blockSummary) bool {
	elements := block.Transactions
	if strings.Contains(c.method, "Uncle") {
		elements = block.Uncles
	}
	var index hexutil.Uint64
	encoded, _ := c.parameters[len(c.parameters)-1].(json.RawMessage)
	return json.Unmarshal(encoded, &index) == nil && uint64(index) >= uint64(len(elements))
}
