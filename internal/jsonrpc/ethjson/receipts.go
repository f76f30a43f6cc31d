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
		addBlobFields(results[i], decoded.Transactions()[i], blobGasPrice)
	}
	return results, nil
}

func addBlobFields(receipt Object, transaction *types.Transaction, blobGasPrice *big.Int) {
	if transaction.Type() == types.BlobTxType {
		receipt["blobGasUsed"] = hexutil.Uint64(transaction.BlobGas())
		setOptionalField(receipt, "blobGasPrice", (*hexutil.Big)(blobGasPrice))
	}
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
		locateLogs(receipt, decoded, transactions[i], i, logIndex)
		logIndex += uint(len(receipt.Logs))
	}
	return decoded, receipts, nil
}

// locateLogs fills in the position of the logs of the transaction at index. It needs only the header of block.
func locateLogs(receipt *types.Receipt, block *types.Block, transaction *types.Transaction, index int, firstLogIndex uint) {
	for offset, log := range receipt.Logs {
		log.BlockNumber, log.BlockHash, log.BlockTimestamp = block.NumberU64(), block.Hash(), block.Time()
		log.TxHash, log.TxIndex, log.Index = transaction.Hash(), uint(index), firstLogIndex+uint(offset)
	}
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
