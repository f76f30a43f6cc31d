package scenario

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// This file holds the scenarios that measure latency under faults and uneven load.

const (
	// outageFraction is the largest share of failed nodes that P3 covers.
	outageFraction = 0.3
	// steadyPeriod of the reference load precedes a change of the load.
	steadyPeriod = 10 * time.Second
)

var peakScenario = Scenario{
	Name:    "peak",
	Summary: "Peak load, with 30% of the nodes silenced at once midway",
	Script: func(h *Harness) {
		h.StartLoad()
		h.SleepUntilLoadTime(h.Options.Duration / 2)
		h.PauseProcesses(h.PickNodes(outageFraction))
		h.MarkFault()
		summary := h.WaitForLoad()
		for _, phase := range []string{history.PhaseAll, history.PhaseEarlyFault, history.PhaseAfterFault} {
			h.RequireP99(phase, summary.GetStatistics(phase, history.ClassOverall), time.Second)
		}
		var slowest history.Row
		for _, row := range summary.Rows {
			if row.LatencyMs.P99 > slowest.LatencyMs.P99 {
				slowest = row
			}
		}
		h.RequireP99("slowest class in any phase", slowest.Statistics, 2*time.Second)
		h.Require("node and client CPU ms per fetch", h.result.sumCPUMs(), AtMost(6))
	},
}

var churnScenario = Scenario{
	Name:        "churn",
	Summary:     "Peak load while 100% of the nodes are replaced per hour",
	SetDefaults: func(o *Options) { o.Churn, o.Duration = 1, 5*time.Minute },
	Script: func(h *Harness) {
		h.StartLoad()
		h.RequireP99("overall", h.MeasureRequests(0, history.Entry.IsBelowTip), 2*time.Second)
	},
}

var hotKeyScenario = Scenario{
	Name:    "hot-key",
	Summary: "One old block suddenly takes half of all requests",
	Script: func(h *Harness) {
		number := h.findHotBlock()
		h.StartLoad(WithMix(func(m *workload.Mix) { m.HotBlock, m.HotShare, m.HotFrom = number, 0.5, steadyPeriod }))
		h.SleepUntilLoadTime(steadyPeriod)
		h.MarkFault()
		isHot := func(e history.Entry) bool { return e.IsHot }
		h.Report("p99 ms, hot block from 5 s on", float64(h.MeasureRequests(steadyPeriod+5*time.Second, isHot).LatencyMs.P99))
		h.RequireP99("hot block from 20 s on", h.MeasureRequests(steadyPeriod+20*time.Second, isHot), 2*time.Second)
		h.RequireP99("other blocks", h.MeasureRequests(steadyPeriod, func(e history.Entry) bool { return !e.IsHot && e.IsBelowTip() }), time.Second)
	},
}

// findHotBlock returns the oldest block of at least the mean size, or else the
// largest. Most old blocks are small, and would load no uplink.
func (h *Harness) findHotBlock() (hotNumber uint64) {
	h.RunStep("choose the hot block", func(ctx context.Context) error {
		var hotSize uint64
		for number := uint64(0); number < h.BlockCount && hotSize < uint64(h.Options.Source.BlockSize); number++ {
			block, err := h.oracle.ReadBlock(ctx, number)
			if err != nil {
				return err
			}
			if size := oracle.CountBytes(block); size > hotSize {
				hotNumber, hotSize = number, size
			}
		}
		h.Report("hot block kB", float64(hotSize)/1000)
		return nil
	})
	return hotNumber
}

var overloadScenario = Scenario{
	Name:        "overload",
	Summary:     "Three times the peak load for 20 s",
	SetDefaults: func(o *Options) { o.Duration = 80 * time.Second },
	Script: func(h *Harness) {
		const burstDuration, recoveryTime = 20 * time.Second, 30 * time.Second
		h.StartLoad(WithMix(func(m *workload.Mix) { m.BurstFactor, m.BurstFrom, m.BurstDuration = 3, steadyPeriod, burstDuration }))
		h.SleepUntilLoadTime(steadyPeriod)
		h.MarkFault()
		h.RequireP99("from 30 s after the burst", h.MeasureRequests(steadyPeriod+burstDuration+recoveryTime, history.Entry.IsBelowTip), time.Second)
	},
}
