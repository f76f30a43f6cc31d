package placement

import (
	"iter"
	"time"

	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// spareCopies above the target stay while there is room, because each saves a later
	// repair. With only 3, churn causes a quarter more repair. See journal/placement.md.
	spareCopies = 9
	// minSpareAge excludes the copies that replaced a briefly absent holder, so that
	// a short partition leaves no surplus. Each further 20 minutes cost 4% more repair.
	minSpareAge = 20 * time.Minute
)

// Copy is a node's own copy of a record.
type Copy struct {
	// Distance is that from the node.
	Distance uint64
	Size     int64
	// Rank is the result of ComputeRank, or 0 while that is unknown.
	Rank int
	Age  time.Duration
}

func (v *View) getMaxRank() int {
	return v.TargetCopies + spareCopies
}

// ComputeRank returns the number of holders that are closer to the record at
// position than the one at distance, which was the plan's Goal.RankedDistance.
// Only the farthest holder has the highest rank, so holders that delete their
// highest ranks do not pick the same record.
func (v *View) ComputeRank(plan *Plan, position, distance uint64) int {
	rank := 0
	for _, index := range plan.Holders {
		holderDistance := v.Members[index].Position ^ position
		if holderDistance == distance {
			return min(rank, v.getMaxRank())
		} else if holderDistance < distance {
			rank++
		}
	}
	if len(plan.Holders) >= v.TargetCopies {
		return v.getMaxRank() // No plan counts this copy, so it is not a spare.
	}
	return rank
}

// Trimmer decides which of a node's copies inside its radius to delete.
type Trimmer struct {
	View       *View
	Fill       Fill
	CoreRadius uint64
	Copies     iter.Seq[Copy]
}

// findCutoff returns the highest rank, at least minRank, from which up the copies
// outside the core have byteCount bytes, and the bytes needed of that rank itself.
func (t Trimmer) findCutoff(byteCount int64, minRank int) (rank int, partialBytes int64) {
	var bytesByRank [network.MaxTargetCopies + spareCopies + 1]int64
	for held := range t.Copies {
		if held.Distance > t.CoreRadius {
			bytesByRank[held.Rank] += held.Size
		}
	}
	for rank = len(bytesByRank) - 1; rank > minRank && bytesByRank[rank] < byteCount; rank-- {
		byteCount -= bytesByRank[rank]
	}
	return rank, byteCount
}

// ComputeRankLimit returns the node's wire.Status.RankLimit. A record below the
// limit ends with fewer copies than the one that is trimmed for it, so exchanges
// even the counts out, and a rank that is outdated by one causes none.
func (t Trimmer) ComputeRankLimit() uint8 {
	if t.Fill.GetFlags() == 0 {
		return 0
	}
	rank, _ := t.findCutoff(t.Fill.getLevel(shrinkPercent-releasePercent), network.SavedCopies)
	return uint8(rank - 1)
}

// SelectTrimmable yields all copies that SelectForSpace can select.
func (t Trimmer) SelectTrimmable() iter.Seq[Copy] {
	return t.selectCopies(func(held Copy) bool { return held.Rank >= network.SavedCopies })
}

// SelectSurplus yields the copies that the node deletes even if it has room.
func (t Trimmer) SelectSurplus() iter.Seq[Copy] {
	return t.selectCopies(func(held Copy) bool {
		return held.Rank >= t.View.getMaxRank() || held.Rank >= t.View.TargetCopies && held.Age < minSpareAge
	})
}

// SelectForSpace yields, once, the copies of the highest ranks whose deletion ends
// Fill.NeedsSpace. Unless isScarce, it takes only those above the target, and
// leaves the rest to a hand-off.
func (t Trimmer) SelectForSpace(isScarce bool) iter.Seq[Copy] {
	minRank := t.View.TargetCopies
	if isScarce {
		minRank = network.SavedCopies
	}
	cutoff, partialBytes := t.findCutoff(t.Fill.Used-t.Fill.getLevel(releasePercent), minRank)
	return t.selectCopies(func(held Copy) bool {
		if held.Rank == cutoff && partialBytes > 0 {
			partialBytes -= held.Size
			return true
		}
		return held.Rank > cutoff
	})
}

func (t Trimmer) selectCopies(isSelected func(Copy) bool) iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		for held := range t.Copies {
			if held.Distance > t.CoreRadius && isSelected(held) && !yield(held) {
				return
			}
		}
	}
}
