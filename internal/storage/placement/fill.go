package placement

import (
	"iter"
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// MaxRadius covers the whole ID space.
const MaxRadius = math.MaxUint64

// GrowDelay is the least time from a shrink to a growth, so that a store whose
// few large records jump across the fill levels does not oscillate.
const GrowDelay = time.Hour

// The fill levels of a store, in percent of its record capacity. The gaps
// between them are the hysteresis that keeps a radius from oscillating.
const (
	// corePercent leaves the rest of a store to records that few cores cover.
	corePercent = 70
	// Below growPercent the radius returns to the maximum.
	growPercent = 70
	// A node that is cut off accepts repair up to cutOffPercent, so that a partition starts no trim or hand-off.
	cutOffPercent = 80
	// Any copy is accepted up to reservePercent. The rest is the reserve.
	reservePercent = 88
	// Above shrinkPercent a node trims or hands off copies, down to releasePercent.
	// That is inside the reserve, so the same copies are not offered to it again.
	releasePercent = 90
	shrinkPercent  = 94
	// Moves stop at movePercent, so they start no hand-off even if metadata grows a little.
	movePercent = shrinkPercent - 1
	// Above essentialPercent the node accepts only the copies that make a record saved.
	// That space is the repair reserve: only wire.OfferItem.IsRestoring copies may take it permanently.
	essentialPercent = 96
	// Above fullPercent the node asks for no more offers.
	fullPercent = 99
)

// Priority is how much of a node's reserve a copy may use.
type Priority uint8

const (
	// PriorityCutOff copies are surplus if the missing nodes return, and stay well below the reserve.
	PriorityCutOff Priority = iota
	// PriorityOptional copies use none of it.
	PriorityOptional
	// PriorityMove copies use the part that needs no deletion.
	PriorityMove
	// PriorityDisplacing copies are worth the deletion of another.
	PriorityDisplacing
	// PriorityEssential copies make their record saved.
	PriorityEssential
)

// PrioritizeCopy returns the priority of an offered copy of the given rank, at distance from a node with status.
// If its record isSaved, a copy is worth a trim but no hand-off, or each hand-off in a full region would start several others.
func PrioritizeCopy(status wire.Status, distance uint64, rank int, isSaved bool) Priority {
	priority := prioritizeRank(status.RankLimit, rank)
	if distance <= status.CoreRadius {
		priority = max(priority, PriorityDisplacing)
	}
	switch {
	case !isSaved:
		return priority
	case status.RankLimit >= network.SavedCopies:
		return min(priority, PriorityDisplacing)
	default:
		return min(priority, PriorityMove)
	}
}

func prioritizeRank(rankLimit uint8, rank int) Priority {
	switch {
	case rank < network.SavedCopies:
		return PriorityEssential
	case rank < int(rankLimit):
		return PriorityDisplacing
	default:
		return PriorityOptional
	}
}

// Fill is the bytes that a store's records use and may use.
type Fill struct {
	Used, Capacity int64
}

func (f Fill) getLevel(percent int64) int64 {
	return f.Capacity * percent / 100
}

// HasRoom reports whether the store accepts size more bytes of the given priority.
func (f Fill) HasRoom(size int64, priority Priority) bool {
	return f.Used+size <= f.getLevel([...]int64{cutOffPercent, reservePercent, movePercent, essentialPercent, 100}[priority])
}

// HasOnlyRepairReserve reports whether a store that can trim trimmableBytes has no other room. Where the
// neighbors' reserve isDepleted, it keeps more. Otherwise each repair would turn a part of the reserve into new blocks.
func (f Fill) HasOnlyRepairReserve(trimmableBytes int64, isDepleted bool) bool {
	if isDepleted {
		return f.Used-trimmableBytes >= f.getLevel(reservePercent)
	}
	return f.Used-trimmableBytes >= f.getLevel(essentialPercent)
}

// GetFlags returns the flags that announce the fill level.
func (f Fill) GetFlags() wire.Flags {
	switch {
	case f.Used >= f.getLevel(fullPercent):
		return wire.FlagNearlyFull | wire.FlagFull
	// Repair stops just short of reservePercent, so the flag is set 1 point earlier.
	case f.Used >= f.getLevel(reservePercent-1):
		return wire.FlagNearlyFull
	default:
		return 0
	}
}

// IsReserved reports whether a node with rankLimit sets wire.FlagReserved. Like the other flags, that is 1 point early.
func (f Fill) IsReserved(rankLimit uint8) bool {
	return !f.HasRoom(f.getLevel(1), PrioritizeCopy(wire.Status{RankLimit: rankLimit}, 0, 0, true))
}

// NeedsSpace reports whether the node should trim copies or hand them off.
func (f Fill) NeedsSpace() bool {
	return f.Used > f.getLevel(shrinkPercent)
}

// CanGrow reports whether the node has so much room that its radius should grow.
func (f Fill) CanGrow() bool {
	return f.Used < f.getLevel(growPercent)
}

// ComputeShrunkRadius returns the radius that a hand-off aims at. copies are nearest first.
func (f Fill) ComputeShrunkRadius(copies iter.Seq[Copy]) uint64 {
	return computeRadiusForBytes(f.getLevel(releasePercent), copies)
}

// ComputeMaxCoreRadius returns the largest core radius that the store has room for. copies are nearest first.
func (f Fill) ComputeMaxCoreRadius(copies iter.Seq[Copy]) uint64 {
	return computeRadiusForBytes(f.getLevel(corePercent), copies)
}

// computeRadiusForBytes returns the largest radius whose copies have at most byteCount bytes.
func computeRadiusForBytes(byteCount int64, copies iter.Seq[Copy]) uint64 {
	for held := range copies {
		byteCount -= held.Size
		if byteCount < 0 {
			return max(held.Distance, 1) - 1
		}
	}
	return MaxRadius
}
