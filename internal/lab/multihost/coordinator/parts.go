package coordinator

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// partQueue divides the parts of the ID space among bridges. Claims shrink as the unclaimed parts do, so that
// bridges start few times and finish together. Once all are claimed, idle bridges repeat the parts of the others,
// so that a slow or lost bridge delays the end by the time of one part.
type partQueue struct {
	bridgeCount uint64
	isSaved     []bool
	// nextIndex is the first unclaimed part.
	nextIndex    uint64
	repeatCounts []int
}

func newPartQueue(bridgeCount, partCount uint64) *partQueue {
	return &partQueue{bridgeCount: bridgeCount, isSaved: make([]bool, partCount), repeatCounts: make([]int, partCount)}
}

// claimPart returns false once every part is saved.
func (q *partQueue) claimPart() (units.Part, bool) {
	partCount := uint64(len(q.isSaved))
	if first := q.nextIndex; first < partCount {
		// Two thirds of an equal share leave work for the bridges that are faster than the mean.
		q.nextIndex += max(1, 2*(partCount-first)/(3*q.bridgeCount))
		return units.Part{First: first, Last: q.nextIndex - 1, Count: partCount}, true
	}
	repeated := slices.Index(q.isSaved, false)
	if repeated < 0 {
		return units.Part{}, false
	}
	for index, isSaved := range q.isSaved {
		if !isSaved && q.repeatCounts[index] < q.repeatCounts[repeated] {
			repeated = index
		}
	}
	q.repeatCounts[repeated]++
	return units.Part{First: uint64(repeated), Last: uint64(repeated), Count: partCount}, true
}

func (q *partQueue) markSaved(part units.Part) {
	for index := part.First; index <= part.Last; index++ {
		q.isSaved[index] = true
	}
}

func (q *partQueue) isPartSaved(part units.Part) bool {
	return !slices.Contains(q.isSaved[part.First:part.Last+1], false)
}
