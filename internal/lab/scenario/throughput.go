package scenario

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// This file holds the scenarios about throughput and resource use.

const (
	// verificationLoadDuration suffices to show that a mesh serves what it stored.
	verificationLoadDuration = 10 * time.Second
	// idleSettleTime lets the connections of publishing close.
	idleSettleTime = 45 * time.Second
)

var publishScenario = Scenario{
	Name:    "publish",
	Summary: "One bridge publishes the ledger with no link limit",
	SetDefaults: func(o *Options) {
		o.Link, o.Source.BlockInterval, o.WarmUp, o.Duration = netsim.Config{}, 0, 0, verificationLoadDuration
	},
	Script: func(h *Harness) {
		h.WaitUntilPublished()
		elapsed := time.Since(h.ListLive(devnet.RoleBridge)[0].startedAt).Seconds()
		h.Require("blocks published per second", float64(h.BlockCount)/elapsed, AtLeast(300))
		h.Report("MB stored per second, all nodes", h.ReadCounters().ComputeSum(MetricRecordStoredBytes)/1e6/elapsed)
		h.Require("fewest copies", float64(h.TakeSample(false).Live.Copies), AtLeast(float64(h.TargetCopies)))
		h.StartLoad()
	},
}

var bridgesScenario = Scenario{
	Name:    "bridges",
	Summary: "Three bridges publish the same blocks at once",
	Script: func(h *Harness) {
		h.startBridge("bridge-1")
		h.startBridge("bridge-2")
		h.StartLoad()
		initial := h.ReadCounters()
		h.WaitForLoad()
		h.Require("payload bytes received per byte stored or cached, initial blocks", computeRedundancy(initial), AtMost(1.2))
		h.Require("payload bytes received per byte stored or cached, under load", computeRedundancy(h.ReadCounters().Subtract(initial)), AtMost(1.2))
	},
}

func computeRedundancy(c Counters) float64 {
	return (c.ComputeSum(MetricRecordReceivedBytes) + c.ComputeSum(MetricCacheReceivedBytes) + c.ComputeSum(MetricSlotReceivedBytes)) /
		(c.ComputeSum(MetricRecordStoredBytes) + c.ComputeSum(MetricCacheStoredBytes) + c.ComputeSum(MetricSlotStoredBytes))
}

// startBridge runs another bridge, with the arguments of the devnet's, until the
// end of the script.
func (h *Harness) startBridge(name string) {
	h.RunStep("start "+name, func(context.Context) error {
		original := h.ListLive(devnet.RoleBridge)[0]
		argv := slices.Clone(original.Argv)
		argv[slices.Index(argv, original.DataDirectory)] = filepath.Join(filepath.Dir(original.DataDirectory), name)
		argv[slices.Index(argv, original.Address)] = "127.0.0.1:0"
		logFile, err := os.Create(filepath.Join(filepath.Dir(original.LogFile), name+".log"))
		if err != nil {
			return err
		}
		defer logFile.Close()
		command := exec.CommandContext(h.backgroundContext, argv[0], argv[1:]...)
		command.Stdout, command.Stderr = logFile, logFile
		if err := command.Start(); err != nil {
			return err
		}
		h.background.Go(func() {
			if err := command.Wait(); h.backgroundContext.Err() == nil {
				h.cancel(fmt.Errorf("%s exited (%w); --keep preserves its log", name, err))
			}
		})
		return nil
	})
}

var idleScenario = Scenario{
	Name:        "idle",
	Summary:     "The cost of a node that serves no requests, for --duration",
	SetDefaults: func(o *Options) { o.WarmUp = 0 },
	Script: func(h *Harness) {
		h.WaitUntilPublished()
		h.Sleep(idleSettleTime)
		before := h.ReadCounters()
		h.Sleep(h.Options.Duration)
		after := h.ReadCounters()
		increase := after.Subtract(before)
		computeRate := func(key string, scale float64) float64 { return computeMean(increase.ListRates(key, scale)) }
		h.Require("exchanges started per second, mean", computeRate(MetricRequestsSent, 1), AtMost(2))
		// The nodes of a slot pass on as many copies as they keep.
		slotRate := computeRate(MetricSlotStoredBytes, 1e-3)
		h.Report("kB of slot copies per second, mean", slotRate)
		h.Require("kB sent per second beyond slot copies, mean", computeRate(MetricSentBytes, 1e-3)-slotRate, AtMost(2))
		// A node's share of the new blocks grows as the mesh gets smaller.
		recordRate := computeRate(MetricRecordStoredBytes, 1e-3)
		h.Require("kB received per second beyond new records and slot copies, mean", computeRate(MetricReceivedBytes, 1e-3)-recordRate-slotRate, AtMost(2))
		h.Require("CPU, % of a core, mean", computeRate(MetricCPUSeconds, 100), AtMost(0.3))
		residentMB := after.ListValues(MetricResidentBytes, func(value float64, _ Reading) float64 { return value / 1e6 })
		h.Require("resident MB, mean", computeMean(residentMB), AtMost(30))
		h.Report("resident MB, maximum", slices.Max(residentMB))
		h.StartLoad()
		h.SleepUntilLoadTime(verificationLoadDuration)
		h.StopLoad()
	},
}

var rangeScenario = Scenario{
	Name:        "range",
	Summary:     "One client downloads the whole ledger during peak load",
	SetDefaults: func(o *Options) { o.Source.BlockInterval, o.Duration = 0, 10*time.Minute },
	Script: func(h *Harness) {
		h.StartLoad()
		h.RunStep("download the range", h.downloadRange)
		h.StopLoad()
	},
}

// downloadRange hashes each block as it arrives, and compares afterwards.
func (h *Harness) downloadRange(ctx context.Context) error {
	downloader, err := (&replay.Factory{NetworkFile: h.networkFile, Link: h.Options.Link}).NewWallet(0)
	if err != nil {
		return err
	}
	defer downloader.Close()
	fetchContext, cancel := context.WithTimeout(ctx, h.Options.Duration)
	defer cancel()
	var digests []string
	byteCount, startedAt := 0.0, time.Now()
	for piece, err := range downloader.FetchRange(fetchContext, content.KindBlock, 0, h.BlockCount-1) {
		if err != nil {
			return err
		}
		digests, byteCount = append(digests, oracle.ComputeDigest(piece)), byteCount+float64(oracle.CountBytes(piece.Block))
	}
	elapsed, stats := time.Since(startedAt).Seconds(), downloader.GetStats()

	// Mainnet's first blocks are small, so their limit is the request rate.
	if h.Options.Source.IsSynthetic() {
		h.Report("range blocks per second", float64(len(digests))/elapsed)
		h.Require("range MB per second", byteCount/1e6/elapsed, AtLeast(50))
	} else {
		h.Require("range blocks per second", float64(len(digests))/elapsed, AtLeast(1500))
	}
	h.Report("range client bytes per verified byte", float64(stats.SentBytes+stats.ReceivedBytes)/byteCount)
	return h.compareRange(ctx, digests)
}

func (h *Harness) compareRange(ctx context.Context, digests []string) error {
	equalCount := 0
	for number, digest := range digests {
		expected, _, err := h.oracle.ReadDigest(ctx, content.KindBlock, uint64(number), time.Now())
		if err != nil {
			return err
		}
		if digest == expected {
			equalCount++
		}
	}
	h.Require("range blocks that are missing or differ from the source", float64(max(len(digests), int(h.BlockCount))-equalCount), AtMost(0))
	return nil
}
