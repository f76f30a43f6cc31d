package synthetic

import (
	"cmp"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/params"
)

const (
	// ChainID is the chain ID of every synthetic transaction: "NUVO" in ASCII.
	ChainID = 0x4e55564f
	// DefaultBlockSize makes 2 million blocks take 150 GB.
	DefaultBlockSize = 75_000
	// DefaultLiveBlockSize is the size of a recent mainnet block with receipts.
	DefaultLiveBlockSize = 200_000
	// DefaultFinalityDepth finalizes a block after 1 minute at 12 s per block.
	DefaultFinalityDepth = 5
	// MinBlockSize is the smallest mean size: a header and about one transaction.
	MinBlockSize = 800
	// MaxBlockSize is the largest mean size. It leaves room below
	// ledger.MaxPieceSize for blocks that are larger than the mean.
	MaxBlockSize = 10_000_000
	// MaxBlockCount limits the initial blocks to about 10 GB of header links.
	MaxBlockCount = 100_000_000
	// MaxRecentCount is over 4 days of blocks, and fits the header of the hash cache.
	MaxRecentCount = 1<<15 - 1
	// MaxFinalityDepth is more than a week of blocks. It bounds ReorgDepth, and
	// so the recursion that links orphaned blocks.
	MaxFinalityDepth = 1 << 16

	// defaultReorgPeriod puts a reorganization into any run of a few minutes.
	defaultReorgPeriod = 16
)

// FastPhase makes the Count live blocks after the first Offset appear Interval
// apart, so that a test need not wait for them. The zero value has no effect.
type FastPhase struct {
	Offset   uint64        `json:"offset"`
	Count    uint64        `json:"count"`
	Interval time.Duration `json:"interval_ns"`
}

// Config describes a synthetic ledger. The hashes of final blocks depend only on
// Seed, BlockCount, BlockSize, LiveBlockSize, RecentCount, EmptyCount and HasTransfers.
type Config struct {
	// Seed selects the ledger.
	Seed uint64
	// BlockCount is the number of initial blocks. They are all final.
	BlockCount uint64
	// BlockSize is the mean of header, body and receipts together over the
	// initial blocks, in bytes. 0 means DefaultBlockSize.
	BlockSize int64
	// LiveBlockSize is that mean over the blocks after the initial ones. 0 means
	// DefaultLiveBlockSize.
	LiveBlockSize int64
	// RecentCount is the number of last initial blocks that have the size of live ones. BlockSize is the mean of the others.
	RecentCount uint64
	// EmptyCount is the number of first live blocks that have no transactions.
	EmptyCount uint64
	// HasTransfers makes every second transaction an ERC-20 transfer, and draws senders, recipients and tokens
	// by Zipf's law. Otherwise no address of a transaction repeats, and generating a block is about 3 times faster.
	HasTransfers bool
	// BlockInterval is the time between live blocks. 0 means no live blocks.
	BlockInterval time.Duration
	// FastPhase is a run of live blocks with another interval.
	FastPhase FastPhase
	// StartTime is when the last initial block was published. Processes with the
	// same StartTime agree on the head. The zero value means the time of Open.
	StartTime time.Time
	// FinalityDepth is the number of newest live blocks that are not final. 0
	// means DefaultFinalityDepth; 75 models Ethereum's 15 minutes.
	FinalityDepth uint64
	// ReorgDepth is the number of blocks that each reorganization replaces, and
	// must be below FinalityDepth. 0 means a pseudorandom depth from 1 to 3.
	ReorgDepth uint64
	// ReorgPeriod is the number of live blocks per reorganization, and must
	// exceed ReorgDepth. 0 means the larger of 16 and 2 x ReorgDepth.
	ReorgPeriod uint64
	// HashCacheFile stores the header links of the initial blocks, 96 bytes per
	// block. If it is empty, each Open computes them and keeps them in memory.
	HashCacheFile string
	// Now returns the current time. nil means time.Now.
	Now func() time.Time
}

func (c Config) applyDefaults() Config {
	c.BlockSize = cmp.Or(c.BlockSize, DefaultBlockSize)
	c.LiveBlockSize = cmp.Or(c.LiveBlockSize, DefaultLiveBlockSize)
	c.FinalityDepth = cmp.Or(c.FinalityDepth, DefaultFinalityDepth)
	c.ReorgPeriod = cmp.Or(c.ReorgPeriod, max(defaultReorgPeriod, 2*c.ReorgDepth))
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.StartTime.IsZero() {
		c.StartTime = c.Now()
	}
	return c
}

// Validate reports the first value that Open would refuse.
func (c Config) Validate() error {
	switch c = c.applyDefaults(); {
	case c.BlockCount > MaxBlockCount:
		return fmt.Errorf("block count is %d, limit is %d", c.BlockCount, MaxBlockCount)
	case c.BlockSize < MinBlockSize || c.BlockSize > MaxBlockSize:
		return fmt.Errorf("block size is %d bytes, expected %d to %d", c.BlockSize, MinBlockSize, MaxBlockSize)
	case c.LiveBlockSize < MinBlockSize || c.LiveBlockSize > MaxBlockSize:
		return fmt.Errorf("live block size is %d bytes, expected %d to %d", c.LiveBlockSize, MinBlockSize, MaxBlockSize)
	case c.RecentCount > min(c.BlockCount, MaxRecentCount):
		return fmt.Errorf("recent block count is %d, limit is %d", c.RecentCount, min(c.BlockCount, MaxRecentCount))
	case c.BlockInterval < 0:
		return fmt.Errorf("block interval is %s, expected 0 or more", c.BlockInterval)
	case c.FastPhase.Count > 0 && (c.FastPhase.Interval <= 0 || c.FastPhase.Interval > c.BlockInterval):
		return fmt.Errorf("fast interval is %s, expected more than 0 and at most the block interval %s",
			c.FastPhase.Interval, c.BlockInterval)
	case max(c.FastPhase.Offset, c.FastPhase.Count) > MaxBlockCount:
		return fmt.Errorf("fast offset is %d and fast block count is %d, limit is %d",
			c.FastPhase.Offset, c.FastPhase.Count, MaxBlockCount)
	case c.FinalityDepth > MaxFinalityDepth:
		return fmt.Errorf("finality depth is %d, limit is %d", c.FinalityDepth, MaxFinalityDepth)
	case c.ReorgDepth >= c.FinalityDepth:
		return fmt.Errorf("reorganization depth is %d, expected less than the finality depth %d", c.ReorgDepth, c.FinalityDepth)
	case c.ReorgPeriod <= c.ReorgDepth:
		return fmt.Errorf("reorganization period is %d, expected more than the reorganization depth %d", c.ReorgPeriod, c.ReorgDepth)
	}
	return nil
}

// NewChainConfig returns the fork schedule of every synthetic ledger: Shanghai
// from block 0.
func NewChainConfig() *params.ChainConfig {
	return &params.ChainConfig{
		ChainID:                 big.NewInt(ChainID),
		HomesteadBlock:          new(big.Int),
		EIP150Block:             new(big.Int),
		EIP155Block:             new(big.Int),
		EIP158Block:             new(big.Int),
		ByzantiumBlock:          new(big.Int),
		ConstantinopleBlock:     new(big.Int),
		PetersburgBlock:         new(big.Int),
		IstanbulBlock:           new(big.Int),
		BerlinBlock:             new(big.Int),
		LondonBlock:             new(big.Int),
		TerminalTotalDifficulty: new(big.Int),
		ShanghaiTime:            new(uint64),
	}
}
