package ethjson

import (
	"context"
	"iter"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxExcessBlobGas bounds the input of the blob fee's power series, whose
// running time grows with it. On mainnet the fee at this value exceeds 2^256.
const maxExcessBlobGas = 1 << 34

// maxDescendantCount bounds the search for a header that shows the blob target. With a target of 14,
// a steady base fee and only one blob per block, one header in 40 does.
const maxDescendantCount = 128

// confirmationTimeout bounds the fetches of other headers, so that receipts still arrive within 2 s.
const confirmationTimeout = time.Second

// builtInScheduleTime is 2026-10-23, the release date of go-ethereum 1.17.10, whose configs have all forks until then.
const builtInScheduleTime = 1792713600

// Fetcher returns verified pieces. *client.Client implements it.
type Fetcher interface {
	Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error)
	FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error]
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
	isMinimum := price.Cmp(big.NewInt(params.BlobTxMinBlobGasprice)) == 0 // A higher update fraction gives the same.
	builtInPrice := computeBlobGasPrice(header, findConfigByChainID(config.ChainID))
	isBuiltIn := header.Time <= builtInScheduleTime && builtInPrice != nil && builtInPrice.Cmp(price) == 0
	isConfirmed := isMinimum || isBuiltIn || hasLaterBlobFork(config, header) ||
		currentFork != nil && currentFork.BlobSchedule != nil && header.Time <= currentFork.HeadTime
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if parent := decodeFetchedHeader(fetcher.Fetch(ctx, content.KindHeader, content.ByHash(header.ParentHash))); parent != nil {
		isConfirmed = followsBlobSchedule(config, parent, header) &&
			(isConfirmed || showsBlobTarget(config, parent, header) || confirmBlobTarget(ctx, fetcher, config, header))
	}
	if !isConfirmed {
		return nil, nil
	}
	return price, nil
}

// decodeFetchedHeader returns nil for a header that is unavailable or of an unknown fork, which is no evidence.
func decodeFetchedHeader(piece *content.Piece, fetchErr error) *types.Header {
	if fetchErr == nil {
		if header, err := ledger.DecodeHeader(piece.Header); err == nil {
			return header
		}
	}
	return nil
}

// hasLaterBlobFork ignores a fork that config disables with a time beyond 32 bits.
func hasLaterBlobFork(config *params.ChainConfig, header *types.Header) bool {
	return eip4844.MaxBlobsPerBlock(config, header.Time) != eip4844.MaxBlobsPerBlock(config, math.MaxUint32)
}

// confirmBlobTarget reports whether a descendant of parent shows that the blob target of config was still in force.
// At the reserve price (EIP-7918), headers show only the ratio of target to maximum, which forks keep.
func confirmBlobTarget(ctx context.Context, fetcher Fetcher, config *params.ChainConfig, parent *types.Header) bool {
	for piece, err := range fetcher.FetchRange(ctx, content.KindHeader, parent.Number.Uint64()+1, parent.Number.Uint64()+maxDescendantCount) {
		header := decodeFetchedHeader(piece, err)
		if header == nil || header.Time < parent.Time || !followsBlobSchedule(config, parent, header) {
			break
		} else if showsBlobTarget(config, parent, header) {
			return true
		}
		parent = header
	}
	return false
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
