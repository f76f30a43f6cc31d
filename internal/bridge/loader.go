package bridge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxReadFailures failed reads from a source that is otherwise available mean
	// that the block is corrupt or pruned.
	maxReadFailures = 3
	readRetryDelay  = time.Second
)

// errSuperseded means that a claim is revoked, or that a reorganization may have replaced its block.
var errSuperseded = errors.New("the source no longer has the pending block")

// fullTile is shared by the descriptors of a tile and its blocks.
type fullTile struct {
	hashes []ledger.Hash
	prover *commitment.TileProver
}

// descriptor is what is known about a claimed record before it is read.
type descriptor struct {
	*claim
	position  uint64
	blockHash ledger.Hash
	// tile is nil if the block's tile is not full.
	tile *fullTile
}

func (b *bridge) describeClaims(claims []*claim) ([]descriptor, error) {
	descriptors, tiles := make([]descriptor, len(claims)), map[uint64]*fullTile{}
	for index, claimed := range claims {
		described := descriptor{claim: claimed, blockHash: claimed.hash}
		var err error
		switch {
		case claimed.isTile:
			described.tile, err = b.loadTile(tiles, claimed.number)
		case claimed.hash == (ledger.Hash{}):
			if described.tile, err = b.loadTile(tiles, claimed.number/commitment.TileSize); err == nil {
				described.blockHash = described.tile.hashes[claimed.number%commitment.TileSize]
			}
		}
		if err != nil {
			return nil, fmt.Errorf("read the source's block hashes: %w", err)
		}
		described.position = content.BlockID(described.blockHash).Position()
		if claimed.isTile {
			described.position = content.TileID(claimed.number).Position()
		}
		descriptors[index] = described
	}
	return descriptors, nil
}

func (b *bridge) loadTile(cache map[uint64]*fullTile, index uint64) (*fullTile, error) {
	if tile := cache[index]; tile != nil {
		return tile, nil
	}
	hashes, isRecent := b.tracker.getState().GetTile(index)
	if !isRecent {
		var err error
		if hashes, err = b.follower.GetTile(index); err != nil {
			return nil, err
		}
	}
	prover, err := commitment.NewTileProver(hashes)
	cache[index] = &fullTile{hashes, prover}
	return cache[index], err
}

// loadItem reads a record and verifies it as a node will. It also returns the
// bytes that the item occupies.
func (b *bridge) loadItem(ctx context.Context, described descriptor) (item replication.Item, memorySize int, err error) {
	if described.isRevoked.Load() {
		return nil, 0, errSuperseded
	}
	loaded, canonical, err := b.loadRecord(ctx, described)
	if err == nil {
		if err = loaded.CheckCommitment(b.tracker.getState()); err != nil {
			err = fmt.Errorf("the source does not match the checkpoint: %w", err)
		}
	}
	if described.isRevoked.Load() {
		return nil, 0, errSuperseded
	}
	if err != nil {
		return nil, 0, err
	}
	item = replication.NewMemoryItem(loaded, canonical)
	memorySize = int(item.Describe().Size)
	for _, piece := range canonical {
		memorySize += len(piece)
	}
	return item, memorySize, nil
}

func (b *bridge) loadRecord(ctx context.Context, described descriptor) (*record.Record, record.Canonical, error) {
	number := described.number
	if described.isTile {
		tile := record.FromTile(number, described.tile.hashes)
		return tile, record.Canonical{tile.Payload}, nil
	}
	isFinal := number < min(b.tracker.getState().Version().Size, b.follower.GetExtent().FinalCount)
	block, err := b.readBlock(ctx, number, isFinal)
	if hash := ledger.HashHeader(block.Header); err == nil && hash != described.blockHash {
		err = fmt.Errorf("source block %d has hash %v, but the chain has %v", number, hash, described.blockHash)
	}
	if err != nil && !isFinal {
		err = fmt.Errorf("%w: %w", errSuperseded, err)
	}
	if err != nil {
		return nil, nil, err
	}
	if _, err := ledger.VerifyBlock(block); err != nil {
		return nil, nil, fmt.Errorf("source block %d does not verify: %w", number, err)
	}
	var tileProof []ledger.Hash
	if described.tile != nil {
		tileProof = described.tile.prover.ProveBlock(number)
	}
	return record.FromBlock(number, block, tileProof), record.GetCanonicalBlock(block), nil
}

// readBlock retries a final block for as long as the whole source is unavailable.
func (b *bridge) readBlock(ctx context.Context, number uint64, isFinal bool) (ledger.Block, error) {
	for failureCount := 0; ; {
		block, err := b.Source.ReadBlock(ctx, number)
		if err == nil {
			return block, nil
		}
		if _, extentError := b.Source.GetExtent(ctx); extentError == nil {
			failureCount++
		}
		if !isFinal || failureCount == maxReadFailures || !timing.Sleep(ctx, readRetryDelay) {
			return ledger.Block{}, fmt.Errorf("read source block %d: %w", number, err)
		}
	}
}
