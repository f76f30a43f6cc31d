package units

import (
	"fmt"
	"regexp"
	"strings"
)

const (
	bitsPerByte = 8
	// maxRate, in bytes per second, exceeds any link and keeps the rate in
	// bits per second within an int64.
	maxRate = 1e15
)

// A lowercase "b" alone, as in "20mb", matches neither pattern: people use it
// for both bits and bytes.
var (
	bitRatePattern  = regexp.MustCompile(`^(.+?)(?:(?i:bits?(?:/s)?)|bps)$`)
	byteRatePattern = regexp.MustCompile(`^(.+?)B(?:/s|ps)?$`)
)

// ParseRate returns the bytes per second of a rate such as "20Mbit", "20 Mbps"
// or "2.5MB/s". It returns 0, which means no limit, for "0" and "none".
func ParseRate(text string) (int64, error) {
	trimmed := strings.TrimSpace(text)
	if trimmed == "0" || strings.EqualFold(trimmed, "none") {
		return 0, nil
	}
	match, divisor := bitRatePattern.FindStringSubmatch(trimmed), int64(bitsPerByte)
	if match == nil {
		match, divisor = byteRatePattern.FindStringSubmatch(trimmed), 1
	}
	if match == nil {
		return 0, fmt.Errorf("rate %q does not say whether it counts bits or bytes: write it as in 20Mbit or 2.5MB/s, or none", text)
	}
	amount, err := ParseSize(match[1] + "B")
	if err != nil || amount < divisor || amount/divisor > maxRate {
		return 0, fmt.Errorf("rate %q is invalid: expected 8bit to 1PB/s without commas, as in 20Mbit or 2.5MB/s, or none", text)
	}
	return amount / divisor, nil
}

// FormatRate returns text that ParseRate maps back to exactly bytesPerSecond.
func FormatRate(bytesPerSecond int64) string {
	if bytesPerSecond == 0 {
		return "none"
	}
	return formatDecimal(bytesPerSecond*bitsPerByte) + "bit"
}

// Rate is a flag that holds bytes per second. 0 means no limit.
type Rate int64

// Set implements pflag.Value.
func (r *Rate) Set(text string) error {
	rate, err := ParseRate(text)
	*r = Rate(rate)
	return err
}

// String implements pflag.Value.
func (r Rate) String() string { return FormatRate(int64(r)) }

// Type implements pflag.Value.
func (Rate) Type() string { return "RATE" }
