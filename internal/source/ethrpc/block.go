package ethrpc

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// verifyAttemptCount allows for a reorganization between the calls for a block
// and for its receipts. Asking for both by number saves a round trip.
const verifyAttemptCount = 3

// ReadBlock implements source.Source.
func (s *Source) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	read := s.readJSONBlock
	if s.hasDebugAPI {
		read = s.readRawBlock
	}
	for attempt := 1; ; attempt++ {
		block, receipts, err := read(ctx, hexutil.Uint64(number))
		if err != nil {
			return ledger.Block{}, err
		}
		encoded, err := encodeVerifiedBlock(block, receipts, number)
		if err == nil {
			return encoded, nil
		}
		if attempt == verifyAttemptCount {
			return ledger.Block{}, s.wrapError(number, err)
		}
	}
}

func encodeVerifiedBlock(block *types.Block, replies []receiptReply, number uint64) (ledger.Block, error) {
	receipts := make(types.Receipts, len(replies))
	for i := range replies {
		receipts[i] = &replies[i].receipt
	}
	encoded, err := ledger.EncodeBlock(block, receipts)
	if err != nil {
		return ledger.Block{}, err
	}
	header, err := ledger.VerifyBlock(encoded)
	if err != nil {
		return ledger.Block{}, err
	}
	return encoded, checkNumber(header, number)
}

func checkNumber(header *types.Header, expected uint64) error {
	if !header.Number.IsUint64() || header.Number.Uint64() != expected {
		return fmt.Errorf("the reply is for block %d", header.Number)
	}
	return nil
}

func (s *Source) readRawBlock(ctx context.Context, number hexutil.Uint64) (*types.Block, []receiptReply, error) {
	var reply rawBlockReply
	var receipts []receiptReply
	err := s.caller.executeCalls(ctx, newCall(&reply, "debug_getRawBlock", number), newCall(&receipts, "debug_getRawReceipts", number))
	return &reply.block, receipts, err
}

func (s *Source) readJSONBlock(ctx context.Context, number hexutil.Uint64) (*types.Block, []receiptReply, error) {
	var reply blockReply
	var receipts []receiptReply
	calls := []*call{newCall(&reply, "eth_getBlockByNumber", number, true)}
	if s.hasBlockReceipts {
		calls = append(calls, newCall(&receipts, "eth_getBlockReceipts", number))
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return nil, nil, err
	}

	body := types.Body{Transactions: reply.body.Transactions}
	if reply.header.WithdrawalsHash != nil {
		body.Withdrawals = append(types.Withdrawals{}, reply.body.Withdrawals...)
	}
	calls = nil
	for i := range reply.body.Uncles {
		body.Uncles = append(body.Uncles, new(types.Header))
		calls = append(calls, newCall(body.Uncles[i], "eth_getUncleByBlockHashAndIndex", reply.hash, hexutil.Uint(i)))
	}
	if !s.hasBlockReceipts {
		receipts = make([]receiptReply, len(body.Transactions))
		for i, transaction := range body.Transactions {
			calls = append(calls, newCall(&receipts[i], "eth_getTransactionReceipt", transaction.Hash()))
		}
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return nil, nil, err
	}
	return types.NewBlockWithHeader(&reply.header).WithBody(body), receipts, nil
}
