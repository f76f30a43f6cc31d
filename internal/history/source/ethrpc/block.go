package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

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
	var firstErr, upgradeErr error
	for _, method := range s.listReadMethods() {
		block, receipts, err := s.fetchBlock(ctx, method, hexutil.Uint64(number))
		if err == nil {
			if block.Receipts, err = encodeVerifiedReceipts(block, receipts, number); err == nil {
				return block, nil
			}
			err = s.wrapError(number, err)
		}
		firstErr = cmp.Or(firstErr, err)
		if errors.Is(err, ledger.ErrUpgradeRequired) {
			upgradeErr = cmp.Or(upgradeErr, err)
		}
	}
	return ledger.Block{}, cmp.Or(ctx.Err(), upgradeErr, firstErr)
}

// encodeVerifiedReceipts returns the receipts of block, after verifying all three pieces.
func encodeVerifiedReceipts(block ledger.Block, replies []receiptReply, number uint64) ([]byte, error) {
	transactionTypes, err := listTransactionTypes(block.Body)
	if err != nil {
		return nil, fmt.Errorf("decode body: %w", err)
	}
	if len(replies) != len(transactionTypes) {
		return nil, fmt.Errorf("it has %d transactions and %d receipts", len(transactionTypes), len(replies))
	}
	receipts := make(types.Receipts, len(replies))
	for i := range replies {
		receipts[i] = &replies[i].receipt
		receipts[i].Type = transactionTypes[i]
	}
	if block.Receipts, err = ledger.EncodeReceipts(receipts); err != nil {
		return nil, err
	}
	header, err := ledger.VerifySourceBlock(block)
	if err == nil {
		return block.Receipts, checkNumber(header.Number.Uint64(), number)
	}
	header, headerErr := ledger.DecodeHeader(block.Header)
	if headerErr == nil && ledger.VerifyBody(header, block.Body) == nil && lacksStateRoots(header, receipts) {
		err = fmt.Errorf("the receipts lack the state roots that a block before Byzantium commits to, which reth and Erigon omit by default; "+
			"publish these blocks from era1 files with --source era:DIRECTORY (%w)", err)
	}
	return nil, err
}

func listTransactionTypes(body []byte) ([]byte, error) {
	var fields struct {
		Transactions []rlp.RawValue
		Rest         []rlp.RawValue `rlp:"tail"`
	}
	if err := rlp.DecodeBytes(body, &fields); err != nil {
		return nil, err
	}
	transactionTypes := make([]byte, len(fields.Transactions))
	for i, item := range fields.Transactions {
		if envelope, _, err := rlp.SplitString(item); err == nil && len(envelope) > 0 {
			transactionTypes[i] = getEnvelopeType(envelope)
		}
	}
	return transactionTypes, nil
}

// lacksStateRoots reports whether header may precede Byzantium, and its receipts
// have no state root but agree with the header's gas and bloom.
func lacksStateRoots(header *types.Header, receipts types.Receipts) bool {
	if header.BaseFee != nil || len(receipts) == 0 || receipts[len(receipts)-1].CumulativeGasUsed != header.GasUsed {
		return false
	}
	var merged types.Receipt
	for _, receipt := range receipts {
		if receipt.Type != types.LegacyTxType || len(receipt.PostState) > 0 {
			return false
		}
		merged.Logs = append(merged.Logs, receipt.Logs...)
	}
	return types.CreateBloom(&merged) == header.Bloom
}

func checkNumber(number, expected uint64) error {
	if number != expected {
		return fmt.Errorf("the reply is for block %d", number)
	}
	return nil
}

// fetchBlock returns the unverified header and body, and the receipts.
func (s *Source) fetchBlock(ctx context.Context, method readMethod, number hexutil.Uint64) (block ledger.Block, receipts []receiptReply, err error) {
	if method != methodRaw {
		return s.fetchJSONBlock(ctx, method, number)
	}
	var reply rawBlockReply
	err = s.caller.executeCalls(ctx, newCall(&reply, "debug_getRawBlock", number), newCall(&receipts, "debug_getRawReceipts", number))
	if err != nil {
		return block, nil, err
	}
	block.Header = reply.header
	block.Body, err = rlp.EncodeToBytes(reply.body)
	return block, receipts, err
}

func (s *Source) fetchJSONBlock(ctx context.Context, method readMethod, number hexutil.Uint64) (block ledger.Block, receipts []receiptReply, err error) {
	var reply blockReply
	calls := []*call{newCall(&reply, "eth_getBlockByNumber", number, true)}
	if method == methodBlockReceipts {
		calls = append(calls, newCall(&receipts, "eth_getBlockReceipts", number))
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return block, nil, err
	}
	transactions, err := s.buildTransactions(ctx, reply.body.Transactions)
	if err != nil {
		return block, nil, s.wrapError(uint64(number), err)
	}

	calls = nil
	uncles := make([]types.Header, len(reply.body.Uncles))
	for i := range uncles {
		calls = append(calls, newCall(&uncles[i], "eth_getUncleByBlockHashAndIndex", reply.hash, hexutil.Uint(i)))
	}
	if method == methodTransactionReceipts {
		receipts = make([]receiptReply, len(transactions))
		for i := range receipts {
			calls = append(calls, newCall(&receipts[i], "eth_getTransactionReceipt", reply.body.Transactions[i].Hash))
		}
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return block, nil, err
	}
	body := []any{transactions, uncles}
	if reply.header.WithdrawalsHash != nil {
		body = append(body, reply.body.Withdrawals)
	}
	if block.Header, err = rlp.EncodeToBytes(&reply.header); err == nil {
		block.Body, err = rlp.EncodeToBytes(body)
	}
	return block, receipts, err
}

// buildTransactions returns the items of a body's transaction list. It asks for the encoding of each transaction whose
// JSON has lost information or has an unknown type. Nethermind, for example, reduces an authorization's yParity to 0 or 1.
func (s *Source) buildTransactions(ctx context.Context, replies []transactionReply) ([]any, error) {
	rawReplies := make([]rawTransactionReply, len(replies))
	var calls []*call
	var buildErr error
	for i := range replies {
		var err error
		if rawReplies[i].encoded, err = replies[i].buildTransaction(); err != nil {
			buildErr = cmp.Or(buildErr, fmt.Errorf("the JSON of transaction %d cannot match the transactions root: %w", i, err))
			calls = append(calls, newCall(&rawReplies[i], "eth_getRawTransactionByHash", replies[i].Hash))
		}
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return nil, fmt.Errorf("%w; %w", buildErr, err)
	}
	items := make([]any, len(replies))
	for i, raw := range rawReplies {
		if items[i] = raw.encoded; getEnvelopeType(raw.encoded) == types.LegacyTxType {
			items[i] = rlp.RawValue(raw.encoded)
		}
	}
	return items, nil
}
