package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// maxSeedOutageP99 allows a wave of requests to silent nodes, besides a referral and the read.
const maxSeedOutageP99 = 600 * time.Millisecond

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
