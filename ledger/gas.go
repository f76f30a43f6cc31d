package ledger

import (
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/core/types"
)

// CheckCumulativeGas checks that the gas in the verified receipts of block is a running sum. Under EIP-8116
// it is each transaction's own gas, and no header field or type shows that.
// It also checks the blob gas. The error matches ErrUpgradeRequired.
// isProven is false if both readings fit block and the header does not repeat the last receipt's gas.
// Only the first receipt then has a known meaning.
func CheckCumulativeGas(block *types.Block, receipts types.Receipts) (isProven bool, err error) {
	header := block.Header()
	if !MayHaveUnknownFork(header) {
		return true, nil
	}
	var previous, sum, blobGas uint64
	fitsOwnGas := true
	for index, transaction := range block.Transactions() {
		gas := receipts[index].CumulativeGasUsed
		if gas < previous || gas-previous > transaction.Gas() {
			return false, fmt.Errorf("%w: the gas in receipt %d of block %d is not cumulative",
				ErrUpgradeRequired, index, header.Number)
		}
		fitsOwnGas = fitsOwnGas && gas <= transaction.Gas() && gas <= math.MaxUint64-sum
		sum += gas
		blobGas += transaction.BlobGas()
		previous = gas
	}
	if !matchesHeaderGas(header, previous) {
		return false, fmt.Errorf("%w: the last receipt of block %d has %d cumulative gas, and its header %d",
			ErrUpgradeRequired, header.Number, previous, header.GasUsed)
	}
	if header.BlobGasUsed != nil && *header.BlobGasUsed != blobGas {
		return false, fmt.Errorf("%w: the transactions of block %d have %d blob gas, and its header %d",
			ErrUpgradeRequired, header.Number, blobGas, *header.BlobGasUsed)
	}
	isExact := previous == header.GasUsed
	return len(receipts) < 2 || isExact || !fitsOwnGas || !matchesHeaderGas(header, sum), nil
}

// matchesHeaderGas reports whether the transactions of header can have paid for paidGas together.
// From Amsterdam on, which added the slot number, a header has the larger of execution gas and state gas
// (EIP-8037), before refunds of up to a fifth (EIP-7778).
func matchesHeaderGas(header *types.Header, paidGas uint64) bool {
	if header.SlotNumber == nil {
		return paidGas == header.GasUsed
	}
	return paidGas >= header.GasUsed-header.GasUsed/5 && paidGas-paidGas/2 <= header.GasUsed
}
