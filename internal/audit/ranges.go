package audit

import (
	"cmp"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// rangeSet collects block ranges in any order, in memory proportional to their merged number.
type rangeSet struct {
	ranges []units.BlockRange
	// mergedCount is the length of ranges after its last merge.
	mergedCount int
}

func (s *rangeSet) addRange(blocks units.BlockRange) {
	s.ranges = append(s.ranges, blocks)
	if len(s.ranges) > 2*s.mergedCount {
		s.ranges = mergeRanges(s.ranges)
		s.mergedCount = len(s.ranges)
	}
}

// listRanges returns the merged ranges as text. The result is not nil, so that JSON shows a list.
func (s *rangeSet) listRanges() []string {
	formatted := []string{}
	for _, blocks := range mergeRanges(s.ranges) {
		formatted = append(formatted, blocks.String())
	}
	return formatted
}

// mergeRanges sorts ranges and joins those that overlap or are adjacent, in place.
func mergeRanges(ranges []units.BlockRange) []units.BlockRange {
	slices.SortFunc(ranges, func(a, b units.BlockRange) int { return cmp.Compare(a.First, b.First) })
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
