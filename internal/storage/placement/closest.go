// Package placement decides which nodes own a record, what repair a record
// needs and when a radius changes. It does no I/O, so nodes, bridges, audits
// and the simulator share it.
package placement

import (
	"iter"
	"math/bits"
	"sort"
)

// WalkClosest yields the indexes 0 to count-1 in order of XOR distance between
// getPosition(index) and target. Positions must be in ascending order. The cost
// is proportional to the number of indexes consumed, plus a logarithmic search.
func WalkClosest(count int, getPosition func(index int) uint64, target uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		if count > 0 {
			walkRange(0, count, getPosition, target, yield)
		}
	}
}

func walkRange(start, end int, getPosition func(int) uint64, target uint64, yield func(int) bool) bool {
	difference := getPosition(start) ^ getPosition(end-1)
	if difference == 0 {
		for index := start; index < end; index++ {
			if !yield(index) {
				return false
			}
		}
		return true
	}
	splitBit := uint64(1) << (bits.Len64(difference) - 1)
	middle := start + sort.Search(end-start, func(offset int) bool { return getPosition(start+offset)&splitBit != 0 })
	if target&splitBit == 0 {
		return walkRange(start, middle, getPosition, target, yield) && walkRange(middle, end, getPosition, target, yield)
	}
	return walkRange(middle, end, getPosition, target, yield) && walkRange(start, middle, getPosition, target, yield)
}

// CountCommonBits returns the length of the prefix that two positions share.
func CountCommonBits(a, b uint64) int {
	return bits.LeadingZeros64(a ^ b)
}
