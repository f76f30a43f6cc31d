// Package units parses and formats the sizes, rates and block ranges of the
// command line. Its flag types implement pflag.Value, and their String methods
// are lossless, so a value can be passed on to another process as text.
package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize returns the byte count of a size such as "100MB", "1.5 gb" or
// "1GiB". It refuses commas, which separate decimals in some locales and
// thousands in others.
func ParseSize(text string) (int64, error) {
	if strings.Contains(text, ",") {
		return 0, fmt.Errorf("size %q has an ambiguous comma: write it as in 1.5GB or 1500MB", text)
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || size > math.MaxInt64 {
		return 0, fmt.Errorf("size %q is invalid: expected a number and a unit, as in 100MB, 1.5GB or 1GiB, below 9EB", text)
	}
	return int64(size), nil
}

// FormatSize returns text that ParseSize maps back to exactly size.
func FormatSize(size int64) string {
	return formatDecimal(size) + "B"
}

// FormatRoundedSize returns size rounded for display, as in "1.2 GB".
func FormatRoundedSize(size int64) string {
	return humanize.Bytes(uint64(max(size, 0)))
}

// formatDecimal returns value with the largest SI prefix that divides it.
func formatDecimal(value int64) string {
	prefix := ""
	for _, next := range []string{"k", "M", "G", "T"} {
		if value == 0 || value%1000 != 0 {
			break
		}
		value, prefix = value/1000, next
	}
	return strconv.FormatInt(value, 10) + prefix
}

// ParseSizeRange parses "100MB-500MB". A single size is both bounds.
func ParseSizeRange(text string) (minimum, maximum int64, err error) {
	lower, upper := splitRange(text)
	if minimum, err = ParseSize(lower); err == nil {
		maximum, err = ParseSize(upper)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("size range %q: %w", text, err)
	}
	if isPlainNumber(lower) != isPlainNumber(upper) {
		return 0, 0, fmt.Errorf("size range %q has a unit on only one bound: write it as in 100MB-500MB", text)
	}
	if minimum > maximum {
		return 0, 0, fmt.Errorf("size range %q has its minimum above its maximum", text)
	}
	return minimum, maximum, nil
}

func isPlainNumber(text string) bool {
	_, err := strconv.ParseFloat(text, 64)
	return err == nil
}

// splitRange returns the trimmed bounds of "A-B", or text twice if it has no
// separator. Word processors replace the hyphen with an en dash.
func splitRange(text string) (lower, upper string) {
	lower, upper, found := strings.Cut(strings.ReplaceAll(text, "–", "-"), "-")
	if !found {
		upper = lower
	}
	return strings.TrimSpace(lower), strings.TrimSpace(upper)
}

// Size is a flag that holds a byte count.
type Size int64

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	size, err := ParseSize(text)
	*s = Size(size)
	return err
}

// String implements pflag.Value.
func (s Size) String() string { return FormatSize(int64(s)) }

// Type implements pflag.Value.
func (Size) Type() string { return "SIZE" }

// SizeRange is a flag that stores the bounds of a size range in two variables.
type SizeRange struct {
	Min, Max *int64
}

// Set implements pflag.Value.
func (r SizeRange) Set(text string) (err error) {
	*r.Min, *r.Max, err = ParseSizeRange(text)
	return err
}

// String implements pflag.Value.
func (r SizeRange) String() string { return FormatSize(*r.Min) + "-" + FormatSize(*r.Max) }

// Type implements pflag.Value.
func (SizeRange) Type() string { return "MIN-MAX" }
