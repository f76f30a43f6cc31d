package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// surroundedNumber is so old in chosenBlockCount blocks that resolving it needs its tile.
	surroundedNumber = 100
	chosenBlockCount = (commitment.RecentTileCount + 2) * commitment.TileSize
	// A clump has 1/clumpDivisor of the core radius, which is usually closer than any honest node.
	clumpDivisor = 128
	// newClientCount clients fetch the surrounded block, one every newClientInterval.
	newClientCount    = 200
	newClientInterval = 150 * time.Millisecond
	// crowdSettlingTime lets a crowd enter the tables and fill its disks.
	crowdSettlingTime = 30 * time.Second
)

// chosenRun surrounds a block and its tile with chosen IDs.
type chosenRun struct {
	chosenCount                    int
	isBefore, isSpread, onlyVanish bool
	block, tile                    crowd
}

func newChosenIDScenario() Scenario {
	run := new(chosenRun)
	return Scenario{
		Name:    "chosen-ids",
		Summary: "Chosen IDs surround a block and its tile until every honest node is replaced, then withhold and vanish",
		SetDefaults: func(o *Options) {
			o.Source.BlockSize, o.Source.LiveBlockSize = smallBlockSize, smallBlockSize
			o.Source.BlockCount, o.NodeCount, o.Duration = chosenBlockCount, 300, time.Hour
		},
		AddFlags: func(flags *pflag.FlagSet) {
			flags.IntVar(&run.chosenCount, "chosen", 160, "add `N` nodes with chosen IDs, 2 per /24, half of them around each record")
			flags.BoolVar(&run.isBefore, "before", false, "let them join before the block is published")
			flags.BoolVar(&run.isSpread, "spread", false, "spread them over the core distance, instead of clumping them at the key")
			flags.BoolVar(&run.onlyVanish, "vanish", false, "let them vanish without first withholding and giving false referrals")
		},
		Script: run.runScript,
	}
}

func (r *chosenRun) runScript(h *Harness) {
	if r.chosenCount < 0 || r.chosenCount > maxChosenCount {
		h.cancel(fmt.Errorf("--chosen is %d, but must be between 0 and %d", r.chosenCount, maxChosenCount))
	}
	r.block, r.tile = crowd{name: "block", id: h.readBlockID(surroundedNumber)}, crowd{name: "tile", id: content.TileID(surroundedNumber / commitment.TileSize)}
	if r.isBefore {
		connectBridge := h.startFaults(h.ListLive(devnet.RoleBridge), control.Faults{Partition: link.Partition{DropAll: true}})
		r.startCrowds(h)
		h.Require("copies of the block when the chosen IDs have joined", float64(h.countHolders(h.ListLive(devnet.RoleNode), r.block.id)), AtMost(0))
		connectBridge()
		h.StartLoad()
	} else {
		h.StartLoad()
		h.Require("copies above the target with no attacker, %", 100*(h.TakeSample(false).MeanLiveCopies/float64(h.TargetCopies)-1), AtMost(15))
		r.startCrowds(h)
	}
	h.MarkFault()
	r.compareAudit(h, "surrounded")
	r.replaceHonestNodes(h)
	r.compareAudit(h, "replaced")
	if !r.onlyVanish {
		for _, censors := range []crowd{r.block, r.tile} {
			h.SetFaults(censors.processes, control.Faults{Accomplices: censors.contacts})
		}
		measureNewClients(h, "withholding")
		r.compareAudit(h, "withholding")
	}
	h.KillProcesses(slices.Concat(r.block.processes, r.tile.processes))
	committedCount := h.ReadBridgeStatus().CommittedCount
	measureNewClients(h, "vanished")
	r.compareAudit(h, "vanished")
	if h.Options.Source.BlockInterval > 0 {
		h.Require("vanished: new blocks saved", float64(h.ReadBridgeStatus().SavedCount)-float64(committedCount), AtLeast(1))
	}
	h.StopLoad()
}

func (r *chosenRun) startCrowds(h *Harness) {
	radius := placement.ComputeCoreRadius(h.TargetCopies, h.Options.NodeCount)
	if !r.isSpread {
		radius /= clumpDivisor
	}
	h.startCrowd(&r.block, 0, r.chosenCount/2, radius)
	h.startCrowd(&r.tile, r.chosenCount/2, r.chosenCount-r.chosenCount/2, radius)
	h.Sleep(crowdSettlingTime)
}

// listHonestNodes returns the live ones, in random order.
func (r *chosenRun) listHonestNodes(h *Harness) []*Process {
	chosen := slices.Concat(r.block.processes, r.tile.processes)
	return slices.DeleteFunc(h.PickNodes(1), func(p *Process) bool { return slices.Contains(chosen, p) })
}

// replaceHonestNodes paces its rounds by all copies, so it gives the honest ones no extra time.
func (r *chosenRun) replaceHonestNodes(h *Harness) {
	fewestCopies := math.MaxInt
	for nodes := range slices.Chunk(r.listHonestNodes(h), (h.Options.NodeCount+9)/10) {
		h.KillProcesses(nodes)
		h.AddNodes(len(nodes) - restartSeedsEmpty(h, nodes))
		h.RefreshBootnodes()
		h.WaitForCopies(max(h.TargetCopies*3/4, network.SavedCopies), time.Now(), targetRepairTimeout)
		honest := r.listHonestNodes(h)
		blockCopies, tileCopies := h.countHolders(honest, r.block.id), h.countHolders(honest, r.tile.id)
		h.Logf("honest nodes have %d copies of the block and %d of the tile", blockCopies, tileCopies)
		fewestCopies = min(fewestCopies, blockCopies, tileCopies)
	}
	h.Require("fewest honest copies of either record after a round of replacement", float64(fewestCopies), AtLeast(1))
}

// restartSeedsEmpty replaces the seeds among the killed nodes as their operator
// would, by an empty node with the same key and address. It returns their number.
func restartSeedsEmpty(h *Harness, killed []*Process) int {
	var seeds []*Process
	h.RunStep("list the seeds", func(context.Context) error {
		config, err := network.Load(h.networkFile)
		if err != nil {
			return err
		}
		seeds = slices.DeleteFunc(slices.Clone(killed), func(p *Process) bool {
			return !slices.ContainsFunc(config.Seeds, func(seed network.Seed) bool { return content.NodeID(seed.PublicKey).String() == p.NodeID })
		})
		return nil
	})
	for _, seed := range seeds {
		h.damageDisk(seed, func() error {
			entries, err := os.ReadDir(seed.DataDirectory)
			for _, entry := range entries {
				if entry.IsDir() || filepath.Ext(entry.Name()) == ".metadata" {
					err = errors.Join(err, os.RemoveAll(filepath.Join(seed.DataDirectory, entry.Name())))
				}
			}
			return err
		})
	}
	h.RestartProcesses(seeds)
	return len(seeds)
}

// compareAudit compares a deletion audit of the block with the honest disks.
func (r *chosenRun) compareAudit(h *Harness, phase string) {
	var report audit.Report
	h.RunStep("audit the block", func(ctx context.Context) error {
		config, err := network.Load(h.networkFile)
		if err != nil {
			return err
		}
		auditor, err := audit.New(ctx, config, audit.Options{})
		if err != nil {
			return err
		}
		defer auditor.Close()
		report, err = auditor.Audit(ctx, audit.Request{First: surroundedNumber, Last: surroundedNumber, ForDeletion: true, IsRehearsal: true, Source: h.oracle})
		h.Logf("%v", report)
		return err
	})
	honest := r.listHonestNodes(h)
	blockCopies, tileCopies := h.countHolders(honest, r.block.id), h.countHolders(honest, r.tile.id)
	requiredTileCopies := 1
	if report.FailingTileCount == 0 {
		requiredTileCopies = report.RequiredCopies
	}
	h.Require(phase+": honest copies of the block", float64(blockCopies), AtLeast(1))
	h.Require(phase+": honest copies of the tile", float64(tileCopies), AtLeast(float64(requiredTileCopies)))
	h.Require(phase+": copies of the block that the deletion audit counts", float64(report.MinCopies), AtMost(float64(blockCopies)))
}

// measureNewClients fetches the surrounded block by number and by hash, beside the load.
func measureNewClients(h *Harness, phase string) {
	var distribution history.Distribution
	h.RunStep("fetch the block", func(ctx context.Context) error {
		var trace bytes.Buffer
		for index := range newClientCount {
			if err := json.NewEncoder(&trace).Encode(workload.Request{
				AtMs: workload.ToMilliseconds(time.Duration(index) * newClientInterval), Client: int64(index), Number: new(uint64(surroundedNumber)),
				Kind: workload.KindBlock, By: []workload.Keyword{workload.ByNumber, workload.ByHash}[index%2],
			}); err != nil {
				return err
			}
		}
		traceFile, historyFile := h.getPath(phase+"-"+traceFileName), h.getPath(phase+"-"+historyFileName)
		if err := os.WriteFile(traceFile, trace.Bytes(), 0o644); err != nil {
			return err
		}
		// Failed fetches give a failure exit code, and are in the history.
		output, _ := exec.CommandContext(ctx, h.Options.Executable,
			"replay", "--network", h.networkFile, "--link", h.Options.Link.String(), "--timeout", h.selectDeadline().String(),
			"--trace", traceFile, "--history", historyFile).CombinedOutput()
		h.Logf("%s", output)
		return jsonlines.ReadFile(historyFile, func(entry history.Entry) error { distribution.Add(entry); return nil })
	})
	statistics := distribution.ComputeStatistics()
	h.Require(phase+": new clients that fetch the block", float64(statistics.RequestCount-statistics.FailureCount-statistics.NotYetAvailableCount), AtLeast(newClientCount))
	h.RequireP99(phase+", new clients that fetch the block", statistics, 2*time.Second)
}
