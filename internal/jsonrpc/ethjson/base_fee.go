package ethjson

import (
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// computeNextBaseFee returns the base fee after header under EIP-1559, or nil if its gas limit is invalid.
// go-ethereum's eip1559 package would link the EVM and the state database, with a module that has no license file.
func computeNextBaseFee(header *types.Header) *big.Int {
	if header.GasLimit < params.MinGasLimit {
		return nil
	}
	target := new(big.Int).SetUint64(header.GasLimit / params.DefaultElasticityMultiplier)
	change := new(big.Int).SetUint64(header.GasUsed)
	isAboveTarget := change.Sub(change, target).Sign() > 0
	change.Mul(change, header.BaseFee)
	change.Quo(change, target)
	change.Quo(change, big.NewInt(params.DefaultBaseFeeChangeDenominator))
	if isAboveTarget && change.Sign() == 0 {
		change.SetInt64(1)
	}
	return change.Add(change, header.BaseFee)
}
