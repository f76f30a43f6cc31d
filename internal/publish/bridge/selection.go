package bridge

import (
	"crypto/sha256"
	"fmt"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// Selection restricts a bridge to some records of its range. The zero value selects all.
type Selection struct {
	// Part selects blocks and tiles by their IDs.
	Part units.Part
	// ranges is empty unless there are several. It selects their blocks, and the tiles of those.
	ranges units.RangeList
}

// SetRanges sets First and Last to the ends of ranges, and selects only the blocks of ranges between them.
func (c *Config) SetRanges(ranges units.RangeList) {
	c.First = ranges[0].First
	c.Last = ranges[len(ranges)-1].Last
	c.ranges = nil
	if len(ranges) > 1 {
		c.ranges = ranges
	}
}

func (s Selection) containsKey(key recordKey) bool {
	return len(s.ranges) == 0 || s.ranges.Overlaps(units.BlockRange{First: key.getFirstBlock(), Last: key.getLastBlock()})
}

// formatName returns text for a file name that differs between selections. It is empty for the zero value.
func (s Selection) formatName() (name string) {
	if len(s.ranges) > 0 {
		digest := sha256.Sum256([]byte(s.ranges.String()))
		name = fmt.Sprintf("-ranges-%x", digest[:8])
	}
	if s.Part.Count > 0 {
		name += fmt.Sprintf("-part-%d-%d-of-%d", s.Part.First, s.Part.Last, s.Part.Count)
	}
	return name
}

// skipClaim lets the cursor pass a record that is not selected.
func (t *tracker) skipClaim(claimed *claim) {
	t.markSaved(claimed)
	t.finishClaim(claimed)
}
