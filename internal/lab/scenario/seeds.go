package scenario

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// This file holds the scenarios in which every request comes from a new wallet.

const (
	// maxSeedOutageP99 allows a wave of requests to silent nodes, besides a referral and the read.
	maxSeedOutageP99 = 600 * time.Millisecond
	// productionNewWalletRate is a fifth of 30,000 fetches per second.
	productionNewWalletRate = 6000
	// At newWalletRatePerShard, a replay holds about 1,000 sockets and uses one or two cores.
	newWalletRatePerShard = 500
)

var seedOutageScenario = Scenario{
	Name:    "seed-outage",
	Summary: "Only new wallets, with 30% of the nodes and half of the seeds silenced midway",
	SetDefaults: func(o *Options) {
		o.NodeCount = 300
		o.BootnodeCount = 200
		o.Source.BlockCount = 1500
		o.WarmUp = 0
		o.Duration = 40 * time.Second
	},
	Script: runSeedOutage,
}

func runSeedOutage(h *Harness) {
	h.StartLoad(WithMix(func(mix *workload.Mix) { mix.NewClientShare = 1 }))
	h.SleepUntilLoadTime(h.Options.Duration / 2)
	h.PauseProcesses(h.pickSeedOutage())
	h.MarkFault()
	after := h.WaitForLoad().GetStatistics(history.PhaseAfterFault, history.ClassOverall)
	h.RequireP99("new wallets after the fault", after, maxSeedOutageP99)
	h.Report("p50 ms, new wallets after the fault", float64(after.LatencyMs.P50))
	entries := h.loadEntries().selectEntries(func(e history.Entry) bool { return e.GetOffset() >= h.load.faultAt })
	h.Report("requests per fetch after the fault", entries.computeMeanRequestCount())
}

// pickSeedOutage returns outageFraction of the nodes, with half of the seeds of the current network file among them.
func (h *Harness) pickSeedOutage() []*Process {
	nodes := h.ListLive(devnet.RoleNode)
	// A devnet's seeds are its first bootnodes.
	seeds := nodes[:min(seedCount, len(nodes))]
	others := slices.DeleteFunc(h.PickNodes(1), func(p *Process) bool { return slices.Contains(seeds, p) })
	silentSeeds := seeds[:len(seeds)/2]
	otherCount := int(math.Round(outageFraction*float64(len(nodes)))) - len(silentSeeds)
	return slices.Concat(silentSeeds, others[:max(otherCount, 0)])
}

var seedLoadScenario = Scenario{
	Name:    "seed-load",
	Summary: "6,000 new wallets per second with an old network file, on 8 seeds that have one core each",
	SetDefaults: func(o *Options) {
		o.Link = netsim.Reference.GetPath()
		o.Rate = productionNewWalletRate
		o.Source.BlockCount = 1500
		o.WarmUp = 5 * time.Second
		o.Duration = 20 * time.Second
	},
	ConfigureDevnet: configureStableNodes,
	Script:          runSeedLoad,
}

func runSeedLoad(h *Harness) {
	h.selectStableNodes()
	h.WaitUntilPublished()
	h.shardCount = int(math.Ceil(h.Options.Rate / newWalletRatePerShard))
	h.startWarmUp(WithReplayArguments(h.prepareAgedClients()...), WithMix(func(mix *workload.Mix) {
		mix.NewClientShare = 1
		mix.BodyShare = 0
		mix.ReceiptsShare = 0
	}))
	h.RunStep("give each seed its own core", func(context.Context) error { return h.pinSeeds() })
	h.SleepUntilLoadTime(0)
	start := h.sampleResources()
	h.SleepUntilLoadTime(h.Options.Duration)
	end := h.sampleResources()
	summary := h.WaitForLoad()
	entries := h.loadEntries().selectEntries(func(e history.Entry) bool { return !e.IsWarmUp })
	if !h.IsRunning() {
		return
	}
	nodes := end.counters.Subtract(start.counters)
	seeds := Counters{}
	for _, seed := range h.stableNodes[entryCount:] {
		seeds[seed.PID] = nodes[seed.PID]
	}
	walletCount := float64(len(entries))
	busiestCoreShare := slices.Max(seeds.ListRates(MetricCPUSeconds, 1))
	h.Require("requests that the seeds dropped", seeds.ComputeSum(MetricDroppedRequests), AtMost(0))
	h.Require("scheduling lag of the replay, p99 ms", float64(summary.SchedulingLagMs.P99), Below(maxSchedulingLagMs))
	h.Report("requests per wallet", entries.computeMeanRequestCount())
	h.Report("requests that the seeds received, per wallet", seeds.ComputeSum(MetricRequestsReceived)/walletCount)
	h.Report("kB that the seeds sent, per wallet", seeds.ComputeSum(MetricSentBytes)/1000/walletCount)
	busiestUplinkShare := 8 * slices.Max(seeds.ListRates(MetricSentBytes, 1)) / float64(netsim.StableUplink)
	h.Report("% of its uplink that the busiest seed used", 100*busiestUplinkShare)
	h.Report("CPU ms of the seeds, per wallet", 1000*seeds.ComputeSum(MetricCPUSeconds)/walletCount)
	h.Report("% of its core that the busiest seed used", 100*busiestCoreShare)
	h.Report("% of the machine that was idle", computeMachineShares(start.machine, end.machine).idle)
}

// pinSeeds moves each seed to one core, and the other nodes and the replays to the remaining cores.
func (h *Harness) pinSeeds() error {
	cores, err := recovery.DivideCores(seedCount)
	if err != nil {
		return fmt.Errorf("%d seeds need a core each, besides those of the load: %w", seedCount, err)
	}
	coresByPID := map[int][]int{}
	for _, node := range h.ListLive(devnet.RoleNode) {
		coresByPID[node.PID] = cores.Clients
	}
	for _, command := range h.load.commands {
		coresByPID[command.Process.Pid] = cores.Clients
	}
	for index, seed := range h.stableNodes[entryCount:] {
		coresByPID[seed.PID] = cores.Nodes[index : index+1]
	}
	for pid, selected := range coresByPID {
		if err := recovery.PinProcess(pid, selected); err != nil {
			return err
		}
	}
	return nil
}
