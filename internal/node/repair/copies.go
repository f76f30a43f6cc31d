package repair

import (
	"iter"
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// This file tells package handoff about the node's copies.

// ListCopies yields the node's copies as last planned, nearest first. The loop body must not call the Repairer.
func (r *Repairer) ListCopies() iter.Seq[placement.Copy] {
	return func(yield func(placement.Copy) bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		now := time.Now()
		for tracked := range r.pages.listRecords() {
			held := placement.Copy{Distance: tracked.distance, Size: int64(tracked.size), Rank: int(tracked.rank), Age: math.MaxInt64}
			if !tracked.isInherited {
				held.Age = now.Sub(r.pages.decodeTime(tracked.arrivalTime))
			}
			if !yield(held) {
				return
			}
		}
	}
}

// PlanHandOff makes repair give the records beyond radius to other owners, at once
// and as if the node were gone. It returns how far that has come, nearest first.
func (r *Repairer) PlanHandOff(radius uint64) (departures []placement.Departure) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handOffRadius = radius
	if r.Archive.GetUsage().Reach <= radius {
		return nil
	}
	for tracked := range r.pages.listRecords() {
		if tracked.distance > radius {
			if _, isStored := r.Archive.Find(r.Self.Position ^ tracked.distance); isStored {
				departures = append(departures, placement.Departure{Distance: tracked.distance, Readiness: tracked.readiness})
			}
		}
	}
	return departures
}
