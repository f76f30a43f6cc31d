// Package synthetic generates a deterministic ledger in Ethereum's encodings.
//
// The ledger starts with Config.BlockCount final blocks whose sizes are
// log-normal and grow with height. One live block then appears per
// Config.BlockInterval. Some live blocks first appear as an orphan, which a
// reorganization replaces with the final variant. Roots, blooms, parent hashes
// and signatures are valid, but transactions are not executable. Call data and
// log data are pseudorandom, so blocks do not compress.
//
// Bodies and receipts are generated on every read. A header also needs two trie
// roots and its parent's hash, which are computed once and stored as the block's
// link. The hash cache file holds the links of the initial blocks, with
// big-endian integers:
//
//	"NUVOLINK" | version u64 | seed u64 | block count u64 | block size u64, plus 2^63 with transfers,
//	  plus 2^24 x the live block size and 2^48 x their count with recent blocks
//	per block: hash [32] | transactions root [32] | receipts root [32]
//	CRC-32 (IEEE) of all preceding bytes, u32
//
// The file is immutable and independent of the machine. Among processes that
// share its path, one builds it under a file lock while the others wait.
//
// A Source is safe for concurrent use.
package synthetic

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxLookahead limits reads above the current head to about a day of blocks,
// because every block up to the requested one has to be linked.
const maxLookahead = 8192

// ErrOutOfRange reports a block number that the ledger does not have.
var ErrOutOfRange = errors.New("block number out of range")

// Parts is a set of the pieces of a block.
type Parts uint8

// The pieces that a read can select. The others are nil and cost nothing.
const (
	PartHeader Parts = 1 << iota
	PartBody
	PartReceipts
	AllParts = PartHeader | PartBody | PartReceipts
)

// Source is a synthetic ledger.
type Source struct {
	config Config
	chain  *chain

	mutex sync.Mutex
	// blockCount is the largest count so far. It keeps final blocks final when
	// the clock steps backward.
	blockCount uint64
}

var _ source.Source = (*Source)(nil)

// view selects a chain: its length, and the variant of each of its blocks.
type view struct {
	blockCount, firstOrphan uint64
}

// Open is OpenContext without cancellation.
func Open(config Config) (*Source, error) {
	return OpenContext(context.Background(), config)
}

// OpenContext opens a synthetic ledger. Unless config.HashCacheFile exists, it
// generates and hashes every initial block, on all cores.
func OpenContext(ctx context.Context, config Config) (*Source, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("synthetic ledger: %w", err)
	}
	config = config.applyDefaults()
	links, err := openChain(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("synthetic ledger: %w", err)
	}
	return &Source{config: config, chain: links}, nil
}

// Close implements source.Source.
func (s *Source) Close() error {
	if s.chain.cacheFile == nil {
		return nil
	}
	return s.chain.cacheFile.Close()
}

// GetExtent implements source.Source.
func (s *Source) GetExtent(context.Context) (source.Extent, error) {
	return s.config.getExtent(s.getBlockCount()), nil
}

// ReadHashes implements source.Source.
func (s *Source) ReadHashes(ctx context.Context, first uint64, count int) (ledger.Hash, []ledger.Hash, error) {
	return s.readHashes(ctx, s.getView(s.getBlockCount()), first, count)
}

// ReadBlockTime implements source.Source. It differs from the header's
// timestamp, which must not depend on Config.StartTime.
func (s *Source) ReadBlockTime(_ context.Context, number uint64, _ ledger.Hash) (time.Time, error) {
	return s.GetPublishTime(number), nil
}

// ReadBlock implements source.Source.
func (s *Source) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	return s.readBlock(ctx, s.getView(s.getBlockCount()), number, AllParts)
}

// GetPublishTime returns when a block of this number first exists. The initial
// blocks count as one Config.BlockInterval apart, or 12 s in a static ledger,
// and the last of them is published at Config.StartTime.
func (s *Source) GetPublishTime(number uint64) time.Time {
	return s.config.getPublishTime(number)
}

// GetExtentAt returns the extent at the given time.
func (s *Source) GetExtentAt(at time.Time) source.Extent {
	return s.config.getExtent(s.config.getBlockCountAt(at))
}

// ReadHashAt returns the hash of the block that is canonical at the given time.
func (s *Source) ReadHashAt(ctx context.Context, number uint64, at time.Time) (ledger.Hash, error) {
	return s.readHash(ctx, s.getViewAt(at), number)
}

// ReadBlockAt returns parts of the block that is canonical at the given time.
func (s *Source) ReadBlockAt(ctx context.Context, number uint64, at time.Time, parts Parts) (ledger.Block, error) {
	return s.readBlock(ctx, s.getViewAt(at), number, parts)
}

// ReadFinalHash returns the hash of the block that ReadFinalBlock returns.
func (s *Source) ReadFinalHash(ctx context.Context, number uint64) (ledger.Hash, error) {
	return s.readHash(ctx, view{s.getReadLimit(), noOrphan}, number)
}

// ReadFinalBlock returns parts of the block that is or will become final at this
// number, which can be up to 8,192 blocks above the current head.
func (s *Source) ReadFinalBlock(ctx context.Context, number uint64, parts Parts) (ledger.Block, error) {
	return s.readBlock(ctx, view{s.getReadLimit(), noOrphan}, number, parts)
}

func (s *Source) getBlockCount() uint64 {
	blockCount := s.config.getBlockCountAt(s.config.Now())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockCount = max(s.blockCount, blockCount)
	return s.blockCount
}

func (s *Source) getReadLimit() uint64 {
	if s.config.BlockInterval == 0 {
		return s.config.BlockCount
	}
	return s.getBlockCount() + maxLookahead
}

func (s *Source) getView(blockCount uint64) view {
	return view{blockCount, s.config.findFirstOrphan(blockCount)}
}

func (s *Source) getViewAt(at time.Time) view {
	result := s.getView(s.config.getBlockCountAt(at))
	result.blockCount = min(result.blockCount, s.getReadLimit())
	return result
}

func (v view) checkRange(first uint64, count int) error {
	if count < 0 || first > v.blockCount || uint64(count) > v.blockCount-first {
		return fmt.Errorf("%w: first is %d and count is %d, synthetic ledger has %d blocks", ErrOutOfRange, first, count, v.blockCount)
	}
	return nil
}

func (s *Source) readHash(ctx context.Context, v view, number uint64) (ledger.Hash, error) {
	_, hashes, err := s.readHashes(ctx, v, number, 1)
	if err != nil {
		return ledger.Hash{}, err
	}
	return hashes[0], nil
}

func (s *Source) readHashes(ctx context.Context, v view, first uint64, count int) (ledger.Hash, []ledger.Hash, error) {
	if err := v.checkRange(first, count); err != nil {
		return ledger.Hash{}, nil, err
	}
	parent, links, err := s.chain.readLinks(ctx, first, first+uint64(count), v.firstOrphan)
	if err != nil {
		return ledger.Hash{}, nil, err
	}
	hashes := make([]ledger.Hash, count)
	for index := range hashes {
		hashes[index] = links[index].hash
	}
	return parent, hashes, nil
}

func (s *Source) readBlock(ctx context.Context, v view, number uint64, parts Parts) (ledger.Block, error) {
	if err := v.checkRange(number, 1); err != nil {
		return ledger.Block{}, err
	}
	var block ledger.Block
	plan := s.chain.planBlock(blockID{number: number, isOrphan: number >= v.firstOrphan})
	if parts&PartHeader != 0 {
		parent, links, err := s.chain.readLinks(ctx, number, number+1, v.firstOrphan)
		if err != nil {
			return ledger.Block{}, err
		}
		block.Header = plan.appendHeader(nil, parent, links[0].roots, plan.computeBloom())
	}
	if parts&PartBody != 0 {
		block.Body = plan.appendBody(nil)
	}
	if parts&PartReceipts != 0 {
		block.Receipts = plan.appendReceipts(nil)
	}
	return block, nil
}
