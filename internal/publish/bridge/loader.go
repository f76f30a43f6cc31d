package bridge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxReadFailures failed reads from a source that claims the block mean that it is corrupt or
	// pruned. If a quarter of an endpoint's servers lack it, all fail for 1 block in 10^9.
	maxReadFailures = 15
	readRetryDelay  = time.Second
	// The mesh is asked for a missing block after one in meshReadPeriod of these failures, including the first and the last.
	meshReadPeriod = maxReadFailures / 2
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

// describeClaims finishes, and omits, the claims whose tile is not available, and those outside f.Selection.
func (f *feeder) describeClaims(ctx context.Context, claims []*claim) ([]descriptor, error) {
	descriptors, tiles := make([]descriptor, 0, len(claims)), map[uint64]*fullTile{}
	for _, claimed := range claims {
		if !f.containsKey(claimed.recordKey) {
			f.tracker.skipClaim(claimed)
			continue
		}
		described := descriptor{claim: claimed, blockHash: claimed.hash}
		if claimed.hash == (ledger.Hash{}) {
			index := claimed.getFirstBlock() / commitment.TileSize
			if _, isLoaded := tiles[index]; !isLoaded {
				var err error
				if tiles[index], err = f.loadTile(ctx, index); err != nil {
					return nil, err
				}
			}
			if described.tile = tiles[index]; described.tile == nil {
				f.tracker.finishClaim(claimed)
				continue
			}
			described.blockHash = described.tile.hashes[claimed.getFirstBlock()%commitment.TileSize]
		}
		described.position = content.BlockID(described.blockHash).Position()
		if claimed.isTile {
			described.position = content.TileID(claimed.number).Position()
		}
		if !f.Part.Contains(described.position) {
			f.tracker.skipClaim(claimed)
			continue
		}
		descriptors = append(descriptors, described)
	}
	return descriptors, nil
}

// loadTile is loadTileHashes with a prover.
func (f *feeder) loadTile(ctx context.Context, index uint64) (*fullTile, error) {
	hashes, err := f.loadTileHashes(ctx, index)
	if hashes == nil {
		return nil, err
	}
	prover, err := commitment.NewTileProver(hashes)
	return &fullTile{hashes, prover}, err
}

// loadTileHashes asks the mesh for a tile that the source has only in part. It returns nil if a
// later attempt may succeed, and an error once a finite range has waited meshDataTimeout for it.
func (f *feeder) loadTileHashes(ctx context.Context, index uint64) ([]ledger.Hash, error) {
	hashes, sourceErr := f.readTile(ctx, index)
	if errors.Is(sourceErr, chain.ErrInvalidChain) {
		return nil, sourceErr
	}
	if sourceErr != nil {
		var err error
		if hashes, err = f.mesh.FetchTile(ctx, index); err != nil {
			return nil, f.reportMissingTile(index, errors.Join(sourceErr, err))
		}
	}
	delete(f.missingTimes, index)
	return hashes, nil
}

func (f *feeder) reportMissingTile(index uint64, cause error) error {
	first := index * commitment.TileSize
	err := fmt.Errorf("neither the source nor the mesh has all hashes of blocks %d-%d; publish one of them from a source that has: %s", first, first+commitment.TileSize-1, cause.Error())
	if f.missingTimes[index].IsZero() || f.isBlocked() || f.follower.GetSnapshot().IsSyncing() {
		f.missingTimes[index] = time.Now()
	}
	isNeeded := f.tracker.getCursor() >= first || f.shared != nil
	if f.Last != units.NoLastBlock && isNeeded && time.Since(f.missingTimes[index]) > meshDataTimeout {
		return err
	}
	f.warnings.Do(func() { f.Logger.Warn("postponing the blocks of a tile", "error", err) })
	return nil
}

// readTile returns the verified hashes of a full tile from the state, the follower or the source.
func (b *bridge) readTile(ctx context.Context, index uint64) ([]ledger.Hash, error) {
	state := b.tracker.getState()
	if hashes, isRecent := state.GetTile(index); isRecent {
		return hashes, nil
	}
	hashes, err := b.follower.GetTile(index)
	if err == nil && state.CheckTile(index, hashes) != nil {
		return nil, fmt.Errorf("%w: the source does not match the checkpoint in tile %d", chain.ErrInvalidChain, index)
	}
	if errors.Is(err, chain.ErrUnknownBlock) {
		if _, hashes, err = b.Source.ReadHashes(ctx, index*commitment.TileSize, commitment.TileSize); err == nil {
			err = state.CheckTile(index, hashes)
		}
	}
	return hashes, err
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
	isFinal := number < min(b.tracker.getState().Version().Size, b.getSourceExtent().FinalCount)
	block, err := b.readBlock(ctx, number, described.blockHash, isFinal)
	if err != nil && !isFinal {
		err = fmt.Errorf("%w: %w", errSuperseded, err)
	}
	if err != nil {
		return nil, nil, err
	}
	if _, err := ledger.VerifySourceBlock(block); err != nil {
		return nil, nil, fmt.Errorf("source block %d does not verify: %w", number, err)
	}
	b.upgradeBacklog.removeBlock(number)
	var tileProof []ledger.Hash
	if described.tile != nil {
		tileProof = described.tile.prover.ProveBlock(number)
	}
	return record.FromBlock(number, block, tileProof), record.GetCanonicalBlock(block), nil
}

// readBlock retries a final block for as long as the whole source is unavailable, syncing or behind it.
// It takes a block that the source has pruned from the mesh, because the cursor can be behind saved blocks.
func (b *bridge) readBlock(ctx context.Context, number uint64, expected ledger.Hash, isFinal bool) (ledger.Block, error) {
	for failureCount := 0; ; {
		block, err := b.Source.ReadBlock(ctx, number)
		if hash := ledger.HashHeader(block.Header); err == nil && hash != expected {
			err = fmt.Errorf("it has hash %v, but the chain has %v", hash, expected)
		}
		if err == nil {
			return block, nil
		}
		if extent, extentError := b.Source.GetExtent(ctx); extentError == nil && !extent.IsSyncing && number < extent.FinalCount {
			failureCount++
			isMissing := errors.Is(err, source.ErrPruned) || errors.Is(err, source.ErrRefused)
			if isMissing && failureCount%meshReadPeriod == 1 {
				if block, meshErr := b.mesh.FetchBlock(ctx, expected); meshErr == nil {
					return block, nil
				}
			}
		}
		canRetry := isFinal && failureCount < maxReadFailures && !errors.Is(err, ledger.ErrUpgradeRequired)
		if !canRetry || !timing.Sleep(ctx, readRetryDelay) {
			return ledger.Block{}, fmt.Errorf("read source block %d: %w", number, err)
		}
	}
}
