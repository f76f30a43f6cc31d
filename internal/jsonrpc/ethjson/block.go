// Package ethjson converts verified ledger bytes to the objects of Ethereum's
// JSON-RPC API. Encoded with encoding/json, its results equal geth's replies
// byte for byte, field order included.
//
// The chain config may be nil everywhere. Senders are derived from each
// transaction's own chain ID, so only a receipt's blobGasPrice depends on it.
package ethjson

import (
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// Object is a JSON object. encoding/json sorts its keys, as in geth's replies.
type Object = map[string]any

// FormatHeader returns the result of eth_getHeaderByNumber. It needs
// block.Header.
func FormatHeader(block ledger.Block) (Object, error) {
	header, err := ledger.DecodeHeader(block.Header)
	if err != nil {
		return nil, err
	}
	return formatHeaderFields(header), nil
}

// FormatBody returns the fields that a block has beyond its header:
// transactions in full, uncle hashes and withdrawals. It needs block.Header and
// block.Body.
func FormatBody(block ledger.Block) (Object, error) {
	decoded, err := DecodeBlock(block)
	if err != nil {
		return nil, err
	}
	return addBodyFields(Object{}, decoded, true), nil
}

// FormatBlock returns the result of eth_getBlockByNumber, with transactions in
// full or as hashes. It needs block.Header and block.Body.
func FormatBlock(block ledger.Block, fullTransactions bool) (Object, error) {
	decoded, err := DecodeBlock(block)
	if err != nil {
		return nil, err
	}
	fields := formatHeaderFields(decoded.Header())
	fields["size"] = hexutil.Uint64(decoded.Size())
	return addBodyFields(fields, decoded, fullTransactions), nil
}

// FormatUncle returns the result of eth_getUncleByBlockNumberAndIndex.
func FormatUncle(uncle *types.Header) Object {
	fields := formatHeaderFields(uncle)
	fields["size"] = hexutil.Uint64(types.NewBlockWithHeader(uncle).Size())
	fields["uncles"] = []ledger.Hash{}
	return fields
}

// DecodeBlock decodes block.Header and block.Body.
func DecodeBlock(block ledger.Block) (*types.Block, error) {
	header, err := ledger.DecodeHeader(block.Header)
	if err != nil {
		return nil, err
	}
	body, err := ledger.DecodeBody(block.Body)
	if err != nil {
		return nil, err
	}
	return types.NewBlockWithHeader(header).WithBody(*body), nil
}

func formatHeaderFields(header *types.Header) Object {
	fields := Object{
		"difficulty":       (*hexutil.Big)(header.Difficulty),
		"extraData":        hexutil.Bytes(header.Extra),
		"gasLimit":         hexutil.Uint64(header.GasLimit),
		"gasUsed":          hexutil.Uint64(header.GasUsed),
		"hash":             header.Hash(),
		"logsBloom":        header.Bloom,
		"miner":            header.Coinbase,
		"mixHash":          header.MixDigest,
		"nonce":            header.Nonce,
		"number":           (*hexutil.Big)(header.Number),
		"parentHash":       header.ParentHash,
		"receiptsRoot":     header.ReceiptHash,
		"sha3Uncles":       header.UncleHash,
		"stateRoot":        header.Root,
		"timestamp":        hexutil.Uint64(header.Time),
		"transactionsRoot": header.TxHash,
	}
	setOptionalField(fields, "baseFeePerGas", (*hexutil.Big)(header.BaseFee))
	setOptionalField(fields, "blobGasUsed", (*hexutil.Uint64)(header.BlobGasUsed))
	setOptionalField(fields, "blockAccessListHash", header.BlockAccessListHash)
	setOptionalField(fields, "excessBlobGas", (*hexutil.Uint64)(header.ExcessBlobGas))
	setOptionalField(fields, "parentBeaconBlockRoot", header.ParentBeaconRoot)
	setOptionalField(fields, "requestsHash", header.RequestsHash)
	setOptionalField(fields, "slotNumber", (*hexutil.Uint64)(header.SlotNumber))
	setOptionalField(fields, "withdrawalsRoot", header.WithdrawalsHash)
	return fields
}

func setOptionalField[T any](fields Object, name string, value *T) {
	if value != nil {
		fields[name] = value
	}
}

func addBodyFields(fields Object, block *types.Block, fullTransactions bool) Object {
	if fullTransactions {
		fields["transactions"] = formatTransactions(block)
	} else {
		fields["transactions"] = collectHashes(block.Transactions())
	}
	fields["uncles"] = collectHashes(block.Uncles())
	if block.Withdrawals() != nil {
		fields["withdrawals"] = block.Withdrawals()
	}
	return fields
}

func collectHashes[T interface{ Hash() ledger.Hash }](items []T) []ledger.Hash {
	hashes := make([]ledger.Hash, len(items))
	for i, item := range items {
		hashes[i] = item.Hash()
	}
	return hashes
}
