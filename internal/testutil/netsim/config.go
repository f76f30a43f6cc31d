package netsim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

const (
	// DefaultQueue is the buffer of a typical home router.
	DefaultQueue = 250 * time.Millisecond
	// maxDelay bounds each delay, and with them the time for which a packet is retained.
	maxDelay = 10 * time.Second
	// maxRateFactor keeps a changed rate within an int64.
	maxRateFactor = 1000
)

// Config describes the link of one host. The zero value has no delay, loss or
// rate limit. *Config implements pflag.Value.
type Config struct {
	// RTT, Jitter and LossPercent describe the path. They act on what the host
	// sends, so each end adds half of RTT and a random part of half of Jitter.
	RTT, Jitter time.Duration
	LossPercent float64
	// HasRegions adds the round trip between the regions of the two ends to RTT.
	HasRegions bool
	// RegionLayout is the index of the regions' shares and round trips.
	RegionLayout int

	// AccessRTT and AccessLossPercent describe the host's own access network, such
	// as a radio. They act in both directions, whatever the link of the other end.
	AccessRTT         time.Duration
	AccessLossPercent float64
	// Uplink and Downlink are in bytes per second, or 0 for no limit.
	Uplink, Downlink int64
	// Queue is the longest wait for the uplink or downlink, or 0 for DefaultQueue.
	Queue time.Duration
	// MTU is the size of the largest IP packet that passes, or 0 for no limit.
	MTU int

	// Burst, unless it is 0, concentrates all loss in outages of this mean length.
	Burst time.Duration
	// ReorderPercent of the packets of each direction are late by ReorderDelay.
	ReorderPercent float64
	RateChange     RateChange

	// HasEnvelopes makes real sockets carry each batch of packets in one datagram. It saves CPU time and leaves the
	// model unchanged, but every node needs it. See journal/link-wakeups.md.
	HasEnvelopes bool

	// IsField leaves the rates, the queue and the access network, where they are
	// 0, to DrawNodeLink and DrawClientLink.
	IsField bool
}

// RateChange multiplies the uplink and downlink by Factor from time At on. The
// zero value changes nothing.
type RateChange struct {
	At     time.Duration
	Factor float64
}

// ShapesIngress reports whether Host.Receive can delay or drop a packet that fits the MTU.
func (c Config) ShapesIngress() bool {
	return c.Downlink != 0 || c.AccessRTT != 0 || c.AccessLossPercent != 0 || c.ReorderPercent != 0
}

// GetPath returns the link of a host in a data center at the other end of c's path.
func (c Config) GetPath() Config {
	return Config{
		RTT: c.RTT, Jitter: c.Jitter, LossPercent: c.LossPercent, HasRegions: c.HasRegions, RegionLayout: c.RegionLayout,
		MTU: c.MTU, Burst: c.Burst, HasEnvelopes: c.HasEnvelopes,
	}
}

// ComputeDownloadTime returns the time for which byteCount bytes occupy the downlink.
func (c Config) ComputeDownloadTime(byteCount int64) time.Duration {
	if c.Downlink == 0 {
		return 0
	}
	return time.Duration(byteCount) * time.Second / time.Duration(c.Downlink)
}

// parameter binds a name in the text form to a field of a Config.
type parameter struct {
	name   string
	parse  func(text string) error
	format func() string
}

func bindParameter[T any](name string, field *T, parse func(string) (T, error), format func(T) string) parameter {
	return parameter{name, func(text string) (err error) {
		*field, err = parse(text)
		return err
	}, func() string { return format(*field) }}
}

func (c *Config) listParameters() []parameter {
	return []parameter{
		bindParameter("rtt", &c.RTT, parseDelay, time.Duration.String),
		bindParameter("jitter", &c.Jitter, parseDelay, time.Duration.String),
		bindParameter("loss", &c.LossPercent, parsePercent, formatPercent),
		bindParameter("regions", &c.HasRegions, strconv.ParseBool, strconv.FormatBool),
		bindParameter("layout", &c.RegionLayout, parseRegionLayout, strconv.Itoa),
		bindParameter("access-rtt", &c.AccessRTT, parseDelay, time.Duration.String),
		bindParameter("access-loss", &c.AccessLossPercent, parsePercent, formatPercent),
		bindParameter("uplink", &c.Uplink, units.ParseRate, units.FormatRate),
		bindParameter("downlink", &c.Downlink, units.ParseRate, units.FormatRate),
		bindParameter("queue", &c.Queue, parseDelay, time.Duration.String),
		bindParameter("mtu", &c.MTU, parseMTU, strconv.Itoa),
		bindParameter("burst", &c.Burst, parseDelay, time.Duration.String),
		bindParameter("reorder", &c.ReorderPercent, parsePercent, formatPercent),
		bindParameter("rate-change", &c.RateChange, parseRateChange, formatRateChange),
		bindParameter("envelopes", &c.HasEnvelopes, strconv.ParseBool, strconv.FormatBool),
	}
}

// Parse reads a link such as "rtt=80ms,jitter=10ms,loss=0.1%,uplink=20Mbit" or
// "weak,queue=1s": an optional name, and parameters that override it.
func Parse(text string) (Config, error) {
	if strings.TrimSpace(text) == "" {
		return Config{}, nil
	}
	fields := strings.Split(text, ",")
	config, isNamed := namedLinks[strings.ToLower(strings.TrimSpace(fields[0]))]
	if isNamed {
		fields = fields[1:]
	}
	seen := map[string]bool{}
	for _, field := range fields {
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

// MustParse is like Parse, but panics on an error. It is for constant text.
func MustParse(text string) Config {
	config, err := Parse(text)
	if err != nil {
		panic(err)
	}
	return config
}

func (c *Config) setParameter(name, value string) error {
	var names []string
	for _, parameter := range c.listParameters() {
		if parameter.name == name {
			return parameter.parse(value)
		}
		names = append(names, parameter.name)
	}
	return fmt.Errorf("expected one of %s, or as the first item one of %s",
		strings.Join(names, ", "), strings.Join(slices.Sorted(maps.Keys(namedLinks)), ", "))
}

func parseDuration(text string) (time.Duration, error) {
	return time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
}

func parseDelay(text string) (time.Duration, error) {
	delay, err := parseDuration(text)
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

func formatPercent(percent float64) string { return fmt.Sprintf("%g%%", percent) }

func parseMTU(text string) (int, error) {
	size, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0, errors.New("expected a byte count of up to 65535, such as 1280")
	}
	return int(size), nil
}

func parseRateChange(text string) (RateChange, error) {
	factorText, timeText, _ := strings.Cut(text, "@")
	factor, factorErr := strconv.ParseFloat(strings.TrimSpace(factorText), 64)
	at, timeErr := parseDuration(timeText)
	if factorErr == nil && timeErr == nil && at >= 0 && factor > 0 && factor <= maxRateFactor {
		return RateChange{at, factor}, nil
	}
	return RateChange{}, fmt.Errorf("expected a positive factor of up to %d and a time, such as 0.25@2s", maxRateFactor)
}

func formatRateChange(change RateChange) string {
	return fmt.Sprintf("%g@%s", change.Factor, change.At)
}

// String returns the form that Parse reads.
func (c Config) String() string {
	var base Config
	var fields []string
	if c == base {
		return "none"
	}
	if c.IsField {
		base, fields = Field, []string{"field"}
	}
	defaults := base.listParameters()
	for index, parameter := range c.listParameters() {
		if value := parameter.format(); value != defaults[index].format() {
			fields = append(fields, parameter.name+"="+value)
		}
	}
	return strings.Join(fields, ",")
}

// Set implements pflag.Value.
func (c *Config) Set(text string) (err error) {
	*c, err = Parse(text)
	return err
}

// Type implements pflag.Value.
func (*Config) Type() string { return "link" }
