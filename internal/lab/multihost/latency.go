// Package multihost holds the steps of a test that spans many hosts. Each host
// injects faults into its own fleet and reduces its evidence to a few hundred
// kilobytes of JSON. Merge combines the files of all hosts. Hosts share
// synchronized clocks and a coordinator.
package multihost

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

const (
	// bucketRatio bounds how much a quantile overstates a latency.
	bucketRatio = 1.02
	// Interval is the resolution of timelines. Intervals start at multiples of
	// it in Unix time, so those of all hosts coincide.
	Interval = 10 * time.Second
)

// Histogram is a mergeable distribution of latencies.
type Histogram struct {
	RequestCount int `json:"request_count"`
	FailureCount int `json:"failure_count"`
	// Buckets[i] counts successes in (bucketRatio^(i-1), bucketRatio^i] ms.
	Buckets map[int]int `json:"buckets"`
}

// AddLatency counts one request.
func (h *Histogram) AddLatency(latencyMs float64, isFailure bool) {
	h.RequestCount++
	if isFailure {
		h.FailureCount++
		return
	}
	h.Buckets[computeBucket(latencyMs)]++
}

func computeBucket(latencyMs float64) int {
	return int(math.Ceil(math.Log(max(latencyMs, 1)) / math.Log(bucketRatio)))
}

// ComputePercentile returns the upper bound of the nearest-rank percentile, or
// NaN without requests. A failure is infinitely slow.
func (h *Histogram) ComputePercentile(percent int) history.Value {
	if h.RequestCount == 0 {
		return history.Value(math.NaN())
	}
	remainingCount := (h.RequestCount*percent + 99) / 100
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		remainingCount -= h.Buckets[bucket]
		if remainingCount <= 0 {
			return history.Value(math.Pow(bucketRatio, float64(bucket)))
		}
	}
	return history.Value(math.Inf(1))
}

// Histograms holds one Histogram for each key.
type Histograms[Key comparable] map[Key]*Histogram

// GetHistogram creates the Histogram of key if there is none.
func (h Histograms[Key]) GetHistogram(key Key) *Histogram {
	if h[key] == nil {
		h[key] = &Histogram{Buckets: map[int]int{}}
	}
	return h[key]
}

// AddHistograms merges others into h by key.
func (h Histograms[Key]) AddHistograms(others Histograms[Key]) {
	for key, other := range others {
		sum := h.GetHistogram(key)
		sum.RequestCount += other.RequestCount
		sum.FailureCount += other.FailureCount
		for bucket, count := range other.Buckets {
			sum.Buckets[bucket] += count
		}
	}
}
