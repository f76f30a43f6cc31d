package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkpointPollInterval limits how often an audit downloads the state while it
// waits for a checkpoint.
const checkpointPollInterval = 2 * time.Second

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
	_, hashes, err := r.Source.ReadHashes(ctx, last, 1)
	if err != nil {
		return 0, ledger.Hash{}, fmt.Errorf("read the source's hash of block %d: %w", last, err)
	}
	return last, hashes[0], nil
}

// roundDownToTile returns how many of blockCount blocks are in full tiles.
func roundDownToTile(blockCount uint64) uint64 {
	return blockCount - blockCount%commitment.TileSize
}

// fetchState returns the mesh's state. If it has fewer than finalCount final
// blocks, the signers first get the time by which they may lag their sources.
func (a *Auditor) fetchState(ctx context.Context, nodes []crawl.Node, finalCount uint64) (*commitment.State, error) {
	for deadline := time.Now().Add(commitment.MaxSignerLag); ; {
		state, err := a.fetchWitnessedState(ctx, nodes)
		if err != nil || state.Version().Size >= finalCount || time.Now().After(deadline) {
			return state, err
		}
		if !timing.Sleep(ctx, checkpointPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// compareWithSource checks the hashes of consecutive blocks. It skips a block
// whose tile is missing, which fails the audit anyway.
func (s *scan) compareWithSource(ctx context.Context, blocks []*subject) error {
	_, hashes, err := s.request.Source.ReadHashes(ctx, blocks[0].number, len(blocks))
	if err != nil {
		return fmt.Errorf("read the source's hashes from block %d on: %w", blocks[0].number, err)
	}
	for index, block := range blocks {
		if block.hash != (ledger.Hash{}) && block.hash != hashes[index] {
			return fmt.Errorf("%w: block %d is %v in network %v, but %v in the source", ErrOtherChain, block.number, block.hash, s.network.ID, hashes[index])
		}
	}
	return nil
}
