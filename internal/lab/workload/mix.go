package workload

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// DefaultBlockInterval is Ethereum's slot time.
	DefaultBlockInterval = 12 * time.Second
	// RecentAge is the age up to which a block is recent.
	RecentAge = 24 * time.Hour
	// RecentBlockCount is the number of blocks produced in RecentAge.
	RecentBlockCount = uint64(RecentAge / DefaultBlockInterval)
	// maxRate is 10 times the largest load that the project aims for.
	maxRate = 1e6
)

// Mix describes a trace. Shares are fractions from 0 to 1.
type Mix struct {
	Seed uint64
	// FirstClient is the value of the first client. A replay draws each client's link from its value.
	FirstClient int64
	// Rate is the mean number of requests per second.
	Rate     float64
	Duration time.Duration
	// WarmUp is an initial period, in addition to Duration, in which every
	// request comes from a new client. HotFrom and BurstFrom count from its end.
	WarmUp time.Duration
	// BlockCount is the length of the ledger.
	BlockCount uint64

	// Requests that are for no other kind are for headers.
	BodyShare, ReceiptsShare, BlockShare, ItemShare float64
	// RecentShare of the requests are for recent blocks, Zipf by age with
	// exponent 1. The others are uniform over the ledger.
	RecentShare    float64
	HashShare      float64
	NewClientShare float64
	// UnknownShare of the requests are for hashes that no block has, each a different one.
	UnknownShare float64
	// IgnoresNewBlocks counts the age of recent blocks from the last of BlockCount, not from the head.
	IgnoresNewBlocks bool
	// ScaledDay, if set, maps the recent blocks onto a smaller ledger. BlockCount then counts only the old blocks.
	ScaledDay *ScaledDay

	// PollRate further requests per second are for the latest header. They leave the other requests unchanged.
	PollRate float64
	// CanPoll, if set, selects the clients that send them.
	CanPoll func(client int64) bool

	// HotShare of the requests from HotFrom on are for HotBlock.
	HotShare float64
	HotBlock uint64
	HotFrom  time.Duration

	// FlashRate further requests per second for HotBlock are sent for FlashDuration from
	// HotFrom on. They are for the whole block if IsFlashWhole, and otherwise for the mix's kinds but headers.
	FlashRate     float64
	FlashDuration time.Duration
	IsFlashWhole  bool
	// HasFlashCarrier gives each of those requests a new client, from FirstCarrierClient on.
	HasFlashCarrier bool

	// BunchShare of the requests are sent in the first sixth of a block
	// interval, for the block BunchDepth below the head. The source produces a
	// block at each multiple of BlockInterval in trace time.
	BunchShare    float64
	BunchDepth    uint64
	BlockInterval time.Duration

	// The rate is multiplied by BurstFactor for BurstDuration from BurstFrom on.
	BurstFactor              float64
	BurstFrom, BurstDuration time.Duration

	// Changes are ordered by time, and do not overlap.
	Changes []Change
}

// ScaledDay keeps the request shares of a day of blocks on a ledger that has fewer. The NewestCount
// newest blocks keep their distance from the head. The others are mapped linearly, in their
// order, onto the OlderCount blocks from number FirstOlder on.
type ScaledDay struct {
	NewestCount uint64
	FirstOlder  uint64
	OlderCount  uint64
}

// mapDepth returns the number of the block that stands for depth, which is at least NewestCount.
func (d ScaledDay) mapDepth(depth uint64) uint64 {
	return d.FirstOlder + d.OlderCount - 1 - (depth-d.NewestCount)*d.OlderCount/(RecentBlockCount-d.NewestCount)
}

// Change replaces the shares and multiplies the rate from trace time From until To.
type Change struct {
	From, To time.Duration
	// RateFactor is at least 1.
	RateFactor float64
	// Edit, if set, changes a copy of the Mix.
	Edit func(*Mix)
}

// SetRateSteps divides Duration into one equal part for each of factors, which multiplies the rate there.
func (m *Mix) SetRateSteps(factors []float64) error {
	getStart := func(index int) time.Duration {
		return m.WarmUp + m.Duration/time.Duration(len(factors))*time.Duration(index)
	}
	for index, factor := range factors {
		if !isInRange(factor, 1, maxRate/m.Rate) {
			return fmt.Errorf("--rate-steps has %g, which is not between 1 and %g", factor, maxRate/m.Rate)
		}
		m.Changes = append(m.Changes, Change{From: getStart(index), To: getStart(index + 1), RateFactor: factor})
	}
	return nil
}

// NewReferenceMix returns the mix on which the project's latency figures are
// measured.
func NewReferenceMix() Mix {
	return Mix{
		Seed: 1, Rate: 100, Duration: time.Minute, BlockCount: 10000,
		BodyShare: 0.2, ReceiptsShare: 0.3, RecentShare: 0.75, HashShare: 1.0 / 3, NewClientShare: 0.2,
		BunchDepth: commitment.PendingConfirmations + 1, BlockInterval: DefaultBlockInterval, BurstFactor: 1,
	}
}

type shareFlag struct {
	value       *float64
	name, usage string
}

func (m *Mix) listShareFlags() []shareFlag {
	return []shareFlag{
		{&m.BodyShare, "body-share", "for bodies"},
		{&m.ReceiptsShare, "receipts-share", "for receipts"},
		{&m.ItemShare, "item-share", "for one transaction with its receipt"},
		{&m.BlockShare, "block-share", "for whole blocks; the remainder is for headers"},
		{&m.RecentShare, "recent-share", "for the last day's blocks"},
		{&m.HashShare, "hash-share", "by hash"},
		{&m.NewClientShare, "new-client-share", "from new clients"},
		{&m.UnknownShare, "unknown-share", "for hashes that no block has"},
		{&m.HotShare, "hot-share", "for --hot-block"},
		{&m.BunchShare, "bunch-share", "sent just after each new block"},
	}
}

// AddFlags binds the fields of m to flags, with their current values as defaults.
func (m *Mix) AddFlags(flags *pflag.FlagSet) {
	flags.Uint64Var(&m.Seed, "seed", m.Seed, "random seed")
	flags.Int64Var(&m.FirstClient, "first-client", m.FirstClient, "value of the first client")
	flags.Float64Var(&m.Rate, "rate", m.Rate, "mean requests per second")
	flags.DurationVar(&m.Duration, "duration", m.Duration, "length of the trace after the warm-up")
	flags.DurationVar(&m.WarmUp, "warm-up", m.WarmUp, "initial period in which every client is new")
	flags.Uint64Var(&m.BlockCount, "blocks", m.BlockCount, "length of the ledger")
	for _, share := range m.listShareFlags() {
		flags.Float64Var(share.value, share.name, *share.value, "fraction of requests "+share.usage)
	}
	flags.Float64Var(&m.PollRate, "poll-rate", m.PollRate, "further requests per second for the latest header")
	flags.Uint64Var(&m.HotBlock, "hot-block", m.HotBlock, "number of the hot block")
	flags.DurationVar(&m.HotFrom, "hot-from", m.HotFrom, "time at which the block becomes hot")
	flags.Float64Var(&m.FlashRate, "flash-rate", m.FlashRate, "further requests per second for --hot-block, from --hot-from on")
	flags.DurationVar(&m.FlashDuration, "flash-duration", m.FlashDuration, "length of those requests")
	flags.BoolVar(&m.IsFlashWhole, "whole-block", m.IsFlashWhole, "those requests are for the whole block")
	flags.Uint64Var(&m.BunchDepth, "bunch-depth", m.BunchDepth, "behind_head of bunched requests")
	flags.DurationVar(&m.BlockInterval, "block-interval", m.BlockInterval, "period of bunched requests")
	flags.Float64Var(&m.BurstFactor, "burst-factor", m.BurstFactor, "multiplier of --rate during the burst")
	flags.DurationVar(&m.BurstFrom, "burst-from", m.BurstFrom, "start of the burst")
	flags.DurationVar(&m.BurstDuration, "burst-duration", m.BurstDuration, "length of the burst")
}

// Validate reports the first invalid field by its flag name.
func (m Mix) Validate() error {
	for _, share := range m.listShareFlags() {
		if !isInRange(*share.value, 0, 1) {
			return fmt.Errorf("--%s %g is not between 0 and 1", share.name, *share.value)
		}
	}
	switch kindShare := float32(m.BodyShare + m.ReceiptsShare + m.BlockShare + m.ItemShare); {
	case kindShare > 1:
		return fmt.Errorf("--body-share, --receipts-share, --block-share and --item-share sum to %g, which exceeds 1", kindShare)
	case m.Rate == 0 || !isInRange(m.Rate, 0, maxRate):
		return fmt.Errorf("--rate %g must be above 0 and at most %.0f", m.Rate, maxRate)
	case !isInRange(m.FlashRate, 0, maxRate) || m.FlashDuration > m.Duration:
		return fmt.Errorf("--flash-rate %g must be between 0 and %.0f, and --flash-duration %s at most --duration", m.FlashRate, maxRate, m.FlashDuration)
	case !isInRange(m.PollRate, 0, maxRate):
		return fmt.Errorf("--poll-rate %g must be between 0 and %.0f", m.PollRate, maxRate)
	case !isInRange(m.BurstFactor, 1, maxRate/m.Rate):
		return fmt.Errorf("--burst-factor %g is not between 1 and %g", m.BurstFactor, maxRate/m.Rate)
	case m.Duration <= 0 || m.WarmUp < 0 || m.Duration > maxTraceDuration-m.WarmUp:
		return fmt.Errorf("--duration %s must be positive, --warm-up %s must not be negative, and their sum is at most one year", m.Duration, m.WarmUp)
	case m.FirstClient < 0 || m.FirstClient >= FirstCarrierClient:
		return fmt.Errorf("--first-client %d must be from 0 to below %d", m.FirstClient, int64(FirstCarrierClient))
	case m.BlockCount == 0:
		return errors.New("--blocks must be at least 1")
	case m.BunchShare > 0 && m.BlockInterval <= 0:
		return fmt.Errorf("--bunch-share needs a positive --block-interval, not %s", m.BlockInterval)
	}
	return nil
}

// isInRange is false for NaN.
func isInRange(value, minimum, maximum float64) bool {
	return value >= minimum && value <= maximum
}
