package units

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// RangeList is a flag that holds ascending, disjoint block ranges.
type RangeList []BlockRange

// Set implements pflag.Value. It parses one range, or several with a last block each, separated by commas.
func (l *RangeList) Set(text string) error {
	var set RangeSet
	for item := range strings.SplitSeq(text, ",") {
		var blocks BlockRange
		if err := blocks.Set(item); err != nil {
			return err
		}
		if blocks.Last == NoLastBlock && item != text {
			return fmt.Errorf("block range %q has no last block, which each of several ranges needs", item)
		}
		set.AddRange(blocks)
	}
	*l = set.ListRanges()
	return nil
}

// String implements pflag.Value.
func (l RangeList) String() string {
	set := RangeSet{ranges: l}
	return strings.Join(set.FormatRanges(), ",")
}

// Type implements pflag.Value.
func (RangeList) Type() string { return "A-B" }

// Overlaps reports whether l has any of blocks.
func (l RangeList) Overlaps(blocks BlockRange) bool {
	index, _ := slices.BinarySearchFunc(l, blocks.First, func(r BlockRange, number uint64) int { return cmp.Compare(r.Last, number) })
	return index < len(l) && l[index].First <= blocks.Last
}
