package ethjson

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// buildFeeRange returns two mainnet headers at the gas target, the second at blockTime.
func buildFeeRange(blockTime, excessBlobGas, blobGas uint64) FeeRange {
	parent := &types.Header{
		Number: big.NewInt(30_000_000), Time: blockTime - 12, GasLimit: 60_000_000, GasUsed: 30_000_000,
		BaseFee: big.NewInt(7), ExcessBlobGas: &excessBlobGas, BlobGasUsed: &blobGas,
	}
	header := types.CopyHeader(parent)
	header.Number, header.Time = big.NewInt(30_000_001), blockTime
	header.ExcessBlobGas = new(eip4844.CalcExcessBlobGas(params.MainnetChainConfig, parent, blockTime))
	return FeeRange{Parent: parent, Headers: []*types.Header{header}}
}

func TestFeeHistoryOmitsWhatIsNotProven(t *testing.T) {
	const excess, blobGas = 100_000_000, params.BlobTxBlobGasPerBlob
	mainnet, known := params.MainnetChainConfig, uint64(ledger.KnownForkTime)
	otherBaseFee, otherTarget := buildFeeRange(known, excess, blobGas), buildFeeRange(known, excess, blobGas)
	otherBaseFee.Headers[0].BaseFee = big.NewInt(8)
	*otherTarget.Headers[0].ExcessBlobGas -= blobGas
	for name, test := range map[string]struct {
		fees   FeeRange
		config *params.ChainConfig
		// expected has the lengths of the base fees, the blob base fees and the blob ratios.
		expected [3]int
	}{
		"known schedule":               {buildFeeRange(known, excess, blobGas), mainnet, [3]int{2, 2, 1}},
		"schedule may be outdated":     {buildFeeRange(known+12, excess, blobGas), mainnet, [3]int{2, 0, 0}},
		"no config":                    {buildFeeRange(known, excess, blobGas), nil, [3]int{2, 0, 0}},
		"no config, no blobs":          {buildFeeRange(known+12, 0, 0), nil, [3]int{2, 2, 1}},
		"headers contradict the blobs": {otherTarget, mainnet, [3]int{2, 0, 0}},
		"headers contradict EIP-1559":  {otherBaseFee, mainnet, [3]int{1, 2, 1}},
	} {
		history := FormatFeeHistory(test.fees, test.config, nil)
		if actual := [3]int{
			len(history.BaseFee),
			len(history.BlobBaseFee),
			len(history.BlobGasUsedRatio),
		}; actual != test.expected {
			t.Errorf("%s: the lengths are %v, expected %v", name, actual, test.expected)
		}
	}
	if fee, err := FindBlobBaseFee(
		t.Context(),
		nil,
		buildFeeRange(known+12, excess, blobGas).Headers[0],
		mainnet,
		nil,
	); err == nil {
		t.Errorf("the blob base fee is %v under a schedule that may be outdated, expected an error", fee)
	}
}
