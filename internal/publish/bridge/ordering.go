package bridge

import (
	"math"
	"time"
)

const (
	// minOrderedWindow blocks in flight keep up with 10 new blocks per second.
	minOrderedWindow = 32
	// The window grows by 1 for every orderedGrowthDivisor blocks that are saved.
	orderedGrowthDivisor = 8
	// orderedDuration bounds how long new blocks wait for a backlog once the mesh has room.
	orderedDuration = 5 * time.Minute
)

// ordering gives scarce space to the oldest unsaved blocks. Once the mesh has
// been full, only a window of blocks from the oldest unsaved one is published.
// The zero value imposes no limit.
type ordering struct {
	// blockedNumber was the oldest unsaved block when the mesh was last full.
	blockedNumber uint64
	expiry        time.Time
}

// computeEnd returns the first block that must wait.
func (o ordering) computeEnd(oldestUnsaved uint64, now time.Time) uint64 {
	if !now.Before(o.expiry) {
		return math.MaxUint64
	}
	savedCount := oldestUnsaved - min(oldestUnsaved, o.blockedNumber)
	return oldestUnsaved + minOrderedWindow + savedCount/orderedGrowthDivisor
}

// restrictToOldest restarts the ordering, and revokes the unsaved blocks beyond its window.
func (t *tracker) restrictToOldest(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ordering = ordering{blockedNumber: t.findOldestUnsaved(), expiry: now.Add(orderedDuration)}
	end := t.ordering.computeEnd(t.ordering.blockedNumber, now)
	for _, claimed := range t.claims {
		if !claimed.isSaved && claimed.getFirstBlock() >= end {
			t.revokeClaim(claimed)
		}
	}
}

// findOldestUnsaved is the cursor, advanced past saved blocks that are not final.
func (t *tracker) findOldestUnsaved() uint64 {
	number, state := t.cursor, t.getState()
	for t.isBlockSaved(state, number) {
		number++
	}
	return number
}
