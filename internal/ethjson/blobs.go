package ethjson

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxExcessBlobGas bounds the input of the blob fee's power series, whose
// running time grows with it. On mainnet the fee at this value exceeds 2^256.
const maxExcessBlobGas = 1 << 34

// maxDescendantCount bounds the search for a header that shows the blob target. With a target of 14,
// a steady base fee and only one blob per block, one header in 40 does.
const maxDescendantCount = 128

// Fetcher returns verified pieces. *client.Client implements it.
type Fetcher interface {
	Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error)
}

// Fork is the part of a fork in the result of eth_config (EIP-7910) that the blob gas price depends on.
type Fork struct {
	ActivationTime uint64
	BlobSchedule   *params.BlobConfig
	// HeadTime is the timestamp up to which the node that reports the fork as current had the chain.
	HeadTime uint64 `json:"-"`
}

// FindBlobGasPrice returns the blob base fee of block, which needs its body. The result is nil if the block has no blobs, if neither config
// nor a built-in config has its blob schedule, or if that schedule is contradicted by the parent's header or by currentFork, which may be nil.
// A fork that changes only the schedule (EIP-7892) adds no header field, so the schedule's last entry also needs the confirmation of currentFork or of a header.
func FindBlobGasPrice(ctx context.Context, fetcher Fetcher, block ledger.Block, config *params.ChainConfig, currentFork *Fork) (*big.Int, error) {
	header, err := ledger.DecodeHeader(block.Header)
	if err != nil || header.BlobGasUsed == nil || *header.BlobGasUsed == 0 {
		return nil, err
	}
	body, err := ledger.DecodeBody(block.Body)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(body.Transactions, func(transaction *types.Transaction) bool { return transaction.Type() == types.BlobTxType })
	if index < 0 {
		return nil, nil
	}
	config = selectConfig(body.Transactions[index].ChainId(), config)
	price := computeBlobGasPrice(header, config)
	if price == nil || *header.ExcessBlobGas == 0 { // Without excess, every schedule gives the minimum price.
		return price, nil
	} else if currentFork.contradictsConfig(config, header) {
		return nil, nil
	}
	piece, err := fetcher.Fetch(ctx, content.KindHeader, content.ByHash(header.ParentHash))
	if err != nil {
		return nil, fmt.Errorf("the blob gas price of block %d needs its parent's header: %w", header.Number, err)
	}
	parent, err := ledger.DecodeHeader(piece.Header)
	if err != nil || !followsBlobSchedule(config, parent, header) {
		return nil, err
	}
	isMinimum := price.Cmp(big.NewInt(params.BlobTxMinBlobGasprice)) == 0 // A higher update fraction gives the same.
	if isMinimum || hasLaterBlobFork(config, header) || currentFork != nil && currentFork.BlobSchedule != nil && header.Time <= currentFork.HeadTime {
		return price, nil
	}
	if isConfirmed, err := confirmBlobTarget(ctx, fetcher, config, parent, header); !isConfirmed {
		return nil, err
	}
	return price, nil
}

// hasLaterBlobFork ignores a fork that config disables with a time beyond 32 bits.
func hasLaterBlobFork(config *params.ChainConfig, header *types.Header) bool {
	return eip4844.MaxBlobsPerBlock(config, header.Time) != eip4844.MaxBlobsPerBlock(config, math.MaxUint32)
}

// confirmBlobTarget reports whether header or a descendant shows that the blob target of config was still in force.
// At the reserve price (EIP-7918), headers show only the ratio of target to maximum, which forks keep.
func confirmBlobTarget(ctx context.Context, fetcher Fetcher, config *params.ChainConfig, parent, header *types.Header) (bool, error) {
	first := header.Number.Uint64()
	for number := first + 1; !showsBlobTarget(config, parent, header); number++ {
		if number > first+maxDescendantCount {
			return false, nil
		}
		piece, err := fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(number))
		if errors.Is(err, client.ErrNotYetAvailable) || errors.Is(err, content.ErrOutsideAnchor) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("the blob gas price of block %d needs the header of block %d: %w", first, number, err)
		}
		parent = header
		if header, err = ledger.DecodeHeader(piece.Header); err != nil || header.Time < parent.Time || !followsBlobSchedule(config, parent, header) {
			return false, err
		}
	}
	return true, nil
}

// showsBlobTarget reports whether header, which follows the schedule of config, has subtracted the target
// from the excess blob gas. After a full parent, the rule of the reserve price gives the same excess.
func showsBlobTarget(config *params.ChainConfig, parent, header *types.Header) bool {
	targetGas := uint64(eip4844.TargetBlobsPerBlock(config, header.Time)) * params.BlobTxBlobGasPerBlob
	return parent.ExcessBlobGas != nil && *header.ExcessBlobGas > 0 && *parent.BlobGasUsed < eip4844.MaxBlobGasPerBlock(config, header.Time) &&
		*header.ExcessBlobGas+targetGas == *parent.ExcessBlobGas+*parent.BlobGasUsed
}

// selectConfig ignores a config of another chain, which would give a wrong price.
func selectConfig(chainID *big.Int, config *params.ChainConfig) *params.ChainConfig {
	if config == nil || config.ChainID.Cmp(chainID) != 0 {
		return findConfigByChainID(chainID)
	}
	return config
}

// computeBlobGasPrice returns nil if the price is unknown.
func computeBlobGasPrice(header *types.Header, config *params.ChainConfig) *big.Int {
	if config == nil || eip4844.MaxBlobsPerBlock(config, header.Time) == 0 ||
		header.ExcessBlobGas == nil || *header.ExcessBlobGas > maxExcessBlobGas {
		return nil
	}
	return eip4844.CalcBlobFee(config, header)
}

// followsBlobSchedule first excludes the headers with which go-ethereum's check panics or runs for long.
func followsBlobSchedule(config *params.ChainConfig, parent, header *types.Header) bool {
	return parent.Number.Uint64()+1 == header.Number.Uint64() && parent.BaseFee != nil &&
		(parent.ExcessBlobGas == nil || parent.BlobGasUsed != nil && *parent.ExcessBlobGas <= maxExcessBlobGas) &&
		eip4844.VerifyEIP4844Header(config, parent, header) == nil
}

// contradictsConfig reports whether config applies one entry of its blob schedule to header and to f, which has another update fraction.
// That includes blocks before f, because config may lack earlier forks too.
func (f *Fork) contradictsConfig(config *params.ChainConfig, header *types.Header) bool {
	if f == nil || f.BlobSchedule == nil {
		return false
	}
	entry := config.BlobConfig(config.LatestFork(header.Time))
	return entry != nil && entry == config.BlobConfig(config.LatestFork(f.ActivationTime)) && entry.UpdateFraction != f.BlobSchedule.UpdateFraction
}
