package ethrpc

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// readMethod is a set of calls that yields a block and its receipts.
type readMethod int

// The methods, cheapest first.
const (
	methodRaw readMethod = iota
	methodBlockReceipts
	methodTransactionReceipts
)

// listReadMethods returns the methods in the order to try them. One that the
// probes did not find comes last, since a probe can fail by chance.
func (s *Source) listReadMethods() []readMethod {
	switch {
	case s.hasDebugAPI:
		return []readMethod{methodRaw, methodBlockReceipts, methodTransactionReceipts}
	case s.hasBlockReceipts:
		return []readMethod{methodBlockReceipts, methodTransactionReceipts, methodRaw}
	}
	return []readMethod{methodTransactionReceipts, methodBlockReceipts, methodRaw}
}

// ReadBlock implements source.Source. It returns the first result that verifies,
// or else the first error. A further method can succeed after a reorganization
// between two calls, a reply above the server's size limit, or an encoding that
// the server has wrong.
func (s *Source) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	var firstErr error
	for _, method := range s.listReadMethods() {
		block, receipts, err := s.fetchBlock(ctx, method, hexutil.Uint64(number))
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			continue
		}
		encoded, err := encodeVerifiedBlock(block, receipts, number)
		if err == nil {
			return encoded, nil
		}
		firstErr = cmp.Or(firstErr, s.wrapError(number, err))
	}
	return ledger.Block{}, cmp.Or(ctx.Err(), firstErr)
}

func encodeVerifiedBlock(block *types.Block, replies []receiptReply, number uint64) (ledger.Block, error) {
	receipts := make(types.Receipts, len(replies))
	for i := range replies {
		receipts[i] = &replies[i].receipt
		if i < len(block.Transactions()) {
			receipts[i].Type = block.Transactions()[i].Type()
		}
	}
	encoded, err := ledger.EncodeBlock(block, receipts)
	if err != nil {
		return ledger.Block{}, err
	}
	header, err := ledger.VerifyBlock(encoded)
	if err == nil {
		return encoded, checkNumber(header, number)
	}
	if ledger.VerifyBody(block.Header(), encoded.Body) == nil && lacksStateRoots(block, receipts) {
		err = fmt.Errorf("the receipts lack the state roots that a block before Byzantium commits to, which reth and Erigon omit by default; "+
			"publish these blocks from era1 files with --source era:DIRECTORY (%w)", err)
	}
	return ledger.Block{}, err
}

// lacksStateRoots reports whether block may precede Byzantium, and its receipts
// have no state root but agree with the header's gas and bloom.
func lacksStateRoots(block *types.Block, receipts types.Receipts) bool {
	if block.BaseFee() != nil || len(receipts) == 0 || receipts[len(receipts)-1].CumulativeGasUsed != block.GasUsed() {
		return false
	}
	var merged types.Receipt
	for _, receipt := range receipts {
		if receipt.Type != types.LegacyTxType || len(receipt.PostState) > 0 {
			return false
		}
		merged.Logs = append(merged.Logs, receipt.Logs...)
	}
	return types.CreateBloom(&merged) == block.Bloom()
}

func checkNumber(header *types.Header, expected uint64) error {
	if !header.Number.IsUint64() || header.Number.Uint64() != expected {
		return fmt.Errorf("the reply is for block %d", header.Number)
	}
	return nil
}

func (s *Source) fetchBlock(ctx context.Context, method readMethod, number hexutil.Uint64) (*types.Block, []receiptReply, error) {
	var receipts []receiptReply
	if method == methodRaw {
		var reply rawBlockReply
		err := s.caller.executeCalls(ctx, newCall(&reply, "debug_getRawBlock", number), newCall(&receipts, "debug_getRawReceipts", number))
		return &reply.block, receipts, err
	}
	var reply blockReply
	calls := []*call{newCall(&reply, "eth_getBlockByNumber", number, true)}
	if method == methodBlockReceipts {
		calls = append(calls, newCall(&receipts, "eth_getBlockReceipts", number))
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return nil, nil, err
	}
	transactions, err := s.buildTransactions(ctx, reply.body.Transactions)
	if err != nil {
		return nil, nil, s.wrapError(uint64(number), err)
	}

	body := types.Body{Transactions: transactions}
	if reply.header.WithdrawalsHash != nil {
		body.Withdrawals = append(types.Withdrawals{}, reply.body.Withdrawals...)
	}
	calls = nil
	for i := range reply.body.Uncles {
		body.Uncles = append(body.Uncles, new(types.Header))
		calls = append(calls, newCall(body.Uncles[i], "eth_getUncleByBlockHashAndIndex", reply.hash, hexutil.Uint(i)))
	}
	if method == methodTransactionReceipts {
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

// buildTransactions asks for the encoding of each transaction whose JSON has lost
// information. Nethermind, for example, reduces an authorization's yParity to 0 or 1.
func (s *Source) buildTransactions(ctx context.Context, replies []transactionReply) (types.Transactions, error) {
	transactions := make(types.Transactions, len(replies))
	var calls []*call
	var buildErr error
	for i := range replies {
		var err error
		if transactions[i], err = replies[i].buildTransaction(); err != nil {
			buildErr = cmp.Or(buildErr, fmt.Errorf("the JSON of transaction %d cannot match the transactions root: %w", i, err))
			raw := new(rawTransactionReply)
			transactions[i], calls = &raw.transaction, append(calls, newCall(raw, "eth_getRawTransactionByHash", replies[i].Hash))
		}
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return nil, fmt.Errorf("%w; %w", buildErr, err)
	}
	return transactions, nil
}
