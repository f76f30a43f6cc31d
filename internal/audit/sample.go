package audit

import (
	"slices"
	"time"
)

// This file selects the blocks that show whether verdicts still hold. See journal/audit-and-sync-review.md.

const (
	// A verdict that is older than confirmationAge, or that an earlier run has stored, needs a fresh sample.
	confirmationAge = time.Minute
	// A full sample has one block for each node, which is 16 for each set of holders, and at least minSampleSize.
	minSampleSize = 1024
)

func (v *verdict) needsConfirmation() bool {
	return v.isResumed || time.Since(v.StartTime) > confirmationAge
}

// selectSample returns random block numbers of the verdicts that need confirmation.
//
// The blocks of an ID region share their holders, so the loss of a region shows in a full sample. But it affects only
// the verdicts from before it: the region's later blocks have been published to its new owners. So for any instant,
// the verdicts from before it get a full sample. That takes about 1 + ln(len(verdicts)) full samples in all.
func selectSample(verdicts []*verdict, nodeCount int) (numbers []uint64) {
	sampleSize := max(minSampleSize, nodeCount)
	compareStartTimes := func(a, b *verdict) int { return a.StartTime.Compare(b.StartTime) }
	blockCount := 0
	for _, sampled := range slices.SortedStableFunc(slices.Values(verdicts), compareStartTimes) {
		if !sampled.needsConfirmation() {
			continue
		}
		blockCount += len(sampled.Blocks)
		sampleCount := (sampleSize*len(sampled.Blocks) + blockCount - 1) / blockCount
		for window := range selectWindows(sampled.First, sampled.Last+1, sampleCount, len(sampled.Blocks)) {
			numbers = append(numbers, window...)
		}
	}
	return numbers
}
