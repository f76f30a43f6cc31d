package ethjson

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

var errUnknownBlobSchedule = errors.New(
	"the blob base fee is not proven: no chain config, or one whose blob schedule may be outdated",
)

// FeeHistory is the result of eth_feeHistory without percentiles. The field order is that of geth's replies.
type FeeHistory struct {
	OldestBlock  hexutil.Uint64 `json:"oldestBlock"`
	BaseFee      []*hexutil.Big `json:"baseFeePerGas,omitempty"`
	GasUsedRatio []float64      `json:"gasUsedRatio"`
	// Each of these is omitted unless all its values are proven.
	BlobBaseFee      []*hexutil.Big `json:"baseFeePerBlobGas,omitempty"`
	BlobGasUsedRatio []float64      `json:"blobGasUsedRatio,omitempty"`
}

// FindBlobBaseFee returns the result of eth_blobBaseFee for the latest header, which is nil
// before blobs existed. Its other arguments are those of FindBlobGasPrice.
func FindBlobBaseFee(
	ctx context.Context,
	fetcher Fetcher,
	header *types.Header,
	config *params.ChainConfig,
	currentFork *Fork,
) (*big.Int, error) {
	if header.ExcessBlobGas == nil {
		return nil, nil
	}
	if *header.ExcessBlobGas == 0 {
		return big.NewInt(params.BlobTxMinBlobGasprice), nil
	}
	if fee := findHeaderBlobGasPrice(ctx, fetcher, header, config, currentFork); fee != nil {
		return fee, nil
	}
	return nil, errUnknownBlobSchedule
}

// FeeRange is consecutive headers.
type FeeRange struct {
	// Headers has at least one element.
	Headers []*types.Header
	// Parent precedes them, and is nil at block 0. Next follows them, and is nil at the head.
	Parent, Next *types.Header
}

// FormatFeeHistory returns the history of the headers in fees. Without a next header, the last fee is a prediction.
// It is left out if the newest header breaks the rule for it. config and currentFork are those of FindBlobGasPrice.
func FormatFeeHistory(fees FeeRange, config *params.ChainConfig, currentFork *Fork) *FeeHistory {
	history := &FeeHistory{OldestBlock: hexutil.Uint64(fees.Headers[0].Number.Uint64())}
	for _, header := range fees.Headers {
		history.BaseFee = append(history.BaseFee, getBaseFee(header))
		history.GasUsedRatio = append(history.GasUsedRatio, float64(header.GasUsed)/float64(max(header.GasLimit, 1)))
	}
	if fees.Next != nil {
		history.BaseFee = append(history.BaseFee, getBaseFee(fees.Next))
	} else if predicted := fees.predictBaseFee(config); predicted != nil {
		history.BaseFee = append(history.BaseFee, (*hexutil.Big)(predicted))
	}
	if config != nil && !fees.followsBlobSchedule(config) {
		config = nil
	}
	history.BlobBaseFee = fees.listBlobBaseFees(config, currentFork)
	history.BlobGasUsedRatio = fees.listBlobGasRatios(config, currentFork)
	return history
}

func getBaseFee(header *types.Header) *hexutil.Big {
	return (*hexutil.Big)(cmp.Or(header.BaseFee, new(big.Int)))
}

// listKnownHeaders returns Parent, Headers and Next, as far as they exist.
func (r FeeRange) listKnownHeaders() []*types.Header {
	headers := slices.Concat([]*types.Header{r.Parent}, r.Headers, []*types.Header{r.Next})
	return slices.DeleteFunc(headers, func(header *types.Header) bool { return header == nil })
}

// predictBaseFee applies EIP-1559, or returns nil on a chain with another rule.
func (r FeeRange) predictBaseFee(config *params.ChainConfig) *big.Int {
	headers := r.listKnownHeaders()
	last := headers[len(headers)-1]
	if last.BaseFee == nil {
		if config != nil && config.IsLondon(new(big.Int).Add(last.Number, big.NewInt(1))) {
			return big.NewInt(params.InitialBaseFee)
		}
		return new(big.Int)
	}
	if count := len(headers); count > 1 && headers[count-2].BaseFee != nil {
		if expected := computeNextBaseFee(headers[count-2]); expected == nil || expected.Cmp(last.BaseFee) != 0 {
			return nil
		}
	}
	return computeNextBaseFee(last)
}

func (r FeeRange) followsBlobSchedule(config *params.ChainConfig) bool {
	headers := r.listKnownHeaders()
	for index, header := range headers[1:] {
		if header.ExcessBlobGas != nil &&
			(computeBlobGasPrice(header, config) == nil || !followsBlobSchedule(config, headers[index], header)) {
			return false
		}
	}
	return true
}

// predictBlobHeader returns Next, or a header with the excess blob gas after the head, or nil if that is unknown.
func (r FeeRange) predictBlobHeader(config *params.ChainConfig, currentFork *Fork) *types.Header {
	last := r.Headers[len(r.Headers)-1]
	switch {
	case r.Next != nil:
		return r.Next
	case last.ExcessBlobGas == nil || *last.ExcessBlobGas == 0 && *last.BlobGasUsed == 0:
		return last
	case last.BaseFee == nil || !isBlobScheduleKnown(last, config, currentFork):
		return nil
	default:
		return &types.Header{
			Number:        last.Number,
			Time:          last.Time,
			ExcessBlobGas: new(eip4844.CalcExcessBlobGas(config, last, last.Time)),
		}
	}
}

func (r FeeRange) listBlobBaseFees(config *params.ChainConfig, currentFork *Fork) (fees []*hexutil.Big) {
	for _, header := range append(slices.Clip(r.Headers), r.predictBlobHeader(config, currentFork)) {
		switch {
		case header == nil:
			return nil
		case header.ExcessBlobGas == nil:
			fees = append(fees, new(hexutil.Big))
		case *header.ExcessBlobGas == 0:
			fees = append(fees, (*hexutil.Big)(big.NewInt(params.BlobTxMinBlobGasprice)))
		case isBlobScheduleKnown(header, config, currentFork):
			fees = append(fees, (*hexutil.Big)(computeBlobGasPrice(header, config)))
		default:
			return nil
		}
	}
	return fees
}

func (r FeeRange) listBlobGasRatios(config *params.ChainConfig, currentFork *Fork) (ratios []float64) {
	for _, header := range r.Headers {
		switch {
		case header.BlobGasUsed == nil || *header.BlobGasUsed == 0:
			ratios = append(ratios, 0)
		case isBlobScheduleKnown(header, config, currentFork):
			ratios = append(
				ratios,
				float64(*header.BlobGasUsed)/float64(eip4844.MaxBlobGasPerBlock(config, header.Time)),
			)
		default:
			return nil
		}
	}
	return ratios
}
