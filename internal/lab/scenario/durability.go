package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file holds the scenarios about hand-off and repair.

const (
	// durabilityBlockCount gives each of 300 nodes about 100 records.
	durabilityBlockCount = 2000
	// After an outage every piece must be back at network.SavedCopies within
	// savedRepairTimeout, and at the target within targetRepairTimeout.
	savedRepairTimeout  = 2 * time.Minute
	targetRepairTimeout = 15 * time.Minute
	// fullStallTime without a saved block separates a full mesh from a hand-off
	// that is about to make room.
	fullStallTime = 30 * time.Second
)

func setStaticLedger(o *Options) {
	o.Source.BlockCount, o.Source.BlockInterval, o.Duration = durabilityBlockCount, 0, time.Hour
}

var fillScenario = Scenario{
	Name:    "fill",
	Summary: "The ledger grows until the mesh is full; added nodes then resume publishing",
	SetDefaults: func(o *Options) {
		// 8 copies of 5 times the initial blocks fill the mesh, after 800 s.
		o.Source.BlockCount, o.Fill, o.Duration = durabilityBlockCount, referenceFill, time.Hour
		o.Source.LiveBlockSize, o.Source.BlockInterval = o.Source.BlockSize, 100*time.Millisecond
	},
	Script: func(h *Harness) {
		// A full mesh cannot save the newest blocks, so only initial ones are requested.
		h.StartLoad(WithMix(func(m *workload.Mix) { m.RecentShare = 0 }))
		h.waitUntilFull()
		sample, counters := h.TakeSample(false), h.ReadCounters()
		h.Report("disk use when full, % of all caps", 100*float64(sample.UsedBytes)/float64(sample.CapBytes))
		h.Report("8 copies of the saved pieces, % of all caps", 100*network.SavedCopies*float64(sample.PieceBytes)/float64(sample.CapBytes))
		h.Require("nodes whose radius has shrunk, %", 100*computeMean(counters.ListValues(MetricCPUSeconds,
			func(_ float64, r Reading) float64 { return min(r.Values[MetricRadiusShrinks], 1) })), AtLeast(50))
		h.Report("radius reversals per node while filling, mean", computeMean(listRadiusReversals(counters)))

		h.Sleep(time.Minute)
		h.Require("radius reversals of one node in a minute when full, maximum", slices.Max(listRadiusReversals(h.ReadCounters().Subtract(counters))), AtMost(1))

		// A quarter more capacity must admit at least 5% more blocks.
		fullCount := max(h.ReadBridgeStatus().Cursor, h.BlockCount)
		h.AddNodes(h.Options.NodeCount / 4)
		var status bridge.Status
		h.WaitUntil(targetRepairTimeout, func() (bool, string) {
			status = h.ReadBridgeStatus()
			return status.Cursor >= fullCount+fullCount/20, describeBridge(status)
		})
		h.Require("blocks saved after adding 25% more nodes", float64(status.Cursor)-float64(fullCount), AtLeast(float64(fullCount/20)))
		h.StopLoad()
		// At this block interval the initial blocks count as under 2 minutes old.
		h.Require("saved blocks reported as not yet available", float64(h.MeasureRequests(-h.Options.WarmUp, history.Entry.IsTip).NotYetAvailableCount), AtMost(0))
	},
}

func (h *Harness) waitUntilFull() {
	var savedCount uint64
	progressAt := time.Now()
	isFull := h.WaitUntil(h.Options.Duration, func() (bool, string) {
		status := h.ReadBridgeStatus()
		if status.Cursor > savedCount {
			savedCount, progressAt = status.Cursor, time.Now()
		}
		return status.State == bridge.StateMeshFull && time.Since(progressAt) > fullStallTime, describeBridge(status)
	})
	if !isFull {
		savedCount = 0
	}
	h.Require("blocks saved when the bridge reports a full mesh", float64(savedCount), AtLeast(float64(h.BlockCount)))
}

// listRadiusReversals counts, for each node, the pairs of a shrink and a growth.
func listRadiusReversals(counters Counters) []float64 {
	return counters.ListValues(MetricRadiusChanges, func(changeCount float64, r Reading) float64 {
		return min(r.Values[MetricRadiusShrinks], changeCount-r.Values[MetricRadiusShrinks])
	})
}

var replaceScenario = Scenario{
	Name:        "replace",
	Summary:     "With bridges and signers off, every node is replaced by an empty one, 10% at a time",
	SetDefaults: setStaticLedger,
	Script:      replaceAllNodes,
}

var replaceFullScenario = Scenario{
	Name:    "replace-full",
	Summary: "The replace scenario on a nearly full mesh",
	// The mesh maintains the target number of copies only up to 80% fill.
	SetDefaults: func(o *Options) { setStaticLedger(o); o.Fill = 0.75 },
	Script:      replaceAllNodes,
}

func replaceAllNodes(h *Harness) {
	h.StartLoad()
	sample := h.TakeSample(false)
	h.Report("disk use at the start, % of all caps", 100*float64(sample.UsedBytes)/float64(sample.CapBytes))
	h.KillProcesses(h.ListLive(devnet.RoleBridge, devnet.RoleSigner))
	h.MarkFault()
	before, lostBytes := h.ReadCounters(), 0.0
	var roundTimes []float64
	for nodes := range slices.Chunk(h.PickNodes(1), (h.Options.NodeCount+9)/10) {
		h.KillProcesses(nodes)
		lostBytes += h.MeasureRecordBytes(nodes)
		h.AddNodes(len(nodes))
		h.RefreshBootnodes()
		// Repair may wait out an absence while three quarters of the copies remain.
		roundTimes = append(roundTimes, h.WaitForCopies(max(h.TargetCopies*3/4, network.SavedCopies), time.Now(), targetRepairTimeout))
		if slices.Contains(roundTimes, math.Inf(1)) {
			break
		}
	}
	h.Require("seconds of the longest round", slices.Max(roundTimes), AtMost(targetRepairTimeout.Seconds()))
	h.requireCopies(h.TargetCopies, time.Now(), targetRepairTimeout)
	h.Require("repair bytes per lost byte", h.ReadCounters().Subtract(before).ComputeSum(MetricRecordReceivedBytes)/lostBytes, AtMost(1.5))
	h.StopLoad()
}

func (h *Harness) requireCopies(copies int, since time.Time, timeout time.Duration) {
	h.Require(fmt.Sprintf("seconds until every piece has %d live copies", copies), h.WaitForCopies(copies, since, timeout), AtMost(timeout.Seconds()))
}

var outageScenario = Scenario{
	Name:    "outage",
	Summary: "30% of the nodes vanish at once, and repair restores every piece",
	SetDefaults: func(o *Options) {
		o.Source.BlockCount, o.Duration = durabilityBlockCount, targetRepairTimeout+time.Minute
	},
	Script: func(h *Harness) {
		h.StartLoad()
		h.SleepUntilLoadTime(steadyPeriod)
		h.KillProcesses(h.PickNodes(outageFraction))
		h.MarkFault()
		faultAt := time.Now()
		h.Report("fewest live copies after the outage", float64(h.TakeSample(false).Live.Copies))
		h.requireCopies(network.SavedCopies, faultAt, savedRepairTimeout)
		h.requireCopies(h.TargetCopies, faultAt, targetRepairTimeout)
		h.StopLoad()
	},
}

var pauseScenario = Scenario{
	Name:        "pause",
	Summary:     "10% of the nodes pause for 60 s, which must cause almost no repair",
	SetDefaults: func(o *Options) { setStaticLedger(o); o.Duration = 2 * time.Minute },
	Script: func(h *Harness) {
		h.StartLoad()
		h.SleepUntilLoadTime(steadyPeriod)
		before, nodes := h.ReadCounters(), h.PickNodes(0.1)
		pausedBytes := h.MeasureRecordBytes(nodes)
		h.PauseProcesses(nodes)
		h.MarkFault()
		h.Sleep(time.Minute)
		h.ResumeProcesses(nodes)
		h.WaitForLoad()
		// 1.7% of the pieces lose 5 or more of 16 copies and are rightly repaired,
		// which moves up to 6% of the paused bytes.
		h.Require("repair bytes, % of the paused nodes' records", 100*h.ReadCounters().Subtract(before).ComputeSum(MetricRecordReceivedBytes)/pausedBytes, AtMost(10))
	},
}
