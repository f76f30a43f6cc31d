package sourceconfig

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/archive"
	"github.com/nuvola-mesh/nuvola/internal/history/source/ethrpc"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Open opens the source. The synthetic ledger is returned as a *synthetic.Source.
func (c Config) Open(ctx context.Context) (source.Source, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	var opened source.Source
	var err error
	switch kind, location := c.splitSpec(); kind {
	case kindEra:
		opened, err = archive.Open(expandHome(location))
	case kindRPC:
		opened, err = c.openRPC(ctx, location)
	default:
		opened, err = synthetic.OpenContext(ctx, c.BuildSyntheticConfig())
	}
	if err != nil {
		return nil, fmt.Errorf("open source: %w", err)
	}
	if c.BlockLimit != 0 && !c.IsSynthetic() {
		return &limitedSource{Source: opened, blockLimit: c.BlockLimit}, nil
	}
	return opened, nil
}

func (c Config) openRPC(ctx context.Context, url string) (source.Source, error) {
	if path, isFile := strings.CutPrefix(url, urlFilePrefix); isFile {
		var err error
		if url, err = readURLFile(path); err != nil {
			return nil, err
		}
	}
	return ethrpc.Open(ctx, strings.TrimSpace(url), ethrpc.Options{Confirmations: c.Confirmations})
}

func readURLFile(path string) (string, error) {
	data, err := os.ReadFile(expandHome(path))
	if err != nil {
		return "", err
	}
	url, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	if err != nil {
		return "", fmt.Errorf("decode %s: %w", path, err)
	}
	return url, nil
}

// expandHome replaces a leading "~/", which shells leave alone after "era:".
func expandHome(path string) string {
	rest, hasPrefix := strings.CutPrefix(path, "~/")
	if home, err := os.UserHomeDir(); hasPrefix && err == nil {
		return filepath.Join(home, rest)
	}
	return path
}

// limitedSource reports at most blockLimit blocks.
type limitedSource struct {
	source.Source
	blockLimit uint64
	lastHash   atomic.Pointer[ledger.Hash]
}

func (s *limitedSource) GetExtent(ctx context.Context) (source.Extent, error) {
	extent, err := s.Source.GetExtent(ctx)
	extent.IsSyncing = extent.IsSyncing && extent.FinalCount < s.blockLimit
	if err == nil && extent.FinalCount > s.blockLimit {
		extent.FinalHash, err = s.readLastHash(ctx, extent)
		extent.FinalCount = s.blockLimit
	}
	extent.BlockCount = min(extent.BlockCount, s.blockLimit)
	return extent, err
}

// readLastHash returns the FinalHash of blockLimit blocks, which are final in extent.
func (s *limitedSource) readLastHash(ctx context.Context, extent source.Extent) (ledger.Hash, error) {
	if extent.FinalHash == (ledger.Hash{}) {
		return ledger.Hash{}, nil
	}
	if known := s.lastHash.Load(); known != nil {
		return *known, nil
	}
	hash, err := source.ReadFinalHash(ctx, s.Source, extent, s.blockLimit-1)
	if err == nil {
		s.lastHash.Store(&hash)
	}
	return hash, err
}
