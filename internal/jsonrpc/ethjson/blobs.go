package ethjson

import (
	"context"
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

// parentTimeout bounds the fetch of the parent's header, so that receipts still arrive within 2 s.
const parentTimeout = time.Second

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

// FindBlobGasPrice returns the blob base fee of block, which needs its body. The result is nil if the block
// has no blobs, if neither config nor a built-in config has its blob schedule, or if that schedule is
// contradicted by the parent's header or by currentFork, which may be nil. Without the parent's header, only a
// built-in schedule or currentFork confirms config.
//
// No header commits to the update fraction, and a fork can change it alone (EIP-7892). So the schedule's last
// entry applies only up to ledger.KnownForkTime on a public chain, or as far as currentFork confirms it.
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
	return findHeaderBlobGasPrice(ctx, fetcher, header, selectConfig(body.Transactions[index].ChainId(), config), currentFork), nil
}

// findHeaderBlobGasPrice is FindBlobGasPrice with the config of the header's chain.
func findHeaderBlobGasPrice(ctx context.Context, fetcher Fetcher, header *types.Header, config *params.ChainConfig, currentFork *Fork) *big.Int {
	price := computeBlobGasPrice(header, config)
	if price == nil || *header.ExcessBlobGas == 0 { // Without excess, every schedule gives the minimum price.
		return price
	}
	if !isBlobScheduleKnown(header, config, currentFork) {
		return nil
	}
	if isBuiltInSchedule(header, config) {
		return price
	}
	isConfirmed := currentFork.confirmsConfig(config, header)
	if parent := fetchParent(ctx, fetcher, header); parent != nil {
		isConfirmed = followsBlobSchedule(config, parent, header)
	}
	if !isConfirmed {
		return nil
	}
	return price
}

// isBlobScheduleKnown reports whether the entry of config for header was in force, unless other headers contradict it.
func isBlobScheduleKnown(header *types.Header, config *params.ChainConfig, currentFork *Fork) bool {
	if computeBlobGasPrice(header, config) == nil || currentFork.contradictsConfig(config, header) {
		return false
	}
	isReported := currentFork != nil && currentFork.BlobSchedule != nil && header.Time <= currentFork.HeadTime
	return isReported || isBuiltInSchedule(header, config) || hasLaterBlobFork(config, header)
}

func isBuiltInSchedule(header *types.Header, config *params.ChainConfig) bool {
	builtIn := findConfigByChainID(config.ChainID)
	return !ledger.MayHaveUnknownFork(header) && computeBlobGasPrice(header, builtIn) != nil &&
		*builtIn.BlobConfig(builtIn.LatestFork(header.Time)) == *config.BlobConfig(config.LatestFork(header.Time))
}

// fetchParent returns nil if the parent's header is unavailable or of an unknown fork.
func fetchParent(ctx context.Context, fetcher Fetcher, header *types.Header) *types.Header {
	ctx, cancel := context.WithTimeout(ctx, parentTimeout)
	defer cancel()
	piece, err := fetcher.Fetch(ctx, content.KindHeader, content.ByHash(header.ParentHash))
	if err != nil {
		return nil
	}
	parent, err := ledger.DecodeHeader(piece.Header)
	if err != nil {
		return nil
	}
	return parent
}

// hasLaterBlobFork ignores a fork that config disables with a time beyond 32 bits.
func hasLaterBlobFork(config *params.ChainConfig, header *types.Header) bool {
	forkTimes := []*uint64{config.PragueTime, config.BPO1Time, config.BPO2Time, config.BPO3Time, config.BPO4Time, config.BPO5Time}
	return slices.ContainsFunc(forkTimes, func(forkTime *uint64) bool {
		return forkTime != nil && *forkTime > header.Time && *forkTime <= math.MaxUint32
	})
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

// confirmsConfig reports whether header is of f, and config has the update fraction of f for it.
func (f *Fork) confirmsConfig(config *params.ChainConfig, header *types.Header) bool {
	return f != nil && f.BlobSchedule != nil && f.ActivationTime <= header.Time && header.Time <= f.HeadTime &&
		config.BlobConfig(config.LatestFork(header.Time)).UpdateFraction == f.BlobSchedule.UpdateFraction
}
