package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// NoLastBlock is the upper bound of a range that has none.
const NoLastBlock uint64 = math.MaxUint64

// ParseBlockRange parses the inclusive range "A-B", the single block "A", or
// "A-", whose last block is NoLastBlock. Numbers are decimal, or hexadecimal
// with the prefix 0x.
func ParseBlockRange(text string) (first, last uint64, err error) {
	lower, upper := splitRange(text)
	last = NoLastBlock
	if first, err = parseBlockNumber(lower); err == nil && upper != "" {
		last, err = parseBlockNumber(upper)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("block range %q is invalid: expected FIRST-LAST without digit separators, as in 0-8191", text)
	}
	if first > last {
		return 0, 0, fmt.Errorf("block range %q has its first block %d above its last block %d", text, first, last)
	}
	return first, last, nil
}

// parseBlockNumber never reads a leading zero as octal.
func parseBlockNumber(text string) (uint64, error) {
	if digits, isHexadecimal := strings.CutPrefix(strings.ToLower(text), "0x"); isHexadecimal {
		return strconv.ParseUint(digits, 16, 64)
	}
	return strconv.ParseUint(text, 10, 64)
}

// BlockRange is a flag that holds an inclusive range of block numbers.
type BlockRange struct {
	First, Last uint64
}

// Set implements pflag.Value.
func (r *BlockRange) Set(text string) (err error) {
	r.First, r.Last, err = ParseBlockRange(text)
	return err
}

// String implements pflag.Value.
func (r BlockRange) String() string {
	if r.Last == NoLastBlock {
		return fmt.Sprintf("%d-", r.First)
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// Type implements pflag.Value.
func (BlockRange) Type() string { return "A-B" }
