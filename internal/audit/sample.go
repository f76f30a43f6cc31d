package audit

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"
)

// This file selects the blocks that show whether verdicts still hold. See journal/audit-and-sync-review.md.

const (
	// A verdict that is older than confirmationAge, or that an earlier run has stored, needs a fresh sample.
	confirmationAge = time.Minute
	// A full sample has sampleBlocksPerNode blocks for each node, and at least minSampleSize. After repair, the loss
	// of 16 holders shows only in about 1 block in nodeCount. A model misses 0.2% of such losses, and 29% at 1.
	sampleBlocksPerNode = 16
	minSampleSize       = 1024
)

func (v *verdict) needsConfirmation() bool {
	return v.isResumed || time.Since(v.StartTime) > confirmationAge
}

// cohort is the blocks of one verdict whose proofs are of the same minute.
type cohort struct {
	verdict    *verdict
	proofDelay uint16
	blockCount int
}

func (c cohort) getProofTime() time.Time {
	return c.verdict.StartTime.Add(time.Duration(c.proofDelay) * time.Minute)
}

// listCohorts returns those of the verdicts that need confirmation, oldest first.
func listCohorts(verdicts []*verdict) (cohorts []cohort) {
	for _, listed := range verdicts {
		if !listed.needsConfirmation() {
			continue
		}
		blockCounts := map[uint16]int{}
		for _, proofDelay := range listed.ProofDelays {
			blockCounts[proofDelay]++
		}
		for proofDelay, blockCount := range blockCounts {
			cohorts = append(cohorts, cohort{listed, proofDelay, blockCount})
		}
	}
	slices.SortStableFunc(cohorts, func(a, b cohort) int { return a.getProofTime().Compare(b.getProofTime()) })
	return cohorts
}

// selectNumbers returns sampleCount random block numbers of the cohort, or all of them.
func (c cohort) selectNumbers(sampleCount int) (numbers []uint64) {
	for offset, proofDelay := range c.verdict.ProofDelays {
		if proofDelay == c.proofDelay {
			numbers = append(numbers, c.verdict.First+uint64(offset))
		}
	}
	rand.Shuffle(len(numbers), reflect.Swapper(numbers))
	return numbers[:min(sampleCount, len(numbers))]
}

// selectSample returns random block numbers of the verdicts that need confirmation.
//
// The blocks of an ID region share their holders, so the loss of a region shows in a full sample. But it affects only
// the proofs from before it: the region's later blocks have been published to its new owners. So for any instant,
// the proofs from before it get a full sample. That takes about 1 + ln(blocks / full sample) full samples in all.
func selectSample(verdicts []*verdict, nodeCount int) (numbers []uint64) {
	sampleSize := max(minSampleSize, sampleBlocksPerNode*nodeCount)
	blockCount := 0
	for _, sampled := range listCohorts(verdicts) {
		blockCount += sampled.blockCount
		sampleCount := (sampleSize*sampled.blockCount + blockCount - 1) / blockCount
		numbers = append(numbers, sampled.selectNumbers(sampleCount)...)
	}
	return numbers
}
