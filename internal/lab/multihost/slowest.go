package multihost

import (
	"maps"
	"math"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

// WaitHistogram describes requests by the bucket of their excess over the floor. Failures have the highest bucket.
type WaitHistogram map[int]history.Waits

func (h WaitHistogram) addEntry(entry history.Entry) {
	bucket := math.MaxInt32
	if !entry.IsFailure() {
		bucket = computeBucket(entry.LatencyMs - entry.FloorMs)
	}
	h[bucket] = history.MergeWaits(h[bucket], history.ComputeWaits([]history.Entry{entry}))
}

func (h WaitHistogram) addHistogram(other WaitHistogram) {
	for bucket, waits := range other {
		h[bucket] = history.MergeWaits(h[bucket], waits)
	}
}

// computeWaits describes all requests, and the highest buckets that together have at least 1% of them.
func (h WaitHistogram) computeWaits() (all, slowest history.Waits) {
	buckets := slices.Sorted(maps.Keys(h))
	for _, bucket := range buckets {
		all = history.MergeWaits(all, h[bucket])
	}
	for _, bucket := range slices.Backward(buckets) {
		if 100*slowest.RequestCount < all.RequestCount {
			slowest = history.MergeWaits(slowest, h[bucket])
		}
	}
	return all, slowest
}
