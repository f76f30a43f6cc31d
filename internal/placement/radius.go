package placement

import (
	"iter"
	"math"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// MaxRadius covers the whole ID space.
const MaxRadius = math.MaxUint64

// The fill levels of a store, in percent of its record capacity. The gaps
// between them are the hysteresis that keeps a radius from oscillating.
const (
	// Below growPercent the radius returns to the maximum.
	growPercent = 70
	// Repair fills a store up to reservePercent, and a hand-off empties it down
	// to that level. The rest is the reserve for urgent offers.
	reservePercent = 88
	// Above shrinkPercent a hand-off starts.
	shrinkPercent = 94
	// Above fullPercent the node asks for no more offers.
	fullPercent = 99
)

// Fill is the bytes that a store's records use and may use.
type Fill struct {
	Used, Capacity int64
}

func (f Fill) getLevel(percent int64) int64 {
	return f.Capacity * percent / 100
}

// HasRoom reports whether the store accepts an offer of size more bytes.
func (f Fill) HasRoom(size int64, isUrgent bool) bool {
	if isUrgent {
		return f.Used+size <= f.Capacity
	}
	return f.Used+size <= f.getLevel(reservePercent)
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

// NeedsShrink reports whether the node should hand content off.
func (f Fill) NeedsShrink() bool {
	return f.Used > f.getLevel(shrinkPercent)
}

// CanGrow reports whether the node has so much room that its radius should grow.
func (f Fill) CanGrow() bool {
	return f.Used < f.getLevel(growPercent)
}

// ComputeShrunkRadius returns the largest radius whose records leave the
// reserve free. records yields each distance and size, nearest first.
func (f Fill) ComputeShrunkRadius(records iter.Seq2[uint64, int64]) uint64 {
	remaining := f.getLevel(reservePercent)
	for distance, size := range records {
		remaining -= size
		if remaining < 0 {
			return max(distance, 1) - 1
		}
	}
	return MaxRadius
}
