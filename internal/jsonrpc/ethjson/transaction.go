package ethjson

import (
	"math/big"
	"runtime"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// Transaction is a transaction in a block. The field order is that of geth's
// replies.
type Transaction struct {
	BlockHash            common.Hash                  `json:"blockHash"`
	BlockNumber          hexutil.Uint64               `json:"blockNumber"`
	BlockTimestamp       hexutil.Uint64               `json:"blockTimestamp"`
	From                 common.Address               `json:"from"`
	Gas                  hexutil.Uint64               `json:"gas"`
	GasPrice             *hexutil.Big                 `json:"gasPrice"`
	MaxFeePerGas         *hexutil.Big                 `json:"maxFeePerGas,omitempty"`
	MaxPriorityFeePerGas *hexutil.Big                 `json:"maxPriorityFeePerGas,omitempty"`
	MaxFeePerBlobGas     *hexutil.Big                 `json:"maxFeePerBlobGas,omitempty"`
	Hash                 common.Hash                  `json:"hash"`
	Input                hexutil.Bytes                `json:"input"`
	Nonce                hexutil.Uint64               `json:"nonce"`
	To                   *common.Address              `json:"to"`
	TransactionIndex     hexutil.Uint64               `json:"transactionIndex"`
	Value                *hexutil.Big                 `json:"value"`
	Type                 hexutil.Uint64               `json:"type"`
	AccessList           *types.AccessList            `json:"accessList,omitempty"`
	ChainID              *hexutil.Big                 `json:"chainId,omitempty"`
	BlobVersionedHashes  []common.Hash                `json:"blobVersionedHashes,omitempty"`
	AuthorizationList    []types.SetCodeAuthorization `json:"authorizationList,omitempty"`
	V                    *hexutil.Big                 `json:"v"`
	R                    *hexutil.Big                 `json:"r"`
	S                    *hexutil.Big                 `json:"s"`
	YParity              *hexutil.Uint64              `json:"yParity,omitempty"`
}

// FormatTransaction returns the transaction at index, which must be in range.
func FormatTransaction(block *types.Block, index int) *Transaction {
	return formatTransactionAt(block, block.Transactions()[index], index)
}

// formatTransactionAt needs only the header of block.
func formatTransactionAt(block *types.Block, transaction *types.Transaction, index int) *Transaction {
	v, r, s := transaction.RawSignatureValues()
	result := &Transaction{
		BlockHash:           block.Hash(),
		BlockNumber:         hexutil.Uint64(block.NumberU64()),
		BlockTimestamp:      hexutil.Uint64(block.Time()),
		From:                ledger.RecoverSender(transaction),
		Gas:                 hexutil.Uint64(transaction.Gas()),
		GasPrice:            (*hexutil.Big)(computeGasPrice(transaction, block.BaseFee())),
		MaxFeePerBlobGas:    (*hexutil.Big)(transaction.BlobGasFeeCap()),
		Hash:                transaction.Hash(),
		Input:               transaction.Data(),
		Nonce:               hexutil.Uint64(transaction.Nonce()),
		To:                  transaction.To(),
		TransactionIndex:    hexutil.Uint64(index),
		Value:               (*hexutil.Big)(transaction.Value()),
		Type:                hexutil.Uint64(transaction.Type()),
		BlobVersionedHashes: transaction.BlobHashes(),
		AuthorizationList:   transaction.SetCodeAuthorizations(),
		V:                   (*hexutil.Big)(v),
		R:                   (*hexutil.Big)(r),
		S:                   (*hexutil.Big)(s),
	}
	if transaction.Protected() {
		result.ChainID = (*hexutil.Big)(transaction.ChainId())
	}
	if transaction.Type() >= types.AccessListTxType {
		result.AccessList = new(transaction.AccessList())
		result.YParity = new(hexutil.Uint64(v.Sign()))
	}
	if transaction.Type() >= types.DynamicFeeTxType {
		result.MaxFeePerGas = (*hexutil.Big)(transaction.GasFeeCap())
		result.MaxPriorityFeePerGas = (*hexutil.Big)(transaction.GasTipCap())
	}
	return result
}

// formatTransactions formats all transactions of block on all cores, because
// sender recovery dominates the time to format a block.
func formatTransactions(block *types.Block) []*Transaction {
	results := make([]*Transaction, len(block.Transactions()))
	workerCount := min(runtime.GOMAXPROCS(0), len(results))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(results); index += workerCount {
				results[index] = FormatTransaction(block, index)
			}
		})
	}
	workers.Wait()
	return results
}

// computeGasPrice returns the price per gas that the sender paid. Both caps of
// a transaction without dynamic fees equal its gas price.
func computeGasPrice(transaction *types.Transaction, baseFee *big.Int) *big.Int {
	if baseFee != nil {
		if price := new(big.Int).Add(baseFee, transaction.GasTipCap()); price.Cmp(transaction.GasFeeCap()) < 0 {
			return price
		}
	}
	return transaction.GasFeeCap()
}
