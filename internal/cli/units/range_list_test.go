package units

import (
	"strings"
	"testing"
)

func FuzzRangeList(f *testing.F) {
	for _, text := range []string{"7", "5-", "9-12,3,4-7", "7-9,8-", "1,,2", "0x7-0x8, 2-7"} {
		f.Add(text, uint64(7))
		f.Add(text, uint64(8))
	}
	f.Fuzz(func(t *testing.T, text string, number uint64) {
		var list RangeList
		if list.Set(text) != nil {
			return
		}
		isExpected := false
		for item := range strings.SplitSeq(text, ",") {
			first, last, _ := ParseBlockRange(item)
			isExpected = isExpected || first <= number && number <= last
		}
		if list.Overlaps(BlockRange{number, number}) != isExpected {
			t.Errorf("%q gives %v, which should have block %d: %t", text, list, number, isExpected)
		}
	})
}
