// Package simulator predicts copies, lookups, table sizes and traffic of meshes
// that are too large to run. It calls the product's routing.Table, lookup, transfer and
// placement decisions on a simulated clock, and models only the I/O between them.
// A Config always yields the same Report. See docs/simulation.md.
package simulator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// minSliceNodeCount gives each of the slice's 2 subtrees 4 times MaxOwnerRank
	// nodes, so that every owner lies inside the slice even after maxOutagePercent.
	minSliceNodeCount = 8 * placement.MaxOwnerRank
	maxOutagePercent  = 60
	// maxRecordCount bounds a stage's records at about 2 GB of memory.
	maxRecordCount = 4_000_000
	daysPerYear    = 365
	// Observers start warmUpDuration early, which is longer than any probe interval.
	observedDuration, warmUpDuration = 2 * time.Hour, 90 * time.Minute
)

// Config describes the simulated mesh and the sample sizes.
type Config struct {
	Seed          uint64 `json:"seed"`
	NodeCount     int    `json:"node_count"`
	BootnodeCount int    `json:"bootnode_count"`
	// Caps are uniform in [MinCap, MaxCap].
	MinCap int64 `json:"min_cap_bytes"`
	MaxCap int64 `json:"max_cap_bytes"`
	// LedgerSize and BlockCount describe year 0.
	LedgerSize  int64  `json:"ledger_bytes"`
	BlockCount  uint64 `json:"block_count"`
	DailyGrowth int64  `json:"daily_growth_bytes"`
	// Years has one stage for each element, with the ledger grown for that long.
	Years []int `json:"years"`
	churn.Model
	// After Duration, OutagePercent of the nodes fall silent.
	OutagePercent float64       `json:"outage_percent"`
	Duration      time.Duration `json:"duration_ns"`
	// SliceNodeCount is the least expected number of nodes whose content is simulated.
	SliceNodeCount int `json:"slice_node_count"`
	// RecordsPerNode is the number of distinct sampled records for each node of the slice.
	RecordsPerNode int `json:"records_per_node"`
	// BatchPercent is the share of all caps that 8 copies of the blocks of one round of publishing need.
	BatchPercent float64 `json:"batch_percent"`
	// LookupCount is the sample size of each class, client and phase.
	LookupCount int `json:"lookup_count"`
}

// GetDefaultConfig returns the mesh that the product is designed for.
func GetDefaultConfig() Config {
	return Config{
		Seed: 1, NodeCount: 50_000, BootnodeCount: devnet.MaxDefaultBootnodeCount, MinCap: 1e9, MaxCap: 10e9,
		LedgerSize: 1.4e12, BlockCount: 21e6, DailyGrowth: 8e9, Years: []int{0},
		Model: churn.GetReferenceModel(), OutagePercent: 30, Duration: 96 * time.Hour,
		SliceNodeCount: minSliceNodeCount, RecordsPerNode: 4, BatchPercent: 0.5, LookupCount: 5000,
	}
}

// computeSharePercent returns the share of all caps that network.SavedCopies of byteCount bytes need.
func (c Config) computeSharePercent(byteCount int64) float64 {
	return 100 * network.SavedCopies * float64(byteCount) / (float64(c.NodeCount) * float64(c.MinCap+c.MaxCap) / 2)
}

func checkRange[T int | int64 | uint64 | float64 | time.Duration](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, but must be between %v and %v", name, value, minimum, maximum)
}

// Validate returns an error that names the flag of each value out of range.
func (c Config) Validate() error {
	problems := []error{
		checkRange("--nodes", c.NodeCount, 100, 5_000_000),
		checkRange("--bootnodes", c.BootnodeCount, 1, 10_000),
		checkRange("the lower bound of --cap", c.MinCap, 1, c.MaxCap),
		checkRange("the upper bound of --cap", c.MaxCap, 1, 1e15),
		checkRange("--ledger", c.LedgerSize, 1, 1e15),
		checkRange("--blocks", c.BlockCount, 1, 1e12),
		checkRange("--daily-growth", c.DailyGrowth, 0, 1e12),
		checkRange("--churn-percent", c.ChurnPercent, 0, 100),
		checkRange("--uptime-shape", c.UptimeShape, 0.25, 4),
		checkRange("--return-percent", c.ReturnPercent, 0, 95),
		checkRange("--outage-percent", c.OutagePercent, 0, maxOutagePercent),
		checkRange("--duration", c.Duration, time.Minute, 30*24*time.Hour),
		checkRange("--slice-nodes", c.SliceNodeCount, minSliceNodeCount, maxRecordCount/2),
		checkRange("--records-per-node", c.RecordsPerNode, 1, maxRecordCount/max(min(c.NodeCount, 2*c.SliceNodeCount), 1)),
		checkRange("--batch-percent", c.BatchPercent, 0.01, 100),
		checkRange("--lookups", c.LookupCount, 1, 1_000_000),
	}
	for _, year := range c.Years {
		problems = append(problems, checkRange("--years", year, 0, 100))
	}
	return joinProblems(problems)
}

// ErrInvalidConfig is wrapped by the error of every invalid Config or Adversary.
var ErrInvalidConfig = errors.New("invalid simulation")

func joinProblems(problems []error) error {
	if err := errors.Join(problems...); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	return nil
}

// Run simulates the stages of config, in parallel and independently of each other.
func Run(ctx context.Context, config Config) (Report, error) {
	if err := config.Validate(); err != nil {
		return Report{}, err
	}
	config.Duration = config.Duration.Truncate(stepInterval)
	stages, err := runParallel(ctx, len(config.Years), func(index int) Stage { return runStage(ctx, config, config.Years[index]) })
	return Report{Header: newHeader(config), Stages: stages}, err
}

// runParallel returns the results of run for the indexes 0 to count-1. They are incomplete if ctx is canceled.
func runParallel[T any](ctx context.Context, count int, run func(index int) T) ([]T, error) {
	results := make([]T, count)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		group.Go(func() error {
			if ctx.Err() == nil {
				results[index] = run(index)
			}
			return ctx.Err()
		})
	}
	return results, group.Wait()
}

func runStage(ctx context.Context, config Config, year int) Stage {
	dayCount := int64(year) * daysPerYear
	stage := Stage{
		Year: year, LedgerSize: config.LedgerSize + dayCount*config.DailyGrowth,
		BlockCount: config.BlockCount + uint64(dayCount)*uint64(24*time.Hour/stepInterval),
	}
	config.LedgerSize, config.BlockCount = stage.LedgerSize, stage.BlockCount
	m := publishLedger(ctx, config)
	m.addRoutingNodes(m.Duration - observedDuration - warmUpDuration)
	stage.TargetCopies, stage.RecordCount = m.view.TargetCopies, len(m.records)
	stage.DemandPercent = config.computeSharePercent(stage.LedgerSize) * float64(stage.TargetCopies) / network.SavedCopies
	stage.Published = m.summarizeCopies(0)
	m.runChurn(ctx, &stage)

	tables := m.takeSnapshot()
	stage.TableSize = tables.measureTableSize()
	stage.ChurnLookups, stage.OutageLookups = tables.measureLookups(ctx, m.now), tables.measureLookups(ctx, m.Duration)
	tables.measureFetches(ctx, stage.ChurnLookups, m.now)
	tables.measureFetches(ctx, stage.OutageLookups, m.Duration)
	stage.BeforeOutage, stage.AtOutage = m.summarizeCopies(m.now), m.summarizeCopies(m.Duration)
	for _, sampled := range m.records {
		stage.ExpectedUnreachableBlocks += math.Pow(m.OutagePercent/100, float64(sampled.countCopies(m.now))) * float64(stage.BlockCount) / float64(len(m.records))
	}
	m.runRecovery(ctx, &stage)
	return stage
}

// runChurn advances to the last step before the outage. It measures repair in the second
// half, when spare copies and absent disks have accumulated, and other traffic in the last observedDuration.
func (m *mesh) runChurn(ctx context.Context, stage *Stage) {
	stage.MinCopiesUnderChurn = stage.Published.Min
	advanceUntil := func(endTime time.Duration, observers []*observer) {
		for m.now+stepInterval < endTime && ctx.Err() == nil {
			if m.now <= m.Duration/2 {
				m.transferredBytes = 0
			}
			m.now += stepInterval
			stage.MinCopiesUnderChurn = min(stage.MinCopiesUnderChurn, m.advanceStorage())
			for _, o := range observers {
				o.advanceTable()
			}
		}
	}
	var counters traffic
	advanceUntil(m.Duration-observedDuration-warmUpDuration, nil)
	observers := m.selectObservers(&counters)
	advanceUntil(m.Duration-observedDuration, observers)
	startTime := m.now
	counters = traffic{}
	advanceUntil(m.Duration, observers)

	elapsed := m.now - startTime
	observedTime := elapsed * time.Duration(len(observers))
	stage.PingsPerSecond = history.Value(float64(counters.probeCount+counters.gossipCount) / observedTime.Seconds())
	var joinBytes int64
	for _, o := range observers {
		joinBytes += o.computeJoinBytes(stage.BlockCount)
	}
	probeBytes, gossipBytes, discoveryBytes := counters.computeBytes()
	stage.Upload = Upload{
		Probes:    computeKbitRate(probeBytes, elapsed, len(observers)),
		Gossip:    computeKbitRate(gossipBytes, elapsed, len(observers)),
		Discovery: computeKbitRate(discoveryBytes, elapsed, len(observers)),
		Joins:     computeKbitRate(joinBytes, time.Hour, len(observers)) * history.Value(m.ChurnPercent/100),
		Repair:    computeKbitRate(m.transferredBytes, m.Duration/2, m.NodeCount>>m.sliceBits),
	}
	stage.StoringPercent = 100 * float64(m.countStoringNodes()) / float64(m.NodeCount)
}

func (m *mesh) runRecovery(ctx context.Context, stage *Stage) {
	stage.MaintainedCopies = m.view.GetRepairGoal().LiveCopies
	stage.SecondsToSaved, stage.SecondsToMaintained = history.Value(math.Inf(1)), history.Value(math.Inf(1))
	survivorCount := int(float64(m.NodeCount>>m.sliceBits) * (1 - m.OutagePercent/100))
	m.transferredBytes = 0
	for m.now < m.Duration+recoveryDuration && ctx.Err() == nil {
		m.now += stepInterval
		elapsed, copies := m.now-m.Duration, m.summarizeCopies(m.now)
		if copies.Min >= network.SavedCopies {
			stage.SecondsToSaved = min(stage.SecondsToSaved, history.Value(elapsed.Seconds()))
		}
		if copies.Min >= stage.MaintainedCopies {
			stage.SecondsToMaintained = min(stage.SecondsToMaintained, history.Value(elapsed.Seconds()))
		}
		if elapsed > 0 && elapsed%time.Minute == 0 {
			stage.Recovery = append(stage.Recovery, RecoveryMinute{copies, computeKbitRate(m.transferredBytes, time.Minute, survivorCount)})
			m.transferredBytes = 0
		}
		m.advanceStorage()
	}
}

// summarizeCopies counts the present copies on the nodes that are live at now.
func (m *mesh) summarizeCopies(now time.Duration) Copies {
	if len(m.records) == 0 {
		return Copies{}
	}
	copies, squareSum := Copies{Min: math.MaxInt}, 0
	for _, sampled := range m.records {
		count := sampled.countCopies(now)
		copies.Min, copies.Max, copies.Mean = min(copies.Min, count), max(copies.Max, count), copies.Mean+float64(count)
		squareSum += count * count
		if count < network.SavedCopies {
			copies.BelowSavedCount++
		}
		if count < m.view.TargetCopies {
			copies.BelowTargetCount++
		}
	}
	copies.Mean /= float64(len(m.records))
	copies.StandardDeviation = math.Sqrt(max(float64(squareSum)/float64(len(m.records))-copies.Mean*copies.Mean, 0))
	return copies
}
