package coordinator

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// chunk is the smallest range that a bridge claims.
type chunk struct {
	units.BlockRange
	claimCount int
	isSaved    bool
}

// rangeQueue divides consecutive chunks among bridges. Claims shrink as the unclaimed part does, so that bridges
// start few times and finish together. Once all is claimed, idle bridges repeat the chunks of the others, so that
// a slow or lost bridge delays the end by the time of one chunk.
type rangeQueue struct {
	chunks      []chunk
	bridgeCount int
	// unclaimedCount chunks at the start are unclaimed. The newest blocks go first, so that nodes have their recent
	// headers and slots when the load starts.
	unclaimedCount int
}

// claimRange returns false once every chunk is saved.
func (q *rangeQueue) claimRange() (units.BlockRange, bool) {
	if q.unclaimedCount > 0 {
		// Two thirds of an equal share leave work for the bridges that are faster than the mean.
		claimedCount := max(1, 2*q.unclaimedCount/(3*q.bridgeCount))
		q.unclaimedCount -= claimedCount
		claimed := q.chunks[q.unclaimedCount:][:claimedCount]
		return units.BlockRange{First: claimed[0].First, Last: claimed[len(claimed)-1].Last}, true
	}
	var repeated *chunk
	for index := range slices.Backward(q.chunks) {
		if candidate := &q.chunks[index]; !candidate.isSaved && (repeated == nil || candidate.claimCount < repeated.claimCount) {
			repeated = candidate
		}
	}
	if repeated == nil {
		return units.BlockRange{}, false
	}
	repeated.claimCount++
	return repeated.BlockRange, true
}

// markSaved ignores a chunk that blockRange covers only in part.
func (q *rangeQueue) markSaved(blockRange units.BlockRange) {
	for index, candidate := range q.chunks {
		if blockRange.First <= candidate.First && candidate.Last <= blockRange.Last {
			q.chunks[index].isSaved = true
		}
	}
}

func (q *rangeQueue) isSaved(blockRange units.BlockRange) bool {
	return !slices.ContainsFunc(q.chunks, func(candidate chunk) bool {
		return !candidate.isSaved && blockRange.First <= candidate.Last && candidate.First <= blockRange.Last
	})
}
