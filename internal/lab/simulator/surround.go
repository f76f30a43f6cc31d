package simulator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
)

// SurroundReport has the copies of the targets on live honest nodes, which are
// what remains if the adversary vanishes at that moment.
type SurroundReport struct {
	Header
	Adversary  Adversary `json:"adversary"`
	MeanCopies float64   `json:"mean_honest_copies"`
	// MinCopies has each target's lowest count, in ascending order.
	MinCopies []int `json:"min_honest_copies"`
	// ExposedCount targets had no such copy at some time, and LostCount have none at the
	// end. The others got one back from a returning node.
	ExposedCount int `json:"exposed_count"`
	LostCount    int `json:"lost_count"`
	// MaxExposure is the longest total time without a copy of any target.
	MaxExposure time.Duration `json:"max_exposure_ns"`
	// Lookups are those of new clients at the end, while the adversary withholds and refers only to itself.
	Lookups []Lookups `json:"lookups"`
}

// targetResult describes the live honest copies of one target.
type targetResult struct {
	minCopies, finalCopies int
	meanCopies             float64
	exposure               time.Duration
}

// surroundResult is the outcome of one seed.
type surroundResult struct {
	targets   []targetResult
	latencies map[string][]float64
}

// RunSurround attacks at least adversary.TargetCount records for Duration. Each
// neighborhood of the slice has one target, and further targets use further seeds.
func RunSurround(ctx context.Context, config Config, adversary Adversary) (SurroundReport, error) {
	if err := errors.Join(config.Validate(), adversary.Validate()); err != nil {
		return SurroundReport{}, err
	}
	config.OutagePercent = 0
	targetsPerSeed := 1 << (config.computeTargetBits() - config.computePrefixBits(config.SliceNodeCount))
	results, err := runParallel(ctx, (adversary.TargetCount+targetsPerSeed-1)/targetsPerSeed, func(index int) surroundResult {
		seeded := config
		seeded.Seed += uint64(index)
		return runSurroundSeed(ctx, seeded, adversary)
	})
	report := SurroundReport{Header: newHeader(config), Adversary: adversary}
	latencies := make(map[string][]float64)
	for _, result := range results {
		for _, target := range result.targets {
			report.MinCopies = append(report.MinCopies, target.minCopies)
			report.MeanCopies += target.meanCopies / float64(len(results)*targetsPerSeed)
			report.MaxExposure = max(report.MaxExposure, target.exposure)
			if target.finalCopies == 0 {
				report.LostCount++
			}
		}
		for class, values := range result.latencies {
			latencies[class] = append(latencies[class], values...)
		}
	}
	slices.Sort(report.MinCopies)
	report.ExposedCount, _ = slices.BinarySearch(report.MinCopies, 1)
	for _, class := range lookupClasses {
		report.Lookups = append(report.Lookups, summarizeLookups(class, "new", latencies[class]))
	}
	return report, err
}

// computeTargetBits returns the length of the prefixes that have one target each. A block and its tile need 2.
func (c Config) computeTargetBits() int {
	return max(c.computePrefixBits(routing.MinNeighborhoodSize), 1)
}

// drawTargets returns the unpublished targets in ascending order of position.
func (m *mesh) drawTargets() (targets []*record) {
	prefixBits := m.computeTargetBits()
	for prefix := range uint64(1) << prefixBits {
		if position := prefix<<(64-prefixBits) | m.random.Uint64()>>prefixBits; position&^m.sliceMask == 0 {
			targets = append(targets, &record{position: position})
		}
	}
	return targets
}

func runSurroundSeed(ctx context.Context, config Config, adversary Adversary) surroundResult {
	m := newMesh(config, config.LedgerSize)
	targets := m.drawTargets()
	if adversary.JoinsFirst {
		m.surroundRecords(adversary, targets)
	}
	m.publishRecords(ctx, targets)
	if !adversary.JoinsFirst {
		m.surroundRecords(adversary, targets)
	}
	result := surroundResult{targets: slices.Repeat([]targetResult{{minCopies: math.MaxInt}}, len(targets)), latencies: make(map[string][]float64)}
	stepCount := int(m.Duration / stepInterval)
	for range stepCount {
		m.advanceUntil(ctx, m.now+stepInterval)
		for index, target := range targets {
			observed := &result.targets[index]
			observed.minCopies, observed.finalCopies = min(observed.minCopies, target.copyCount), target.copyCount
			observed.meanCopies += float64(target.copyCount) / float64(stepCount)
			if target.copyCount == 0 {
				observed.exposure += stepInterval
			}
		}
	}
	m.addRoutingNodes(m.now)
	// Lookups use one target in each half of the ID space, because the tables around each take about 0.5 GB.
	m.records = []*record{targets[0], targets[len(targets)-1]}
	tables := m.takeSnapshot()
	for _, class := range lookupClasses {
		result.latencies[class] = tables.runLookups(ctx, class, "new", m.now)
	}
	return result
}

// FormatReport returns the report as text.
func (r SurroundReport) FormatReport() string {
	subject := fmt.Sprintf("%d addresses in %d subnets around each of %d records for %v", r.Adversary.AddressCount, r.Adversary.SubnetCount, len(r.MinCopies), r.Config.Duration)
	return r.formatTable(subject, func(table io.Writer) {
		fmt.Fprintf(table, "  lost records\t%d\n", r.LostCount)
		fmt.Fprintf(table, "  records ever without a live honest copy\t%d, for at most %v\n", r.ExposedCount, r.MaxExposure)
		fmt.Fprintf(table, "  honest copies\tmean %.1f, lowest %d, lowest of the median record %d\n", r.MeanCopies, r.MinCopies[0], r.MinCopies[len(r.MinCopies)/2])
		for _, l := range r.Lookups {
			fmt.Fprintf(table, "  lookup by %s\tp50 %.0f ms, p99 %.0f ms, %d failed\n", l.Class, l.LatencyMs.P50, l.LatencyMs.P99, l.FailureCount)
		}
	})
}
