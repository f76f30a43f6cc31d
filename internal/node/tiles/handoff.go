package tiles

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/network"
)

// handOffRetryDelay keeps the failing hand-offs of a full mesh at the load of the coverage audit.
const handOffRetryDelay = auditInterval

// listOldTiles returns the retained tiles that peers cannot derive from their states.
func (f *Follower) listOldTiles() []statesync.RetainedTile {
	end := f.Archive.GetState().FirstRecentNumber() / commitment.TileSize
	return slices.DeleteFunc(f.Archive.Keeper.ListRetainedTiles(), func(tile statesync.RetainedTile) bool { return tile.Index >= end })
}

func (f *Follower) handOffTile(ctx context.Context, retained statesync.RetainedTile) bool {
	return f.ensureSaved(ctx, replication.NewTileItem(retained.Index, retained.Hashes))
}

// handOffUncoveredTile hands off one unstored tile outside the radius. The node cannot store it, so repair never sees it.
func (f *Follower) handOffUncoveredTile(ctx context.Context) {
	if f.isDraining || time.Now().Before(f.handOffRetryTime) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	uncovered := slices.DeleteFunc(f.listOldTiles(), func(tile statesync.RetainedTile) bool {
		return !f.unstored[tile.Index] || f.Archive.Covers(tile.ID.Position())
	})
	for _, tile := range routing.SampleSlice(uncovered, 1) {
		if f.handOffTile(ctx, tile) {
			delete(f.unstored, tile.Index)
		} else {
			f.handOffRetryTime = time.Now().Add(handOffRetryDelay)
		}
	}
}

// HasExcessTiles reports whether the node retains more old tiles than its cap allows.
func (f *Follower) HasExcessTiles() bool {
	return int64(len(f.listOldTiles())) > f.countSpareTiles()
}

// DrainTiles hands off the old tiles beyond those that the cap allows. It may run beside Run.
func (f *Follower) DrainTiles(ctx context.Context) error {
	for offset, tile := range f.listOldTiles() {
		if int64(offset) >= f.countSpareTiles() && !f.handOffTile(ctx, tile) {
			return fmt.Errorf("drain stopped with tile %d kept: fewer than %d other nodes hold or accept it; add nodes and retry", tile.Index, network.SavedCopies)
		}
	}
	return nil
}
