package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// pollInterval is the resolution of the times that WaitUntil measures.
	pollInterval = 100 * time.Millisecond
	// progressInterval separates the progress lines of a long wait.
	progressInterval = 10 * time.Second
	// initialLiveBlockCount final live blocks exist when a run starts, so that the
	// most requested blocks have the live size and the pending window is full.
	initialLiveBlockCount = 16
)

// Harness is a running mesh with its load and its observers. Its exported
// methods are the steps of a script, which calls them from one goroutine.
type Harness struct {
	Options Options
	// TargetCopies is the number of copies that the mesh maintains.
	TargetCopies int
	// BlockCount is the number of blocks that were final at the start.
	BlockCount uint64

	ctx         context.Context
	cancel      context.CancelCauseFunc
	startedAt   time.Time
	random      *rand.Rand
	networkFile string
	oracle      *oracle.Oracle
	checker     *check.Checker
	isPublished bool
	load        *load
	result      Result
	// shardCount, if set, is the number of replay processes on other links than the field profile.
	shardCount int
	// shardProcessorCount, if set, is the GOMAXPROCS of each replay process.
	shardProcessorCount int
	// exceedsOutage is set by a script whose faults P3 does not cover.
	exceedsOutage bool
	// replacesP3 is set by a script whose own requirements judge failures and latency.
	replacesP3 bool

	// Background tasks run until stopBackground cancels backgroundContext.
	background        sync.WaitGroup
	backgroundContext context.Context
	cancelBackground  context.CancelFunc

	// A change of processes, or of the state of one, holds both mutexes.
	// faultMutex is held for a whole step, processMutex only briefly.
	faultMutex   sync.Mutex
	processMutex sync.Mutex
	processes    []*Process
	// stableNodes are exempt from churn. They are set before the load starts.
	stableNodes []*Process

	// counterMutex guards counters, the last reading of each node process.
	counterMutex sync.Mutex
	counters     Counters

	// hasExternalRestarts keeps the sampler from taking a restart for a crash.
	hasExternalRestarts atomic.Bool
	// sampleMutex guards sampler and lastSample, and serializes checker.AddSample.
	sampleMutex sync.Mutex
	sampler     disks.Sampler
	lastSample  disks.Sample
}

func newHarness(ctx context.Context, scenario Scenario, options Options) *Harness {
	h := &Harness{
		Options: options, startedAt: time.Now(), random: rand.New(rand.NewPCG(options.Source.Seed, 1)), counters: Counters{},
		result: Result{Scenario: scenario.Name, NodeCount: options.NodeCount, Seed: options.Source.Seed, Link: options.Link.String()},
	}
	h.ctx, h.cancel = context.WithCancelCause(ctx)
	h.backgroundContext, h.cancelBackground = context.WithCancel(h.ctx)
	return h
}

// IsRunning is false once a step has failed or the run has been interrupted.
func (h *Harness) IsRunning() bool { return h.ctx.Err() == nil }

// RunStep calls step unless the run has ended. An error ends the run.
func (h *Harness) RunStep(description string, step func(ctx context.Context) error) {
	if !h.IsRunning() {
		return
	}
	if err := step(h.ctx); err != nil {
		h.cancel(fmt.Errorf("%s: %w", description, err))
	}
}

// Logf writes a progress line.
func (h *Harness) Logf(format string, arguments ...any) {
	if h.IsRunning() {
		fmt.Fprintf(h.Options.Progress, "%6.1fs %s\n", time.Since(h.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// Sleep waits for duration.
func (h *Harness) Sleep(duration time.Duration) { timing.Sleep(h.ctx, duration) }

// WaitUntil polls a condition, and returns false if timeout or the end of the
// load comes first. The condition also describes the state for progress lines.
func (h *Harness) WaitUntil(timeout time.Duration, checkCondition func() (isMet bool, state string)) bool {
	deadline, loggedAt := time.Now().Add(timeout), time.Now()
	for h.IsRunning() {
		isMet, state := checkCondition()
		isExpired := time.Now().After(deadline) || (h.load != nil && !h.IsLoadScheduled())
		if isMet || isExpired || time.Since(loggedAt) > progressInterval {
			h.Logf("%s", state)
			loggedAt = time.Now()
		}
		if isMet || isExpired {
			return isMet
		}
		h.Sleep(pollInterval)
	}
	return false
}

func (h *Harness) getPath(name string) string { return filepath.Join(h.Options.Directory, name) }

func (h *Harness) startMesh(scenario Scenario) {
	h.RunStep("open the source", h.openSource)
	h.RunStep("start the devnet", func(ctx context.Context) error {
		options := h.Options.buildDevnetOptions()
		if scenario.ConfigureDevnet != nil {
			scenario.ConfigureDevnet(&options)
		}
		manifest, err := devnet.Up(ctx, options)
		if err != nil {
			return err
		}
		h.networkFile = manifest.NetworkFile
		h.addProcesses(manifest.Processes)
		config, err := network.Load(h.networkFile)
		if err != nil {
			return err
		}
		h.TargetCopies = min(config.ComputeTargetCopies(h.BlockCount), h.Options.NodeCount)
		h.checker, h.sampler = check.NewChecker(h.oracle), disks.Sampler{Source: h.oracle, ListNodes: h.listDisks}
		h.background.Go(h.sampleContinuously)
		return nil
	})
}

func (h *Harness) openSource(ctx context.Context) (err error) {
	config := &h.Options.Source
	if config.IsSynthetic() && config.HashCacheFile == "" {
		config.HashCacheFile = h.getPath("synthetic-hashes")
	}
	if config.IsSynthetic() && config.StartTime.IsZero() {
		config.StartTime = time.Now().Add(-time.Duration(initialLiveBlockCount+config.FinalityDepth) * config.BlockInterval).UTC().Truncate(time.Millisecond)
	}
	if h.oracle, err = oracle.Open(ctx, *config); err != nil {
		return err
	}
	extent, err := h.oracle.GetExtent(ctx)
	h.BlockCount = extent.FinalCount
	return err
}

func (h *Harness) stopBackground() {
	h.cancelBackground()
	h.background.Wait()
}

// judgeRun applies the requirements that every scenario has.
func (h *Harness) judgeRun() {
	h.WaitForLoad()
	h.stopBackground()
	// The triggers exceed the faults that P3 covers, and their verdicts replace it.
	coversAvailability := h.result.Recovery == nil && !h.exceedsOutage && !h.replacesP3
	if coversAvailability {
		h.Require("failed requests", float64(h.result.Load.FailureCount), AtMost(0))
	}
	h.detectCrashes()
	h.Logf("checking the history and every record file")
	h.TakeSample(true)
	h.RunStep("check the history", func(ctx context.Context) error {
		err := h.readHistory(func(entry history.Entry) error { return h.checker.AddEntry(ctx, entry) })
		h.result.Verdicts = h.checker.ComputeVerdicts()
		if !coversAvailability {
			h.result.Verdicts = slices.DeleteFunc(h.result.Verdicts, func(v check.Verdict) bool { return v.Promise == "P3" })
		}
		return err
	})
	h.result.Misses = h.result.listMisses()
}

func (h *Harness) close() {
	h.cancel(nil)
	h.stopBackground()
	if h.load != nil {
		h.load.running.Wait()
	}
	if h.oracle != nil {
		h.oracle.Close()
	}
}
