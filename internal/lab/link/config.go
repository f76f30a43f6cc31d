package link

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/units"
)

// maxDelay bounds rtt and jitter, and with them the time for which a Link
// retains a datagram.
const maxDelay = 10 * time.Second

// Config describes a link. The zero value is a link with no delay, loss or
// rate limit. *Config implements pflag.Value.
type Config struct {
	// RTT is the round-trip time. Each end adds half of it.
	RTT time.Duration
	// Jitter is the largest random addition to a round trip.
	Jitter time.Duration
	// LossPercent is the percentage of datagrams that each direction loses.
	LossPercent float64
	// Uplink is the sending rate in bytes per second, or 0 for no limit.
	Uplink int64
}

// Reference is the link on which the project's latency figures are measured.
var Reference = Config{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, LossPercent: 0.05, Uplink: 20e6 / 8}

// Parse reads a link such as "rtt=80ms,jitter=10ms,loss=0.1%,uplink=20Mbit".
// Every parameter is optional. "reference" is Reference and "none" is the zero
// Config.
func Parse(text string) (Config, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "", "none":
		return Config{}, nil
	case "reference":
		return Reference, nil
	}
	var config Config
	seen := map[string]bool{}
	for field := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(field, "=")
		name = strings.ToLower(strings.TrimSpace(name))
		if seen[name] {
			return Config{}, fmt.Errorf("link parameter %q appears twice", name)
		}
		seen[name] = true
		if err := config.setParameter(name, strings.TrimSpace(value)); err != nil {
			return Config{}, fmt.Errorf("link parameter %q: %w", strings.TrimSpace(field), err)
		}
	}
	return config, nil
}

func (c *Config) setParameter(name, value string) (err error) {
	switch name {
	case "rtt":
		c.RTT, err = parseDelay(value)
	case "jitter":
		c.Jitter, err = parseDelay(value)
	case "loss":
		c.LossPercent, err = parsePercent(value)
	case "uplink":
		c.Uplink, err = units.ParseRate(value)
	default:
		err = errors.New("expected rtt, jitter, loss or uplink")
	}
	return err
}

func parseDelay(text string) (time.Duration, error) {
	delay, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
	if err != nil || delay < 0 || delay > maxDelay {
		return 0, fmt.Errorf("expected a duration from 0 to %s, such as 80ms", maxDelay)
	}
	return delay, nil
}

func parsePercent(text string) (float64, error) {
	number, hasSuffix := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err == nil && percent >= 0 && percent <= 100 && (hasSuffix || percent == 0) {
		return percent, nil
	}
	return 0, errors.New("expected a percentage from 0% to 100%, such as 0.1%")
}

// String returns the form that Parse reads.
func (c Config) String() string {
	if c == (Config{}) {
		return "none"
	}
	text := fmt.Sprintf("rtt=%s,jitter=%s,loss=%g%%", c.RTT, c.Jitter, c.LossPercent)
	if c.Uplink > 0 {
		text += ",uplink=" + units.FormatRate(c.Uplink)
	}
	return text
}

// Set implements pflag.Value.
func (c *Config) Set(text string) (err error) {
	*c, err = Parse(text)
	return err
}

// Type implements pflag.Value.
func (*Config) Type() string { return "link" }
