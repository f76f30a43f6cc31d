package scenario

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	erasedFraction, hungFraction, killedFraction = 0.4, 0.6, 0.7
	// disasterRepairTimeout is the time within which the survivors must have network.SavedCopies of each of their records.
	disasterRepairTimeout = 90 * time.Second
	// hangDuration covers the first fetches after the fault, and those after the nodes have noticed it.
	hangDuration = time.Minute
	// The load continues for killDuration after the kill, so that later blocks pass history.TipAge.
	killDuration = history.TipAge + 90*time.Second
)

// disasterPhases run in this order, because the last leaves too few nodes for the others.
var disasterPhases = []string{"erase", "hang", "kill"}

// disasterRun applies faults that exceed the 30% of P3.
type disasterRun struct {
	phases        []string
	repairTimeout time.Duration
	// reports judge the requests of each phase, once the load has ended.
	reports []func()
}

func newDisasterScenario() Scenario {
	run := new(disasterRun)
	return Scenario{
		Name:    "disaster",
		Summary: "40% of the nodes are erased with most seeds and the bridge; then 60% hang; then 70% are killed",
		SetDefaults: func(o *Options) {
			o.NodeCount, o.Duration = 120, time.Hour
			o.Source.BlockCount, o.Source.BlockInterval = durabilityBlockCount, 2*time.Second
		},
		AddFlags: func(flags *pflag.FlagSet) {
			flags.StringSliceVar(&run.phases, "phases", disasterPhases, "the `PHASES` to run")
			flags.DurationVar(&run.repairTimeout, "repair-time", targetRepairTimeout,
				"longest wait for the target copies after the erasure")
		},
		Script: run.runScript,
	}
}

func (r *disasterRun) runScript(h *Harness) {
	h.RunStep("check --phases", func(context.Context) error {
		for _, phase := range r.phases {
			if !slices.Contains(disasterPhases, phase) {
				return fmt.Errorf("%q is not among %v", phase, disasterPhases)
			}
		}
		return nil
	})
	h.exceedsOutage = true
	h.StartLoad()
	h.SleepUntilLoadTime(steadyPeriod)
	h.MarkFault()
	for index, runPhase := range []func(*Harness){r.eraseNodes, r.hangNodes, r.killNodes} {
		if h.IsRunning() && slices.Contains(r.phases, disasterPhases[index]) {
			runPhase(h)
		}
	}
	h.StopLoad()
	for _, report := range r.reports {
		report()
	}
}

// eraseNodes restarts the bridge only after the nodes' own repair, because its backfill would hide a loss.
func (r *disasterRun) eraseNodes(h *Harness) {
	nodes, bridges := h.pickWithMostSeeds(erasedFraction), h.ListLive(devnet.RoleBridge)
	fault := h.startMassFailure("40% erased: ", slices.Concat(nodes, bridges), h.KillProcesses)
	for _, p := range slices.Concat(nodes, bridges) {
		h.EraseDisk(p)
	}
	h.RestartProcesses(nodes)
	h.Require(fault.label+"blocks without a copy", float64(len(fault.hiddenNumbers)), AtMost(0))
	fault.requireSavedCopies()
	h.RestartProcesses(bridges)
	h.Report(fault.label+"seconds until every piece has the target copies",
		h.WaitForCopies(h.TargetCopies, fault.startTime, r.repairTimeout))
	fault.endTime = time.Now()
	r.reports = append(r.reports, func() { fault.reportRequests() })
}

func (r *disasterRun) hangNodes(h *Harness) {
	nodes := h.PickNodes(hungFraction)
	fault := h.startMassFailure("60% hung: ", nodes, h.PauseProcesses)
	h.Report(fault.label+"blocks with only hung holders", float64(len(fault.hiddenNumbers)))
	h.Sleep(hangDuration)
	fault.endTime = time.Now()
	h.ResumeProcesses(nodes)
	h.sampleMutex.Lock()
	h.sampler.HiddenIDs = nil
	h.sampleMutex.Unlock()
	h.Sleep(healingPeriod)
	r.reports = append(r.reports, func() {
		h.RequireP99(fault.label+"blocks with a live holder", fault.reportRequests(), check.MaxP99Ms*time.Millisecond)
	})
}

func (r *disasterRun) killNodes(h *Harness) {
	fault := h.startMassFailure("70% killed: ", h.PickNodes(killedFraction), h.KillProcesses)
	h.Report(fault.label+"blocks that lost every copy", float64(len(fault.hiddenNumbers)))
	before := h.ReadCounters()
	fault.requireSavedCopies()
	h.Report(fault.label+"MB received per survivor until then",
		h.ReadCounters().Subtract(before).ComputeSum(MetricRecordReceivedBytes)/1e6/float64(len(h.ListLive(devnet.RoleNode))))
	h.Sleep(killDuration - time.Since(fault.startTime))
	fault.endTime = time.Now()
	fault.requireLaterCopies()
	r.reports = append(r.reports, func() {
		fault.reportRequests()
		later := fault.measureRequests(func(entry history.Entry) bool { return *entry.Number >= fault.blockCount })
		h.Require(fault.label+"requests for later blocks that are 2 minutes old", float64(later.RequestCount), AtLeast(1))
		h.Require(fault.label+"failures among those", float64(later.FailureCount), AtMost(0))
	})
}

// pickWithMostSeeds returns a random fraction of the live nodes, among them three quarters of the seeds.
func (h *Harness) pickWithMostSeeds(fraction float64) []*Process {
	isSeed := map[string]bool{}
	h.RunStep("read the seeds", func(context.Context) error {
		config, err := network.Load(h.networkFile)
		if err != nil {
			return err
		}
		for _, bootnode := range config.Bootnodes[:min(len(config.Seeds), len(config.Bootnodes))] { // A devnet's seeds come first.
			isSeed[bootnode.Address.String()] = true
		}
		return nil
	})
	nodes := h.PickNodes(1)
	seeds := slices.DeleteFunc(slices.Clone(nodes), func(p *Process) bool { return !isSeed[p.Address] })
	others := slices.DeleteFunc(slices.Clone(nodes), func(p *Process) bool { return isSeed[p.Address] })
	return slices.Concat(seeds[:len(seeds)*3/4], others)[:int(math.Round(fraction*float64(len(nodes))))]
}

// massFailure is one fault, with the blocks that it has left no live copy by chance.
type massFailure struct {
	*Harness
	label              string
	startTime, endTime time.Time
	// blockCount blocks existed at startTime.
	blockCount uint64
	// hiddenNumbers are the blocks that had copies only on the failed nodes, or whose tile had.
	hiddenNumbers map[uint64]bool
}

func (h *Harness) startMassFailure(label string, failed []*Process, signalProcesses func([]*Process)) *massFailure {
	h.sampleMutex.Lock()
	defer h.sampleMutex.Unlock()
	signalProcesses(failed)
	fault := &massFailure{Harness: h, label: label, startTime: time.Now(), hiddenNumbers: map[uint64]bool{}}
	fault.blockCount = h.readBlockCount()
	liveCounts := h.countCopies(h.ListLive(devnet.RoleNode))
	hiddenCounts := h.countCopies(slices.DeleteFunc(slices.Clone(failed), func(p *Process) bool { return p.Role != devnet.RoleNode }))
	maps.DeleteFunc(hiddenCounts, func(id content.ID, _ int) bool { return liveCounts[id] > 0 })
	h.sampler.HiddenIDs = slices.Collect(maps.Keys(hiddenCounts))
	for number := range fault.blockCount {
		if hiddenCounts[h.readBlockID(number)]+hiddenCounts[content.TileID(number/commitment.TileSize)] > 0 {
			fault.hiddenNumbers[number] = true
		}
	}
	return fault
}

func (h *Harness) readBlockCount() (blockCount uint64) {
	h.RunStep("read the source's extent", func(ctx context.Context) error {
		extent, err := h.oracle.GetExtent(ctx)
		blockCount = extent.BlockCount
		return err
	})
	return blockCount
}

func (f *massFailure) requireSavedCopies() {
	seconds := f.WaitForCopies(network.SavedCopies, f.startTime, killDuration)
	f.Require(f.label+"seconds until every surviving piece has 8 copies", seconds, AtMost(disasterRepairTimeout.Seconds()))
}

// requireLaterCopies checks the disks for each block that has appeared since the fault, and is history.TipAge old.
func (f *massFailure) requireLaterCopies() {
	counts, fewestCopies := f.countCopies(f.ListLive(devnet.RoleNode)), math.NaN()
	for number, end := f.blockCount, f.readBlockCount(); number < end; number++ {
		if time.Since(f.oracle.GetPublishTime(number)) < history.TipAge {
			break
		}
		if copyCount := float64(counts[f.readBlockID(number)]); number == f.blockCount || copyCount < fewestCopies {
			fewestCopies = copyCount
		}
	}
	f.Require(f.label+"fewest copies of a later block that is 2 minutes old", fewestCopies, AtLeast(network.SavedCopies))
}

// measureRequests describes the selected requests during the fault for blocks that are history.TipAge old.
func (f *massFailure) measureRequests(isSelected func(history.Entry) bool) history.Statistics {
	return f.MeasureRequests(f.startTime.Sub(f.load.startedAt)-f.Options.WarmUp, func(entry history.Entry) bool {
		return entry.GetOffset() < f.endTime.Sub(f.load.startedAt) && entry.IsBelowTip() && isSelected(entry)
	})
}

// reportRequests returns the statistics of the requests for blocks with a live holder.
func (f *massFailure) reportRequests() history.Statistics {
	hidden := f.measureRequests(func(entry history.Entry) bool { return f.hiddenNumbers[*entry.Number] })
	others := f.measureRequests(func(entry history.Entry) bool { return !f.hiddenNumbers[*entry.Number] })
	f.Report(f.label+"requests for blocks without a live holder", float64(hidden.RequestCount))
	f.Report(f.label+"requests for other blocks", float64(others.RequestCount))
	f.Report(f.label+"failures among the latter", float64(others.FailureCount))
	f.Report(f.label+"p99 ms of the latter", float64(others.LatencyMs.P99))
	return others
}
