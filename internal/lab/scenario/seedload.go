package scenario

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// One machine cannot run production's wallets, so the uplinks of the seeds and entry nodes shrink with the rate. The
// warm-up has only new wallets, which is 5 times their usual rate. See journal/seed-load.md.

const (
	productionRate  = productionRatePerNode * productionNodeCount
	silentSeedCount = 3
	// seedLoadPhaseTime is the length of the burst, and of each phase of the report.
	seedLoadPhaseTime = 10 * time.Second
	// maxFirstHeaderP99 allows a far seed's redirect, a silent wave and a far node.
	maxFirstHeaderP99 = time.Second
)

func newSeedLoadScenario() Scenario {
	var uplinkRate int64
	return Scenario{
		Name:    "seed-load",
		Summary: "Production's load on 5 live seeds, scaled down, after a burst of new wallets with an old network file",
		SetDefaults: func(o *Options) {
			o.NodeCount = 200
			o.Link = netsim.Field
			o.Link.HasEnvelopes = true
			o.Rate = 600
			o.Source.BlockCount = 1500
			o.Source.BlockSize = 20_000
			o.Source.LiveBlockSize = 20_000
			o.WarmUp = seedLoadPhaseTime
			o.Duration = 3 * seedLoadPhaseTime
		},
		CompleteOptions: func(o *Options) { uplinkRate = int64(netsim.StableUplink * o.Rate / productionRate) },
		ConfigureDevnet: func(options *devnet.Options) { limitStableNodes(options, uplinkRate) },
		Script:          func(h *Harness) { h.runSeedLoad(uplinkRate) },
	}
}

// limitStableNodes also tells the nodes their rate, because a real seed never assumes more than it has.
func limitStableNodes(options *devnet.Options, uplinkRate int64) {
	configureStableUplinks(options, uplinkRate)
	getArguments := options.ExtraArguments
	options.ExtraArguments = func(role string, index int) []string {
		arguments := getArguments(role, index)
		if role == devnet.RoleNode && index < stableNodeCount {
			arguments = append(arguments, "--upload-limit", units.FormatRate(uplinkRate))
		}
		return arguments
	}
}

func (h *Harness) runSeedLoad(uplinkRate int64) {
	h.replacesP3 = true
	h.shardProcessorCount = productionShardProcessorCount
	h.selectStableNodes()
	h.WaitUntilPublished()
	arguments := append(h.prepareAgedClients(), "--client-type="+history.TypeNative)
	if !h.IsRunning() {
		return
	}
	seeds := h.stableNodes[entryCount:]
	h.PauseProcesses(seeds[:silentSeedCount])
	h.startWarmUp(WithReplayArguments(arguments...))
	readings := []Counters{h.updateCounters(seeds[silentSeedCount:])}
	for end := time.Duration(0); end <= h.Options.Duration; end += seedLoadPhaseTime {
		h.SleepUntilLoadTime(end)
		readings = append(readings, h.updateCounters(seeds[silentSeedCount:]))
	}
	summary := h.WaitForLoad()
	entries := h.loadEntries().selectEntries(isFloorBelow(history.MaxCoveredFloorMs))
	if !h.IsRunning() {
		return
	}
	h.ReportTable(h.buildSeedLoadTable(entries, readings, uplinkRate))
	h.Require("failed requests whose floor is under 5 s",
		float64(len(entries.selectEntries(history.Entry.IsFailure))), AtMost(0))
	after := entries.selectEntries(isFirstWifiHeader, func(e history.Entry) bool { return !e.IsWarmUp })
	h.RequireP99("first header on wifi, after the burst", after.computeStatistics(), maxFirstHeaderP99)
	h.Require("scheduling lag of the replay, p99 ms", float64(summary.SchedulingLagMs.P99), Below(maxSchedulingLagMs))
}

func isFirstWifiHeader(e history.Entry) bool {
	return e.IsNewClient && e.Kind == workload.KindHeader && isOnLink(netsim.ClassWifi)(e)
}

// buildSeedLoadTable takes the readings of the live seeds at trace time 0, and at the end of each phase.
func (h *Harness) buildSeedLoadTable(entries entrySet, readings []Counters, uplinkRate int64) (table Table) {
	table.AddRow("until s\tfetches\tfailed\tp50/p99 ms\tfirst header on wifi\trequests/fetch\t" +
		"each seed: served/s\tredirected or dropped/s\t%% of the busiest uplink")
	start, end := time.Duration(0), h.Options.WarmUp
	for index, reading := range readings[1:] {
		seeds := reading.Subtract(readings[index])
		phase := entries.selectEntries(func(e history.Entry) bool { return e.GetOffset() >= start && e.GetOffset() < end })
		all := phase.computeStatistics()
		table.AddRow("%.0f\t%d\t%d\t%s\t%s\t%.1f\t%.0f\t%.0f\t%.0f", end.Seconds(), all.RequestCount, all.FailureCount,
			formatQuantiles(all.LatencyMs), formatQuantiles(phase.selectEntries(isFirstWifiHeader).computeStatistics().LatencyMs),
			phase.computeMeanRequestCount(), computeMean(seeds.ListRates(MetricRequestsReceived, 1)),
			computeMean(seeds.ListRates(MetricDroppedRequests, 1)),
			slices.Max(seeds.ListRates(MetricSentBytes, 100/float64(uplinkRate))))
		start, end = end, end+seedLoadPhaseTime
	}
	return table
}
