package sourceconfig

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
)

const (
	// defaultBlockCount fills two tiles, and takes 0.6 GB at 16 copies.
	defaultBlockCount = 512
	// defaultBlockInterval is Ethereum's slot time.
	defaultBlockInterval = 12 * time.Second
	defaultSeed          = 1
)

// AddFlags sets c to the defaults and binds it to the source flags.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	*c = Config{BlockCount: defaultBlockCount, BlockSize: synthetic.DefaultBlockSize, LiveBlockSize: synthetic.DefaultLiveBlockSize}
	flags.StringVar(&c.Spec, "source", kindSynthetic, "ledger `SOURCE`: synthetic, era:DIRECTORY, rpc:URL, or rpc:@FILE for a URL with credentials")
	flags.Var(blockCountFlag{c}, "blocks", "initial synthetic blocks; if given for another source, publish only the first N blocks")
	flags.Uint64Var(&c.Seed, "seed", defaultSeed, "seed `N` of the synthetic ledger")
	flags.Var((*units.Size)(&c.BlockSize), "block-size", "mean size of the initial synthetic blocks")
	flags.Var((*units.Size)(&c.LiveBlockSize), "live-block-size", "mean size of new synthetic blocks")
	flags.DurationVar(&c.BlockInterval, "block-interval", defaultBlockInterval, "time between new synthetic blocks; 0 produces none")
	flags.BoolVar(&c.HasTransfers, "transfers", false, "half of the synthetic transactions are ERC-20 transfers, and a few addresses are far busier than the rest")
	flags.Uint64Var(&c.RecentCount, "recent-blocks", 0, "the last `N` initial synthetic blocks have --live-block-size")
	flags.Uint64Var(&c.EmptyCount, "empty-blocks", 0, "the first `N` new synthetic blocks have no transactions")
	flags.Uint64Var(&c.FastPhase.Count, "fast-blocks", 0, "`N` new synthetic blocks appear --fast-interval apart")
	flags.Uint64Var(&c.FastPhase.Offset, "fast-offset", 0, "`N` new synthetic blocks precede the --fast-blocks")
	flags.DurationVar(&c.FastPhase.Interval, "fast-interval", 0, "time between the --fast-blocks")
	flags.Uint64Var(&c.FinalityDepth, "finality-depth", synthetic.DefaultFinalityDepth, "the newest `N` synthetic blocks are not final")
	flags.TimeVar(&c.StartTime, "start-time", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` of the last initial synthetic block (default: now)")
	flags.StringVar(&c.HashCacheFile, "hash-cache", "", "`FILE` that caches the hashes of the initial synthetic blocks")
	flags.Var(confirmationsFlag{c}, "confirmations", "for an rpc: source without a finalized block: blocks at least N below the head are final")
}

func parseCount(text string) (uint64, error) {
	count, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, errors.New("expected a whole number without separators")
	}
	return count, nil
}

// blockCountFlag sets BlockLimit too, which has no default.
type blockCountFlag struct{ config *Config }

func (f blockCountFlag) Set(text string) (err error) {
	f.config.BlockCount, err = parseCount(text)
	f.config.BlockLimit = f.config.BlockCount
	return err
}

func (f blockCountFlag) String() string { return strconv.FormatUint(f.config.BlockCount, 10) }
func (blockCountFlag) Type() string     { return "N" }

// confirmationsFlag distinguishes 0 from an absent flag.
type confirmationsFlag struct{ config *Config }

func (f confirmationsFlag) Set(text string) error {
	count, err := parseCount(text)
	f.config.Confirmations = &count
	return err
}

func (f confirmationsFlag) String() string {
	if f.config.Confirmations == nil {
		return ""
	}
	return strconv.FormatUint(*f.config.Confirmations, 10)
}

func (confirmationsFlag) Type() string { return "N" }
