package audit

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// tileConcurrency hides the round trips of a sample, which needs a tile of 8 kB for each block.
	tileConcurrency = 512
	// sizeSampleCount blocks of a window show how many fit in a challenge. A
	// block that is late by sizeSampleTimeout is omitted, and defaultBlockSize applies if all are.
	sizeSampleCount   = 8
	sizeSampleTimeout = 2 * time.Second
	defaultBlockSize  = 256 << 10
)

// window is blocks that are counted together, and their full tiles. Both are in ascending order.
type window struct {
	blocks, tiles []*subject
	blockSize     int
}

// runConcurrently calls action for the indexes below count, until one fails or ctx ends.
func runConcurrently(ctx context.Context, count, limit int, action func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return action(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// prepareWindow resolves the hashes of the blocks with the ascending numbers.
func (s *scan) prepareWindow(ctx context.Context, numbers []uint64) (*window, error) {
	var tileIndexes []uint64
	for _, number := range numbers {
		if index := number / commitment.TileSize; index < s.state.Version().Size/commitment.TileSize {
			tileIndexes = append(tileIndexes, index)
		}
	}
	tileIndexes = slices.Compact(tileIndexes)
	prepared := new(window)
	var sampling errgroup.Group
	sampling.Go(func() error {
		prepared.blockSize = s.estimateBlockSize(ctx, numbers)
		return nil
	})
	tiles, err := s.fetchTiles(ctx, tileIndexes)
	if err := cmp.Or(err, sampling.Wait()); err != nil {
		return nil, err
	}
	for offset, index := range tileIndexes {
		prepared.tiles = append(prepared.tiles, newTileSubject(index, tiles[offset]))
	}
	for _, number := range numbers {
		hash, _ := s.state.GetHash(number)
		if offset, isFull := slices.BinarySearch(tileIndexes, number/commitment.TileSize); isFull && tiles[offset] != nil {
			hash = tiles[offset][number%commitment.TileSize]
		}
		prepared.blocks = append(prepared.blocks, newBlockSubject(number, hash))
	}
	if s.request.ForDeletion {
		err = s.compareWithSource(ctx, prepared.blocks)
	}
	return prepared, err
}

// fetchTiles returns the hashes of each full tile, or nil for one that is not retrievable.
func (s *scan) fetchTiles(ctx context.Context, indexes []uint64) ([][]ledger.Hash, error) {
	tiles := make([][]ledger.Hash, len(indexes))
	return tiles, runConcurrently(ctx, len(indexes), tileConcurrency, func(ctx context.Context, offset int) error {
		if hashes, isRecent := s.state.GetTile(indexes[offset]); isRecent {
			tiles[offset] = hashes
			return nil
		}
		piece, err := s.fetchPiece(ctx, content.KindTile, content.ByNumber(indexes[offset]))
		if piece != nil {
			tiles[offset] = piece.TileHashes
		}
		return err
	})
}

func (s *scan) estimateBlockSize(ctx context.Context, numbers []uint64) int {
	ctx, cancel := context.WithTimeout(ctx, sizeSampleTimeout)
	defer cancel()
	var byteCount, blockCount atomic.Int64
	sampleCount := min(sizeSampleCount, len(numbers))
	// A block that fails here is read again, and then reports its error.
	_ = runConcurrently(ctx, sampleCount, sampleCount, func(ctx context.Context, index int) error {
		if block, err := s.readSampleBlock(ctx, numbers[index*len(numbers)/sampleCount]); err == nil {
			byteCount.Add(int64(len(block.Header) + len(block.Body) + len(block.Receipts)))
			blockCount.Add(1)
		}
		return nil
	})
	if blockCount.Load() == 0 {
		return defaultBlockSize
	}
	return int(byteCount.Load() / blockCount.Load())
}

func (s *scan) readSampleBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	if s.request.ForDeletion {
		return s.request.Source.ReadBlock(ctx, number)
	}
	piece, err := s.mesh.Fetch(ctx, content.KindBlock, content.ByNumber(number))
	if err != nil {
		return ledger.Block{}, err
	}
	return piece.Block, nil
}

// getBlockOutcome gives a block without a hash the outcome "missing" or "unchecked", whichever its tile has.
func (w *window) getBlockOutcome(block *subject, requiredCopies int) outcome {
	if block.isIdentified() {
		return block.getOutcome(requiredCopies)
	}
	compareIndex := func(tile *subject, index uint64) int { return cmp.Compare(tile.number, index) }
	offset, hasTile := slices.BinarySearchFunc(w.tiles, block.number/commitment.TileSize, compareIndex)
	if !hasTile {
		return 0
	}
	return w.tiles[offset].getOutcome(requiredCopies) & outcomeChecked
}
