package scenario

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// Surplus is gone once the mean copy count is within surplusPercent of that before the cut.
	surplusPercent = 1
	surplusTimeout = 30 * time.Minute
	// healingPeriod lets the two sides find each other and exchange what they lack.
	healingPeriod = 90 * time.Second
)

// partitionRun cuts shares of the nodes off in turn. Clients reach both sides.
type partitionRun struct {
	percents                  []uint
	duration                  time.Duration
	includesBridge, losesHalf bool
}

func newPartitionScenario() Scenario {
	run := new(partitionRun)
	return Scenario{
		Name:    "partition",
		Summary: "Some nodes are cut off, with or without the bridge; saved blocks must be on the larger side",
		SetDefaults: func(o *Options) {
			// The bridge's cursor then shows a saved block within a second, before repair can move it.
			o.Source.BlockInterval, o.Source.FinalityDepth = time.Second, 1
			o.Source.BlockSize, o.Source.LiveBlockSize = smallBlockSize, smallBlockSize
			o.Source.BlockCount, o.NodeCount, o.Duration = durabilityBlockCount, 300, 2*time.Hour
		},
		AddFlags: func(flags *pflag.FlagSet) {
			flags.UintSliceVar(&run.percents, "cuts", []uint{5, 10, 30}, "`PERCENTS` of the nodes to cut off in turn; 0 for none")
			flags.DurationVar(&run.duration, "cut-duration", 5*time.Minute, "length of each cut")
			flags.BoolVar(&run.includesBridge, "with-bridge", false, "put the bridge on the smaller side")
			flags.BoolVar(&run.losesHalf, "lose-half", false, "then kill just under half of the nodes, and wait until publishing resumes")
		},
		Script: run.runScript,
	}
}

func (r *partitionRun) runScript(h *Harness) {
	h.RunStep("check --cuts", func(context.Context) error {
		for _, percent := range r.percents {
			if percent >= 50 {
				return fmt.Errorf("%d%% is not a minority", percent)
			}
		}
		return nil
	})
	h.StartLoad(WithMix(func(m *workload.Mix) {
		if r.includesBridge {
			m.RecentShare = 0 // Its checkpoints then reach only the smaller side.
		}
	}))
	h.SleepUntilLoadTime(steadyPeriod)
	h.MarkFault()
	for _, percent := range r.percents {
		if percent > 0 {
			r.runCut(h, percent)
		}
	}
	if r.losesHalf {
		loseHalf(h)
	}
	h.StopLoad()
}

func buildIsolation(others []*Process) control.Faults {
	var addresses []netip.AddrPort
	for _, p := range others {
		addresses = append(addresses, netip.MustParseAddrPort(p.Address))
	}
	return control.Faults{Partition: link.Partition{DropTo: addresses, DropFrom: addresses}}
}

func (r *partitionRun) runCut(h *Harness, percent uint) {
	phase, nodes, initialCopies := fmt.Sprintf("%d%% cut: ", percent), h.PickNodes(1), h.TakeSample(false).MeanLiveCopies
	minority, majority := nodes[:len(nodes)*int(percent)/100], nodes[len(nodes)*int(percent)/100:]
	measureSurplus := func() float64 { return 100 * (h.getLastSample().MeanLiveCopies/initialCopies - 1) }
	hiddenFromBridge := minority
	if r.includesBridge {
		hiddenFromBridge = majority
	}
	// The smaller side cannot tell the partition from a loss, so it repairs to network.SavedCopies.
	repairedCount, pieceCount := 0, h.getLastSample().PieceCount
	for _, copyCount := range h.countCopies(minority) {
		repairedCount += max(min(network.SavedCopies, len(minority))-copyCount, 0)
	}
	repairedPercent := 100 * float64(repairedCount) / float64(pieceCount) / initialCopies
	healBridge := h.startFaults(h.ListLive(devnet.RoleBridge), buildIsolation(hiddenFromBridge))
	judge := newSaveJudge(h, majority)
	healNodes := h.startFaults(minority, buildIsolation(majority))
	judge.watchUntil(r.duration, func(bridge.Status) bool { return false })
	if r.includesBridge {
		h.Require(phase+"new blocks saved", float64(judge.judgedCount), AtMost(0))
	} else {
		h.Require(phase+"new blocks saved", float64(judge.judgedCount), AtLeast(r.duration.Seconds()/h.Options.Source.BlockInterval.Seconds()/2))
	}
	h.Report(phase+"seconds for which the bridge reported being cut off", judge.cutOffDuration.Seconds())
	h.Report(phase+"copies added during the cut, %", measureSurplus())

	healNodes()
	healBridge()
	// The bridge may take a crawl to learn that the minority is back.
	judge.sides = append(judge.sides, nodes)
	healTime, committedCount, maxSurplus := time.Now(), h.ReadBridgeStatus().CommittedCount, 0.0
	seconds := judge.watchUntil(surplusTimeout, func(status bridge.Status) bool {
		maxSurplus = max(maxSurplus, measureSurplus())
		return time.Since(healTime) > healingPeriod && status.Cursor >= committedCount && measureSurplus() <= surplusPercent
	})
	judge.requireCopies(phase)
	h.Report(phase+"most surplus after healing, %", maxSurplus)
	h.Require(phase+"that surplus beyond 8 copies on the smaller side, %", maxSurplus-repairedPercent, AtMost(10))
	h.Require(phase+"seconds until all blocks are saved and the surplus is gone", seconds, AtMost(surplusTimeout.Seconds()))
}

func loseHalf(h *Harness) {
	const phase, timeout = "loss of half: ", 2 * placement.PartitionWindow
	// Exactly half could be one side of a partition, so a bridge would wait for its operator.
	nodes := h.PickNodes(1)
	h.KillProcesses(nodes[:(len(nodes)-1)/2])
	judge := newSaveJudge(h, h.ListLive(devnet.RoleNode))
	seconds := judge.watchUntil(timeout, func(status bridge.Status) bool {
		return judge.judgedCount > 0 && status.State == bridge.StateFollowing
	})
	h.Require(phase+"seconds until publishing has caught up", seconds, AtMost(timeout.Seconds()))
	judge.requireCopies(phase)
}

// saveJudge checks each new block on the disks as soon as the bridge reports it as saved.
type saveJudge struct {
	*Harness
	// A block must be on the closest nodes of one of sides.
	sides                     [][]*Process
	nextNumber                uint64
	judgedCount, fewestCopies int
	cutOffDuration            time.Duration
}

func newSaveJudge(h *Harness, largerSide []*Process) *saveJudge {
	return &saveJudge{Harness: h, sides: [][]*Process{largerSide}, nextNumber: h.ReadBridgeStatus().CommittedCount, fewestCopies: h.TargetCopies}
}

// watchUntil judges blocks until isDone, and returns the seconds that took, or +Inf after timeout.
func (j *saveJudge) watchUntil(timeout time.Duration, isDone func(bridge.Status) bool) float64 {
	startTime, pollTime := time.Now(), time.Now()
	isMet := j.WaitUntil(timeout, func() (bool, string) {
		status := j.ReadBridgeStatus()
		if status.State == bridge.StateCutOff {
			j.cutOffDuration += time.Since(pollTime)
		}
		for pollTime = time.Now(); j.nextNumber < status.Cursor; j.nextNumber++ {
			id, copyCount := j.readBlockID(j.nextNumber), 0
			for _, side := range j.sides {
				copyCount = max(copyCount, j.countHolders(selectClosest(side, id, j.TargetCopies), id))
			}
			j.judgedCount, j.fewestCopies = j.judgedCount+1, min(j.fewestCopies, copyCount)
		}
		return isDone(status), fmt.Sprintf("%s; new ones have at least %d copies; the mean is %.2f", describeBridge(status), j.fewestCopies, j.getLastSample().MeanLiveCopies)
	})
	if !isMet {
		return math.Inf(1)
	}
	return time.Since(startTime).Seconds()
}

func (j *saveJudge) requireCopies(phase string) {
	j.Require(phase+"saved blocks checked on the disks", float64(j.judgedCount), AtLeast(1))
	j.Require(fmt.Sprintf("%sfewest copies on the larger side's %d closest nodes", phase, j.TargetCopies), float64(j.fewestCopies), AtLeast(network.SavedCopies))
}
