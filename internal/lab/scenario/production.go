package scenario

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// This file holds the ledger and the script of the scenario "production". journal/production-scenario.md explains
// the scale-down.

const (
	// productionNodeCount nodes serve 30,000 fetches and 70,000 polls per second.
	productionNodeCount       = 50_000
	productionRatePerNode     = 0.6
	productionPollRatePerNode = 1.4
	// Volunteers give 1 to 10 GB, which also sizes their memory caches.
	productionMinCap = 1_000_000_000
	productionMaxCap = 10_000_000_000
	// productionOldBlockSize is the mean over all of Ethereum's history.
	productionOldBlockSize = 67_000
	// productionFinalityDepth is Ethereum's 15 minutes.
	productionFinalityDepth = 75

	// defaultProductionNodeCount leaves about half of 32 cores idle.
	defaultProductionNodeCount = 480
	// Each of defaultOldBlockCount blocks is requested about 4 times in a run, too rarely for a node to cache it.
	defaultOldBlockCount = 2048
	// defaultEmptyBlockCount blocks that nobody requests put the old ones over 8,192 blocks, and a day, behind the head.
	defaultEmptyBlockCount = 7900
	// defaultFastBlockCount is the number of newest blocks that nodes may keep only if they saw them arrive.
	defaultFastBlockCount = 256
	// At defaultFastInterval, a node that relays 1 block in 16 uses 7% of an uplink of 20 Mbit/s.
	defaultFastInterval = 400 * time.Millisecond
	// defaultSetupTime lets 480 nodes start and receive the blocks that precede the fast ones.
	defaultSetupTime = time.Minute
	// minDayOldBlockCount keeps a small mesh from sending a quarter of its requests to a few blocks.
	minDayOldBlockCount = 16
	// A replay process needs about 1.3 cores. Further processors only spin, and with 2 it has fallen behind for good.
	productionShardProcessorCount = 4
	// defaultSettleTime bounds the wait for near copies, which nodes have been fetching since the setup.
	defaultSettleTime = time.Minute
)

// productionRun holds the flags of the scenario, and the ledger that follows from them.
type productionRun struct {
	hasOnlyNativeClients bool
	hasOnlyPages         bool
	hasPolls             bool
	hasOnlyItems         bool
	setupTime            time.Duration
	settleTime           time.Duration
	day                  workload.ScaledDay
}

func newProductionScenario() Scenario {
	run := new(productionRun)
	return Scenario{
		Name:            "production",
		Summary:         "Production's traffic on field links, with new blocks of 1.1 MB and 30% of the nodes silenced midway",
		SetDefaults:     setProductionDefaults,
		AddFlags:        run.addFlags,
		CompleteOptions: func(o *Options) { run.planLedger(o, time.Now()) },
		ConfigureDevnet: configureStableNodes,
		Script:          run.runScript,
	}
}

func setProductionDefaults(o *Options) {
	o.NodeCount = defaultProductionNodeCount
	o.Link = netsim.Field
	o.Link.HasEnvelopes = true
	o.Churn = churn.GetReferenceModel().ChurnPercent / 100
	o.MinCap = productionMinCap
	o.MaxCap = productionMaxCap
	o.WarmUp = 20 * time.Second
	o.Duration = 100 * time.Second
	o.Source.BlockCount = defaultOldBlockCount
	o.Source.BlockSize = productionOldBlockSize
	o.Source.LiveBlockSize = recovery.LargeBlockSize
	o.Source.FinalityDepth = productionFinalityDepth
	o.Source.EmptyCount = defaultEmptyBlockCount
	o.Source.FastPhase.Count = defaultFastBlockCount
	o.Source.FastPhase.Interval = defaultFastInterval
}

func (r *productionRun) addFlags(flags *pflag.FlagSet) {
	flags.Lookup("rate").Usage = "fetches per second (default: 0.6 per node)"
	flags.BoolVar(&r.hasOnlyNativeClients, "native", false, "all clients are native and have UDP")
	flags.BoolVar(&r.hasOnlyPages, "pages", false, "all clients are emulated pages")
	flags.BoolVar(&r.hasOnlyItems, "items", false, "every fetch is for one transaction with its receipt")
	flags.BoolVar(&r.hasPolls, "polls", false, "add 1.4 polls for the latest header per node and second")
	flags.DurationVar(&r.setupTime, "setup-time", defaultSetupTime,
		"time to start the mesh and publish its ledger, before the --fast-blocks; it sets --fast-offset and --start-time")
	flags.DurationVar(&r.settleTime, "settle-time", defaultSettleTime,
		"longest wait for the nodes' near copies after the --fast-blocks")
}

// planLedger appends to the old blocks: the empty ones, the day-old ones, those of the setup time, and the fast ones.
// The day-old blocks are as many per node as in production, so each has production's request rate.
func (r *productionRun) planLedger(o *Options, now time.Time) {
	o.Rate = cmp.Or(o.Rate, productionRatePerNode*float64(o.NodeCount))
	source := &o.Source
	newestCount := min(source.FastPhase.Count, defaultFastBlockCount)
	scaledCount := (workload.RecentBlockCount - newestCount) * uint64(o.NodeCount) / productionNodeCount
	r.day = workload.ScaledDay{
		NewestCount: newestCount,
		FirstOlder:  source.BlockCount + source.EmptyCount,
		OlderCount:  max(scaledCount, minDayOldBlockCount),
	}
	setupBlockCount := uint64(max(r.setupTime, 0) / max(source.BlockInterval, 1))
	source.FastPhase.Offset = source.EmptyCount + r.day.OlderCount + setupBlockCount
	untilFastPhase := time.Duration(source.FastPhase.Offset) * source.BlockInterval
	source.StartTime = now.Add(r.setupTime - untilFastPhase).UTC().Truncate(time.Millisecond)
}

func (r *productionRun) runScript(h *Harness) {
	h.replacesP3 = true
	h.shardProcessorCount = productionShardProcessorCount
	h.selectStableNodes()
	h.WaitUntilPublished()
	h.waitForFastBlocks()
	h.waitForNearCopies(r.settleTime)

	clients := &replay.Factory{Link: h.Options.Link}
	if r.hasOnlyNativeClients {
		clients.ClientType = history.TypeNative
	} else if r.hasOnlyPages {
		clients.ClientType = history.TypeBrowser
	}
	arguments := append(h.prepareAgedClients(), "--client-type="+clients.ClientType)
	h.StartLoad(WithReplayArguments(arguments...), WithMix(func(mix *workload.Mix) {
		mix.BlockCount = h.Options.Source.BlockCount
		mix.ScaledDay = &r.day
		if r.hasOnlyItems {
			requestOnlyItems(mix)
		}
		if r.hasPolls {
			mix.PollRate = productionPollRatePerNode * float64(h.Options.NodeCount)
			// An emulated page cannot ask for the latest block.
			mix.CanPoll = func(client int64) bool { return !clients.IsPage(client) }
		}
	}))
	start := h.sampleResources()
	h.SleepUntilLoadTime(h.Options.Duration / 2)
	fault := h.sampleResources()
	h.MarkFault()
	h.PauseProcesses(h.pickFieldOutage())
	h.SleepUntilLoadTime(h.Options.Duration)
	end := h.sampleResources()
	h.WaitForLoad()
	if r.hasOnlyItems {
		h.reportItems(start, fault, end)
	} else {
		h.reportProduction(start, fault, end, r.hasPolls)
	}
}

// waitForFastBlocks waits until the last fast block has appeared, and all but the unconfirmed ones are saved.
func (h *Harness) waitForFastBlocks() {
	h.RunStep("publish the fast blocks", func(context.Context) error {
		source := h.Options.Source
		first := source.BlockCount + source.FastPhase.Offset
		end := first + source.FastPhase.Count
		// After a longer setup, the first fast blocks were published in bulk, which no node takes for new blocks.
		h.Require("seconds from the end of the setup until the fast blocks",
			time.Until(h.oracle.GetPublishTime(first)).Seconds(), AtLeast(0))
		endTime := h.oracle.GetPublishTime(end - 1)
		isSaved := h.WaitUntil(time.Until(endTime)+publishStallTimeout, func() (bool, string) {
			status := h.ReadBridgeStatus()
			isComplete := time.Now().After(endTime) && status.SavedCount+commitment.PendingConfirmations >= end
			return isComplete, describeBridge(status)
		})
		if !isSaved && h.IsRunning() {
			return fmt.Errorf("the first %d blocks are not saved %s after the last appeared", end, publishStallTimeout)
		}
		return nil
	})
}
