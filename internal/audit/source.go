package audit

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file is how a deletion audit reads the ledger from which blocks are to be deleted.

const (
	// sourceConcurrency is the number of requests that an RPC source runs at once.
	sourceConcurrency = 16
	// 1 in meshReadDivisor blocks is read from the mesh, which shows that holders also serve what they prove.
	meshReadDivisor = 64
)

// ErrOtherChain means that the mesh and Request.Source disagree on a block's hash.
var ErrOtherChain = errors.New("the mesh holds another chain than the source")

// readLastBlock returns the last block of a deletion audit. It comes from the
// source, so that a mesh that is behind cannot pass by shortening an open range.
func (r Request) readLastBlock(ctx context.Context) (uint64, ledger.Hash, error) {
	last := r.Last
	if last == units.NoLastBlock {
		extent, err := r.Source.GetExtent(ctx)
		if err != nil {
			return 0, ledger.Hash{}, fmt.Errorf("read the source's final block: %w", err)
		}
		if r.First >= extent.FinalCount {
			return 0, ledger.Hash{}, fmt.Errorf("no block to audit from %d on: the source has %d final blocks", r.First, extent.FinalCount)
		}
		last = extent.FinalCount - 1
	}
	hash, err := r.readHash(ctx, last)
	return last, hash, err
}

func (r Request) readHash(ctx context.Context, number uint64) (ledger.Hash, error) {
	_, hashes, err := r.Source.ReadHashes(ctx, number, 1)
	if err != nil {
		return ledger.Hash{}, fmt.Errorf("read the source's hash of block %d: %w", number, err)
	}
	return hashes[0], nil
}

// compareWithSource checks the hashes of blocks, which are in ascending order. It skips a block
// whose tile is missing, which fails the audit anyway.
func (s *scan) compareWithSource(ctx context.Context, blocks []*subject) error {
	var runs [][]*subject
	for start, end := 0, 1; start < len(blocks); end++ {
		if end == len(blocks) || blocks[end].number != blocks[end-1].number+1 || end-start == era.EpochSize {
			runs = append(runs, blocks[start:end])
			start = end
		}
	}
	return runConcurrently(ctx, len(runs), sourceConcurrency, func(ctx context.Context, index int) error {
		run := runs[index]
		_, hashes, err := s.request.Source.ReadHashes(ctx, run[0].number, len(run))
		if err != nil {
			return fmt.Errorf("read the source's hashes from block %d on: %w", run[0].number, err)
		}
		for offset, block := range run {
			if err := s.compareHash(block, hashes[offset]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *scan) compareHash(block *subject, sourceHash ledger.Hash) error {
	if !block.isIdentified() || block.hash == sourceHash {
		return nil
	}
	return fmt.Errorf("%w: block %d is %v in network %v, but %v in the source",
		ErrOtherChain, block.number, block.hash, s.network.ID, sourceHash)
}

// newSourceReader returns a reader that uses the mesh only for a random share
// of the blocks, and for those that the source has pruned or cannot verify.
func (d *deletionScan) newSourceReader() blockReader {
	slots := semaphore.NewWeighted(sourceConcurrency)
	return func(ctx context.Context, block *subject) (record.Canonical, error) {
		if block.id.Position()%meshReadDivisor == findVerdict(d.verdicts, block.number).MeshRemainder {
			return d.fetchCanonical(ctx, block)
		}
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		read, err := d.request.Source.ReadBlock(ctx, block.number)
		slots.Release(1)
		switch {
		case errors.Is(err, source.ErrTransient) || ctx.Err() != nil:
			return nil, fmt.Errorf("read block %d from the source: %w", block.number, errors.Join(err, ctx.Err()))
		case err != nil:
			return d.fetchCanonical(ctx, block)
		}
		return record.GetCanonicalBlock(read), d.compareHash(block, ledger.HashHeader(read.Header))
	}
}
