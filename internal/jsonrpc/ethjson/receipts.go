package ethjson

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// FormatReceipts returns the result of eth_getBlockReceipts. It needs all three
// pieces of block. blobGasPrice is the result of FindBlobGasPrice, and is omitted if it is nil.
// gasUsed and cumulativeGasUsed are omitted where ledger.CheckCumulativeGas cannot prove them.
func FormatReceipts(block ledger.Block, blobGasPrice *big.Int) ([]Object, error) {
	decoded, receipts, err := decodeReceipts(block)
	if err != nil {
		return nil, err
	}
	isGasProven, err := ledger.CheckCumulativeGas(decoded, receipts)
	if err != nil {
		return nil, err
	}
	results := make([]Object, len(receipts))
	var previousGasUsed uint64
	for i, transaction := range formatTransactions(decoded) {
		results[i] = formatReceipt(receipts[i], transaction, previousGasUsed)
		previousGasUsed = receipts[i].CumulativeGasUsed
		if i > 0 && !isGasProven {
			delete(results[i], "gasUsed")
			delete(results[i], "cumulativeGasUsed")
		}
		if transaction.Type == types.BlobTxType {
			results[i]["blobGasUsed"] = hexutil.Uint64(decoded.Transactions()[i].BlobGas())
			setOptionalField(results[i], "blobGasPrice", (*hexutil.Big)(blobGasPrice))
		}
	}
	return results, nil
}

// DecodeLogs returns all logs of block, as eth_getLogs reports them. It needs
// all three pieces of block.
func DecodeLogs(block ledger.Block) ([]*types.Log, error) {
	decoded, receipts, err := decodeReceipts(block)
	if err == nil {
		_, err = ledger.CheckCumulativeGas(decoded, receipts) // EIP-8116 changes logIndex too.
	}
	if err != nil {
		return nil, err
	}
	var logs []*types.Log
	for _, receipt := range receipts {
		logs = append(logs, receipt.Logs...)
	}
	return logs, nil
}

// decodeReceipts decodes block and fills in the position of each log.
func decodeReceipts(block ledger.Block) (*types.Block, types.Receipts, error) {
	decoded, err := DecodeBlock(block)
	if err != nil {
		return nil, nil, err
	}
	receipts, err := ledger.DecodeReceipts(block.Receipts)
	if err != nil {
		return nil, nil, err
	}
	transactions := decoded.Transactions()
	if len(receipts) != len(transactions) {
		return nil, nil, fmt.Errorf("block %d has %d transactions but %d receipts", decoded.Number(), len(transactions), len(receipts))
	}
	var logIndex uint
	for i, receipt := range receipts {
		for _, log := range receipt.Logs {
			log.BlockNumber, log.BlockHash, log.BlockTimestamp = decoded.NumberU64(), decoded.Hash(), decoded.Time()
			log.TxHash, log.TxIndex, log.Index = transactions[i].Hash(), uint(i), logIndex
			logIndex++
		}
	}
	return decoded, receipts, nil
}

func formatReceipt(receipt *types.Receipt, transaction *Transaction, previousGasUsed uint64) Object {
	fields := Object{
		"blockHash":         transaction.BlockHash,
		"blockNumber":       transaction.BlockNumber,
		"contractAddress":   nil,
		"cumulativeGasUsed": hexutil.Uint64(receipt.CumulativeGasUsed),
		"effectiveGasPrice": transaction.GasPrice,
		"from":              transaction.From,
		"gasUsed":           hexutil.Uint64(receipt.CumulativeGasUsed - previousGasUsed),
		"logs":              append([]*types.Log{}, receipt.Logs...),
		"logsBloom":         receipt.Bloom,
		"to":                transaction.To,
		"transactionHash":   transaction.Hash,
		"transactionIndex":  transaction.TransactionIndex,
		"type":              transaction.Type,
	}
	if transaction.To == nil {
		fields["contractAddress"] = crypto.CreateAddress(transaction.From, uint64(transaction.Nonce))
	}
	if len(receipt.PostState) == 0 {
		fields["status"] = hexutil.Uint64(receipt.Status)
	} else {
		fields["root"] = hexutil.Bytes(receipt.PostState)
	}
	return fields
}
