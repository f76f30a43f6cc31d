package scenario

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// flashStart is the time from the outage to the flash crowd, in which few routing tables notice the outage.
	flashStart = 2 * time.Second
	// flashSettleTime lets the first repair passes of all nodes end, which occupy the cores of one host.
	flashSettleTime = 10 * time.Second
	// maxFlashRate is far beyond what one host can send.
	maxFlashRate = 100_000
)

// flashCrowd holds the flags of the flash scenario.
type flashCrowd struct {
	rate, downShare     float64
	duration, maxP99    time.Duration
	isWhole, hasCarrier bool
}

func newFlashScenario() Scenario {
	c := new(flashCrowd)
	return Scenario{
		Name:    "flash",
		Summary: "A sudden crowd for a large block that only its owners and its slot have",
		SetDefaults: func(o *Options) {
			o.Source.BlockCount, o.Source.LiveBlockSize, o.Duration, o.WarmUp = 500, 1_100_000, 8*time.Second, 5*time.Second
		},
		AddFlags: func(flags *pflag.FlagSet) {
			flags.Float64Var(&c.rate, "flash-rate", 300, "requests per second of the crowd")
			flags.DurationVar(&c.duration, "flash-duration", 3*time.Second, "length of the crowd")
			flags.BoolVar(&c.isWhole, "whole-block", true, "request the whole block, not its body or its receipts")
			flags.BoolVar(&c.hasCarrier, "carrier", false, "the crowd is new clients behind one public address")
			flags.Float64Var(&c.downShare, "down", outageFraction, "fraction of the nodes that are silenced before the crowd")
			flags.DurationVar(&c.maxP99, "max-p99", 2*time.Second, "required p99 latency of the crowd")
		},
		Script: c.runScript,
	}
}

func (c *flashCrowd) runScript(h *Harness) {
	h.RunStep("check the flags", func(context.Context) error {
		if c.rate > 0 && c.rate <= maxFlashRate && c.downShare >= 0 && c.downShare < 1 && c.duration > 0 && flashStart+c.duration <= h.Options.Duration {
			return nil
		}
		return fmt.Errorf("expected a positive --flash-rate of up to %d, --down from 0 to below 1, and a positive --flash-duration at least %v shorter than --duration", maxFlashRate, flashStart)
	})
	number := h.findFlashBlock()
	h.WaitUntilPublished()
	h.Sleep(flashSettleTime)
	h.StartLoad(WithReplayArguments(fmt.Sprint("--carrier=", c.hasCarrier)), WithMix(func(m *workload.Mix) {
		m.HasFlashCarrier = c.hasCarrier
		m.HotBlock, m.HotFrom, m.FlashRate, m.FlashDuration, m.IsFlashWhole = number, flashStart, c.rate, c.duration, c.isWhole
		m.RecentShare, m.BlockCount = 0, h.Options.Source.BlockCount // No other request may cache the block.
	}))
	h.PauseProcesses(h.PickNodes(c.downShare))
	h.MarkFault()
	crowd := h.MeasureRequests(0, func(e history.Entry) bool { return e.IsHot })
	h.Report("p50 ms, crowd", float64(crowd.LatencyMs.P50))
	h.RequireP99("crowd", crowd, c.maxP99)
	end := h.Options.WarmUp + flashStart + c.duration
	h.RequireP99("other blocks meanwhile", h.MeasureRequests(flashStart, func(e history.Entry) bool { return !e.IsHot && e.GetOffset() < end }), time.Second)
	counters := h.ReadCounters()
	h.Report("MB cached", counters.ComputeSum(MetricCacheStoredBytes)/1e6)
	h.Require("bytes received per byte cached", counters.ComputeSum(MetricCacheReceivedBytes)/counters.ComputeSum(MetricCacheStoredBytes), AtMost(1.15))
}

// findFlashBlock returns the final live block that is closest to the live size.
func (h *Harness) findFlashBlock() (flashNumber uint64) {
	h.RunStep("choose the crowd's block", func(ctx context.Context) error {
		flashSize, expectedSize := math.Inf(1), float64(h.Options.Source.LiveBlockSize)
		for number := h.Options.Source.BlockCount; number < h.BlockCount; number++ {
			block, err := h.oracle.ReadBlock(ctx, number)
			if err != nil {
				return err
			}
			if size := float64(oracle.CountBytes(block)); math.Abs(size-expectedSize) < math.Abs(flashSize-expectedSize) {
				flashNumber, flashSize = number, size
			}
		}
		h.Report("crowd's block kB", flashSize/1000)
		return nil
	})
	return flashNumber
}
