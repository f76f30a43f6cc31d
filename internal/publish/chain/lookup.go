package chain

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// repairTimeout bounds reading one corrupt tile again from a remote source.
const repairTimeout = 30 * time.Second

// readHash returns the hash of any block, final or not.
func (f *Follower) readHash(snapshot *Snapshot, number uint64) (commitment.Hash, error) {
	if hash, found := snapshot.getRecentHash(number); found {
		return hash, nil
	}
	tile, err := f.readTile(snapshot, number/commitment.TileSize)
	if err != nil {
		return commitment.Hash{}, fmt.Errorf("block %d: %w", number, err)
	}
	return tile[number%commitment.TileSize], nil
}

func (f *Follower) readHashRange(snapshot *Snapshot, first, end uint64) ([]commitment.Hash, error) {
	hashes := make([]commitment.Hash, end-first)
	for offset := range hashes {
		var err error
		if hashes[offset], err = f.readHash(snapshot, first+uint64(offset)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// GetTile returns the hashes of any full tile of final blocks.
func (f *Follower) GetTile(index uint64) ([]commitment.Hash, error) {
	tile, err := f.readTile(f.GetSnapshot(), index)
	return slices.Clone(tile), err
}

// readTile returns a shared slice that was verified against the tile's root.
func (f *Follower) readTile(snapshot *Snapshot, index uint64) ([]commitment.Hash, error) {
	root, found := snapshot.final.GetTileRoot(index)
	if !found {
		return nil, fmt.Errorf("tile %d: %w", index, ErrUnknownBlock)
	}
	if tile, found := f.tiles.Get(index); found {
		return tile, nil
	}
	tile, err := f.store.hashes.readHashes(index*commitment.TileSize, (index+1)*commitment.TileSize)
	if err != nil || commitment.ComputeTileRoot(tile) != root {
		f.logger.Warn("repairing a corrupt tile from the source", "tile_index", index, "read_error", err)
		if tile, err = f.repairTile(index, root); err != nil {
			return nil, fmt.Errorf("repair tile %d: %w", index, err)
		}
	}
	f.tiles.Add(index, tile)
	return tile, nil
}

func (f *Follower) repairTile(index uint64, root commitment.Hash) ([]commitment.Hash, error) {
	ctx, cancel := context.WithTimeout(context.Background(), repairTimeout)
	defer cancel()
	_, tile, err := f.source.ReadHashes(ctx, index*commitment.TileSize, commitment.TileSize)
	if err != nil {
		return nil, wrapSourceError(err)
	}
	if commitment.ComputeTileRoot(tile) != root {
		return nil, fmt.Errorf("%w: source contradicts the recorded tile root %s", ErrInvalidChain, root)
	}
	return tile, wrapWriteError(f.store.hashes.writeHashes(index*commitment.TileSize, tile))
}

// ComputeRoot returns the root of the first size final blocks.
func (f *Follower) ComputeRoot(size uint64) (commitment.Hash, error) {
	snapshot := f.GetSnapshot()
	if size > snapshot.final.Size() {
		return commitment.Hash{}, fmt.Errorf("size %d exceeds %d final blocks: %w", size, snapshot.final.Size(), ErrUnknownBlock)
	}
	partialTile, err := f.readHashRange(snapshot, size-size%commitment.TileSize, size)
	if err != nil {
		return commitment.Hash{}, err
	}
	root, _ := snapshot.final.ComputePrefixRoot(size/commitment.TileSize, partialTile)
	return root, nil
}
