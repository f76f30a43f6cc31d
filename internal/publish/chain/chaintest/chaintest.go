// Package chaintest provides an in-memory source of block hashes that tests can
// extend, reorganize and break.
package chaintest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Chain is what a Source reports.
type Chain struct {
	// Hashes are the canonical block hashes.
	Hashes []ledger.Hash
	// FinalCount is the number of final blocks.
	FinalCount uint64
	// FinalHash and IsSyncing are those of source.Extent.
	FinalHash ledger.Hash
	IsSyncing bool
	// BlockTimes are production times by hash. Other blocks are dated in the future.
	BlockTimes map[ledger.Hash]time.Time
	// BrokenLinkNumber, unless 0, is a block with a wrong parent hash.
	BrokenLinkNumber uint64
	// MissingCount is the number of reported blocks that follow Hashes.
	MissingCount uint64
	// RefusesGaps makes a read of missing blocks fail, as in an RPC source.
	RefusesGaps bool
	// Err is the error that GetExtent returns.
	Err error
}

// Source is a source.Source without block contents. It is safe for concurrent use.
type Source struct{ chain atomic.Pointer[Chain] }

// NewSource returns a source that reports chain.
func NewSource(chain Chain) *Source {
	s := new(Source)
	s.SetChain(chain)
	return s
}

// SetChain replaces what the source reports.
func (s *Source) SetChain(chain Chain) { s.chain.Store(&chain) }

// GetExtent implements source.Source.
func (s *Source) GetExtent(context.Context) (source.Extent, error) {
	chain := s.chain.Load()
	return source.Extent{BlockCount: uint64(len(chain.Hashes)) + chain.MissingCount, FinalCount: chain.FinalCount, FinalHash: chain.FinalHash, IsSyncing: chain.IsSyncing}, chain.Err
}

// ReadHashes implements source.Source.
func (s *Source) ReadHashes(_ context.Context, first uint64, count int) (parent ledger.Hash, hashes []ledger.Hash, err error) {
	chain := s.chain.Load()
	end := min(first+uint64(count), uint64(len(chain.Hashes)))
	if first >= end || chain.RefusesGaps && end < first+uint64(count) || first < chain.BrokenLinkNumber && chain.BrokenLinkNumber < end {
		return parent, nil, fmt.Errorf("no linked range of %d blocks starts at %d", count, first)
	}
	if first > 0 && first != chain.BrokenLinkNumber {
		parent = chain.Hashes[first-1]
	}
	return parent, slices.Clone(chain.Hashes[first:end]), nil
}

// ReadBlockTime implements source.Source.
func (s *Source) ReadBlockTime(ctx context.Context, number uint64, _ ledger.Hash) (time.Time, error) {
	_, hashes, err := s.ReadHashes(ctx, number, 1)
	if err != nil {
		return time.Time{}, err
	}
	return cmp.Or(s.chain.Load().BlockTimes[hashes[0]], time.Now().AddDate(1, 0, 0)), nil
}

// ReadBlock returns errors.ErrUnsupported.
func (s *Source) ReadBlock(context.Context, uint64) (ledger.Block, error) {
	return ledger.Block{}, errors.ErrUnsupported
}

// Close implements source.Source.
func (s *Source) Close() error { return nil }
