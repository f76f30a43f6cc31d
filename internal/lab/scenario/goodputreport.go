package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// At requiredOverload times its capacity, a mesh keeps these shares of the capacity.
	requiredOverload = 10
	minFetchShare    = 0.7
	minByteShare     = 0.5
	// saturatedFailureShare of failed fetches make the p99 of a level infinite.
	saturatedFailureShare = 0.01
	// Above maxGeneratorLagMs, 5% of a fetch's timeout, a level measures the load generator.
	maxGeneratorLagMs = 500
	// maxRecoverySeconds is the limit of the recovery scenario.
	maxRecoverySeconds = 15
)

// goodputLevel describes the second half of one level.
type goodputLevel struct {
	// These cover the fetches that were scheduled in it.
	failedCount, requestCount float64
	lagsMs                    []float64
	// These cover the fetches that verified in it.
	verifiedBytes float64
	latenciesMs   []float64
	// nodes covers the whole level, because reading the nodes takes some of their CPU.
	nodes Counters
}

func (l goodputLevel) countOffered() float64 { return float64(len(l.lagsMs)) }

func (l goodputLevel) countVerified() float64 { return float64(len(l.latenciesMs)) }

// goodputReport accumulates the levels of a run.
type goodputReport struct {
	warmUp, levelDuration time.Duration
	levels                []goodputLevel
	// lastFailureAt is the latest trace time for which a fetch that failed was scheduled.
	lastFailureAt time.Duration
}

// newGoodputReport takes a reading from the start of each level, and one from the end of the last.
func newGoodputReport(warmUp, levelDuration time.Duration, readings []Counters) *goodputReport {
	report := &goodputReport{warmUp: warmUp, levelDuration: levelDuration}
	for index, reading := range readings[1:] {
		report.levels = append(report.levels, goodputLevel{nodes: reading.Subtract(readings[index])})
	}
	return report
}

// findLevel returns nil unless the trace time atMs is in the second half of a level.
func (r *goodputReport) findLevel(atMs float64) *goodputLevel {
	index, fraction := math.Modf((atMs - workload.ToMilliseconds(r.warmUp)) / workload.ToMilliseconds(r.levelDuration))
	if fraction < 0.5 || int(index) >= len(r.levels) {
		return nil
	}
	return &r.levels[int(index)]
}

func (r *goodputReport) addEntry(entry history.Entry) {
	if entry.IsFailure() {
		r.lastFailureAt = max(r.lastFailureAt, entry.GetOffset())
	}
	if level := r.findLevel(entry.AtMs); level != nil {
		level.lagsMs = append(level.lagsMs, entry.LagMs)
		level.requestCount += float64(entry.SentRequestCount)
		if entry.IsFailure() {
			level.failedCount++
		}
	}
	if level := r.findLevel(entry.AtMs + entry.LatencyMs); level != nil && entry.Outcome == history.OK {
		level.latenciesMs = append(level.latenciesMs, entry.LatencyMs)
		level.verifiedBytes += float64(entry.VerifiedBytes)
	}
}

// findPeak returns the level that verified most, among those up to the first saturated one. Later ones can verify
// more, because headers pass a full uplink.
func (r *goodputReport) findPeak() goodputLevel {
	peak := r.levels[0]
	for _, level := range r.levels {
		if level.countVerified() > peak.countVerified() {
			peak = level
		}
		if level.failedCount > saturatedFailureShare*level.countOffered() {
			break
		}
	}
	return peak
}

func (r *goodputReport) buildTable(peak goodputLevel) (table Table) {
	table.AddRow("offered/s\tof capacity\tverified/s\tMB/s\tfailed\tp50 ms\tp99 ms\tlag p99\trequests/fetch\t" +
		"node CPU\tserved/s\tdropped/s\tsent/s\tHTTPS/s\t429/s\tupload MB/s")
	seconds := r.levelDuration.Seconds() / 2
	for _, level := range r.levels {
		sumRates := func(key string) float64 { return computeSum(level.nodes.ListRates(key, 1)) }
		latency := history.ComputeQuantiles(level.latenciesMs)
		table.AddRow("%.0f\t%.1f\t%.1f\t%.2f\t%.0f%%\t%.0f\t%.0f\t%.0f\t%.1f\t%.2f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f",
			level.countOffered()/seconds, level.countOffered()/peak.countVerified(), level.countVerified()/seconds,
			level.verifiedBytes/seconds/1e6, 100*level.failedCount/level.countOffered(), latency.P50, latency.P99,
			history.ComputeQuantiles(level.lagsMs).P99, level.requestCount/level.countOffered(),
			sumRates(MetricCPUSeconds), sumRates(MetricRequestsReceived), sumRates(MetricDroppedRequests),
			sumRates(MetricRequestsSent), sumRates(MetricGatewayRequests), sumRates(MetricGatewayRefusals),
			sumRates(MetricSentBytes)/1e6)
	}
	return table
}

// judgeLevels judges the first level that reaches requiredOverload, or else the last.
func (r *goodputReport) judgeLevels(h *Harness) {
	peak := r.findPeak()
	h.ReportTable(r.buildTable(peak))
	judged := r.levels[len(r.levels)-1]
	isOverloaded := func(level goodputLevel) bool { return level.countOffered() >= requiredOverload*peak.countVerified() }
	if index := slices.IndexFunc(r.levels, isOverloaded); index >= 0 {
		judged = r.levels[index]
	}
	first := r.levels[0]
	h.Require("failed share of the first level", first.failedCount/first.countOffered(), AtMost(saturatedFailureShare))
	h.Report("capacity, fetches/s", peak.countVerified()/(r.levelDuration.Seconds()/2))
	h.Require("overload, times the capacity", judged.countOffered()/peak.countVerified(), AtLeast(requiredOverload))
	h.Require("share of the fetches", judged.countVerified()/peak.countVerified(), AtLeast(minFetchShare))
	h.Require("share of the bytes", judged.verifiedBytes/peak.verifiedBytes, AtLeast(minByteShare))
	h.Require("generator lag p99, ms", float64(history.ComputeQuantiles(judged.lagsMs).P99), AtMost(maxGeneratorLagMs))
	endAt := r.warmUp + time.Duration(len(r.levels))*r.levelDuration
	h.Require("last failure after the overload, s", max(r.lastFailureAt-endAt, 0).Seconds(), AtMost(maxRecoverySeconds))
}
