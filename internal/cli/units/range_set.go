package units

import (
	"cmp"
	"slices"
)

// RangeSet collects block ranges in any order, in memory proportional to their merged number.
type RangeSet struct {
	ranges []BlockRange
	// mergedCount is the length of ranges after its last merge.
	mergedCount int
}

// AddRange adds blocks, which must have a last block.
func (s *RangeSet) AddRange(blocks BlockRange) {
	s.ranges = append(s.ranges, blocks)
	if len(s.ranges) > 2*s.mergedCount {
		s.ranges = mergeRanges(s.ranges)
		s.mergedCount = len(s.ranges)
	}
}

// ListRanges returns the merged ranges in ascending order.
func (s *RangeSet) ListRanges() []BlockRange { return mergeRanges(slices.Clone(s.ranges)) }

// FormatRanges returns the merged ranges as text. The result is not nil, so that JSON shows a list.
func (s *RangeSet) FormatRanges() []string {
	formatted := []string{}
	for _, blocks := range s.ListRanges() {
		formatted = append(formatted, blocks.String())
	}
	return formatted
}

// mergeRanges sorts ranges and joins those that overlap or are adjacent, in place.
func mergeRanges(ranges []BlockRange) []BlockRange {
	slices.SortFunc(ranges, func(a, b BlockRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.First <= merged[last].Last+1 {
			merged[last].Last = max(merged[last].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
