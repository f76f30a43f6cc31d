package scenario

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/network"
)

// capacityRun publishes a ledger whose 8 copies take a given share of all caps.
type capacityRun struct {
	sharePercent            float64
	bridgeCount             int
	hasEqualCaps, hasOutage bool
}

func newCapacityScenario() Scenario {
	run := new(capacityRun)
	return Scenario{
		Name:    "capacity",
		Summary: "The whole ledger is saved when 8 copies of it take most of all caps",
		SetDefaults: func(o *Options) {
			o.Source.BlockInterval, o.Duration = 0, targetRepairTimeout+2*time.Minute
		},
		AddFlags: func(flags *pflag.FlagSet) {
			flags.Float64Var(&run.sharePercent, "share", 65, "`PERCENT` of all caps that 8 copies of the ledger take")
			flags.IntVar(&run.bridgeCount, "bridges", 1, "publish with `N` bridges at once")
			flags.BoolVar(&run.hasEqualCaps, "equal-caps", false, "give all nodes the same cap")
			flags.BoolVar(&run.hasOutage, "outage", false, "then kill 30% of the nodes")
		},
		ConfigureDevnet: run.setCaps,
		Script:          run.runScript,
	}
}

func (c *capacityRun) setCaps(o *devnet.Options) {
	meanCap := int64(network.SavedCopies * float64(o.Source.BlockCount) * float64(o.Source.BlockSize) / float64(o.NodeCount) * 100 / c.sharePercent)
	o.MinCap, o.MaxCap = meanCap/3, meanCap*5/3
	if c.hasEqualCaps {
		o.MinCap, o.MaxCap = meanCap, meanCap
	}
}

func (c *capacityRun) runScript(h *Harness) {
	startTime := time.Now()
	for index := 1; index < c.bridgeCount; index++ {
		h.startBridge(fmt.Sprint("bridge-", index))
	}
	fullCount := 0
	h.WaitUntil(h.Options.Duration, func() (bool, string) {
		status := h.ReadBridgeStatus()
		if status.State == bridge.StateMeshFull {
			fullCount++
		}
		return status.Cursor >= h.BlockCount, describeBridge(status)
	})
	h.Report("seconds to save the ledger", time.Since(startTime).Seconds())
	h.Report("polls at which the bridge reported a full mesh", float64(fullCount))
	h.StartLoad()
	h.SleepUntilLoadTime(time.Minute)
	sample := h.TakeSample(false)
	h.Report("8 copies of the saved pieces, % of all caps", 100*network.SavedCopies*float64(sample.PieceBytes)/float64(sample.CapBytes))
	h.Report("record bytes received per byte kept", h.ReadCounters().ComputeSum(MetricRecordReceivedBytes)/float64(sample.UsedBytes))
	h.reportCopies("after publishing", sample)
	if c.hasOutage {
		h.KillProcesses(h.PickNodes(outageFraction))
		h.MarkFault()
		faultTime := time.Now()
		h.Report("fewest live copies at the outage", float64(h.TakeSample(false).Live.Copies))
		h.requireCopies(network.SavedCopies, faultTime, targetRepairTimeout)
		h.Sleep(time.Minute)
		h.reportCopies("a minute later", h.TakeSample(false))
	}
	h.StopLoad()
}

func (h *Harness) reportCopies(phase string, sample disks.Sample) {
	h.Report("disk use "+phase+", % of all caps", 100*float64(sample.UsedBytes)/float64(sample.CapBytes))
	h.Require("fewest copies "+phase, float64(sample.Live.Copies), AtLeast(network.SavedCopies))
	h.Report("mean copies "+phase, sample.MeanLiveCopies)
	h.Report("most copies "+phase, float64(sample.MaxLiveCopies))
}
