// Package sourceconfig selects a source from command-line flags, and passes the
// selection on to other processes as JSON or as arguments.
package sourceconfig

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
)

const (
	kindSynthetic = "synthetic"
	kindEra       = "era"
	kindRPC       = "rpc"
	// urlFilePrefix marks the location of an rpc: source as a file with the URL.
	urlFilePrefix = "@"
)

// Config describes a source. The fields from BlockCount to FastPhase are
// those of synthetic.Config and apply only to the synthetic ledger.
type Config struct {
	// Spec is "synthetic" (or empty), "era:DIRECTORY", "rpc:URL" or "rpc:@FILE".
	// A URL may hold credentials: call MakeShareable before storing or showing it.
	Spec          string        `json:"spec"`
	BlockCount    uint64        `json:"block_count"`
	Seed          uint64        `json:"seed"`
	BlockSize     int64         `json:"block_size"`
	LiveBlockSize int64         `json:"live_block_size"`
	BlockInterval time.Duration `json:"block_interval_ns"`
	FinalityDepth uint64        `json:"finality_depth"`
	StartTime     time.Time     `json:"start_time,omitzero"`
	HashCacheFile string        `json:"hash_cache_file,omitempty"`

	HasTransfers bool                `json:"transfers,omitempty"`
	RecentCount  uint64              `json:"recent_count,omitempty"`
	EmptyCount   uint64              `json:"empty_count,omitempty"`
	FastPhase    synthetic.FastPhase `json:"fast_phase,omitzero"`

	// BlockLimit, unless it is 0, ends an era: or rpc: source after that many blocks.
	BlockLimit uint64 `json:"block_limit,omitempty"`
	// Confirmations is that of ethrpc.Options.
	Confirmations *uint64 `json:"confirmations,omitempty"`
}

func (c Config) splitSpec() (kind, location string) {
	kind, location, _ = strings.Cut(cmp.Or(c.Spec, kindSynthetic), ":")
	return strings.ToLower(strings.TrimSpace(kind)), strings.TrimSpace(location)
}

// IsSynthetic reports whether c selects the synthetic ledger.
func (c Config) IsSynthetic() bool {
	kind, _ := c.splitSpec()
	return kind == kindSynthetic
}

// BuildSyntheticConfig returns the parameters of the synthetic ledger.
func (c Config) BuildSyntheticConfig() synthetic.Config {
	return synthetic.Config{
		Seed:          c.Seed,
		BlockCount:    c.BlockCount,
		BlockSize:     cmp.Or(c.BlockSize, synthetic.DefaultBlockSize),
		LiveBlockSize: cmp.Or(c.LiveBlockSize, synthetic.DefaultLiveBlockSize),
		BlockInterval: c.BlockInterval,
		FinalityDepth: cmp.Or(c.FinalityDepth, synthetic.DefaultFinalityDepth),
		StartTime:     c.StartTime,
		HashCacheFile: c.HashCacheFile,
		RecentCount:   c.RecentCount,
		EmptyCount:    c.EmptyCount,
		HasTransfers:  c.HasTransfers,
		FastPhase:     c.FastPhase,
	}
}

// Validate checks the values that need no I/O. Its errors quote Spec only up to
// the first colon, because the rest may hold credentials.
func (c Config) Validate() error {
	kind, location := c.splitSpec()
	switch {
	case kind != kindSynthetic && kind != kindEra && kind != kindRPC, (kind == kindSynthetic) != (location == ""):
		return fmt.Errorf("--source starts with %.16q, but must be synthetic, era:DIRECTORY, rpc:URL or rpc:@FILE", kind)
	case kind != kindRPC && c.Confirmations != nil:
		return errors.New("--confirmations applies only to an rpc: source")
	case kind == kindSynthetic:
		return c.BuildSyntheticConfig().Validate()
	}
	return nil
}

// FormatArguments returns the arguments from which AddFlags restores the source.
func (c Config) FormatArguments() []string {
	if c.IsSynthetic() {
		arguments := c.formatLedgerArguments()
		if c.EmptyCount != 0 || c.FastPhase != (synthetic.FastPhase{}) {
			arguments = append(arguments, c.formatPhaseArguments()...)
		}
		if c.RecentCount != 0 {
			arguments = append(arguments, "--recent-blocks", strconv.FormatUint(c.RecentCount, 10))
		}
		if c.HasTransfers {
			arguments = append(arguments, "--transfers")
		}
		if !c.StartTime.IsZero() {
			arguments = append(arguments, "--start-time", c.StartTime.Format(time.RFC3339Nano))
		}
		if c.HashCacheFile != "" {
			arguments = append(arguments, "--hash-cache", c.HashCacheFile)
		}
		return arguments
	}
	arguments := []string{"--source", c.Spec}
	if c.BlockLimit != 0 {
		arguments = append(arguments, "--blocks", strconv.FormatUint(c.BlockLimit, 10))
	}
	if c.Confirmations != nil {
		arguments = append(arguments, "--confirmations", strconv.FormatUint(*c.Confirmations, 10))
	}
	return arguments
}

// formatLedgerArguments returns flag names and values, alternating, for
// everything but the phases that determines a synthetic ledger's blocks and their schedule.
func (c Config) formatLedgerArguments() []string {
	config := c.BuildSyntheticConfig()
	return []string{
		"--source", kindSynthetic,
		"--seed", strconv.FormatUint(config.Seed, 10),
		"--blocks", strconv.FormatUint(config.BlockCount, 10),
		"--block-size", units.FormatSize(config.BlockSize),
		"--live-block-size", units.FormatSize(config.LiveBlockSize),
		"--block-interval", config.BlockInterval.String(),
		"--finality-depth", strconv.FormatUint(config.FinalityDepth, 10),
	}
}

// formatPhaseArguments is like formatLedgerArguments, for the empty and the fast blocks.
func (c Config) formatPhaseArguments() []string {
	return []string{
		"--empty-blocks", strconv.FormatUint(c.EmptyCount, 10),
		"--fast-offset", strconv.FormatUint(c.FastPhase.Offset, 10),
		"--fast-blocks", strconv.FormatUint(c.FastPhase.Count, 10),
		"--fast-interval", c.FastPhase.Interval.String(),
	}
}

// CheckSameLedger names the first flag by which c selects another ledger than
// original. Archives and endpoints are interchangeable here; the signers refuse
// one that contradicts a final block.
func (c Config) CheckSameLedger(original Config) error {
	if c.IsSynthetic() != original.IsSynthetic() {
		kind, _ := c.splitSpec()
		originalKind, _ := original.splitSpec()
		return fmt.Errorf("--source is %s, but was %s", kind, originalKind)
	}
	if c.IsSynthetic() && c.HasTransfers != original.HasTransfers {
		return fmt.Errorf("--transfers is %t, but was %t", c.HasTransfers, original.HasTransfers)
	}
	if c.IsSynthetic() && c.RecentCount != original.RecentCount {
		return fmt.Errorf("--recent-blocks is %d, but was %d", c.RecentCount, original.RecentCount)
	}
	actual := append(c.formatLedgerArguments(), c.formatPhaseArguments()...)
	expected := append(original.formatLedgerArguments(), original.formatPhaseArguments()...)
	if !c.IsSynthetic() || slices.Equal(actual, expected) {
		return nil
	}
	index := 1
	for actual[index] == expected[index] {
		index++
	}
	return fmt.Errorf("%s is %s, but was %s", actual[index-1], actual[index], expected[index])
}

// MakeShareable returns an equivalent Config that works from any working
// directory and has no secret. It moves the URL of an rpc: source to urlFile,
// an absolute path, with mode 0600.
func (c Config) MakeShareable(urlFile string) (Config, error) {
	kind, location := c.splitSpec()
	prefix := kind + ":"
	switch kind {
	case kindSynthetic:
		return c, nil
	case kindRPC:
		prefix += urlFilePrefix
		path, isFile := strings.CutPrefix(location, urlFilePrefix)
		if !isFile {
			c.Spec = prefix + urlFile
			return c, atomicfile.Write(urlFile, []byte(location+"\n"), 0o600)
		}
		location = path
	}
	path, err := filepath.Abs(expandHome(location))
	c.Spec = prefix + path
	return c, err
}
