package units

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

// Part is a flag that selects the parts First to Last, from 0, of Count equal parts of the ID space.
// The zero value selects all of it.
type Part struct {
	First, Last, Count uint64
}

// Set implements pflag.Value. It parses "I/N" and "I-J/N".
func (p *Part) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	first, last, indexErr := ParseBlockRange(indexText)
	count, countErr := strconv.ParseUint(strings.TrimSpace(countText), 10, 64)
	if indexErr != nil || countErr != nil || last >= count {
		return fmt.Errorf("part %q is invalid: expected I/N or I-J/N with indexes from 0 to N-1, as in 0/4", text)
	}
	*p = Part{First: first, Last: last, Count: count}
	return nil
}

// String implements pflag.Value. It is empty for the zero value.
func (p Part) String() string {
	if p.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d-%d/%d", p.First, p.Last, p.Count)
}

// Type implements pflag.Value.
func (Part) Type() string { return "I/N" }

// Contains reports whether p has the position of an ID.
func (p Part) Contains(position uint64) bool {
	index, _ := bits.Mul64(position, p.Count)
	return p.First <= index && index <= p.Last
}
