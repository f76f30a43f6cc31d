package tiles

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

const (
	// pendingFetchTimeout bounds the time by which unavailable pending tiles delay a pass.
	pendingFetchTimeout = 5 * time.Second
	// maxPendingFetchCount attempts take about 10 minutes. They end the search for a tile that no node has.
	maxPendingFetchCount = 30
	// maxPassFetchCount bounds the tiles that one pass fetches.
	maxPassFetchCount = commitment.MaxUnprovenTileCount
)

// requestOwnedTile is the callback of replication.LoadPendingTiles. A restoration gets an
// immediate pass, because the disks that still have the tile may be replaced next.
func (f *Follower) requestOwnedTile(id content.ID) bool {
	isMissing := f.isOwnedAndMissing(id)
	if isMissing && f.Archive.IsSpaceReserved(time.Now()) {
		f.schedulePass()
	}
	return isMissing
}

// obtainPendingTiles retains the tiles of Archive.PendingTiles as unstored ones.
func (f *Follower) obtainPendingTiles(ctx context.Context) {
	var missingIndexes []uint64
	for _, index := range f.Archive.PendingTiles.ListIndexes() {
		_, isRetained := f.Archive.Keeper.GetRetainedTile(index)
		switch hashes, isRecent := f.Archive.GetState().GetTile(index); {
		case f.fetchFailureCounts[index] >= maxPendingFetchCount || !f.isOwnedAndMissing(content.TileID(index)):
			f.Archive.PendingTiles.RemoveIndex(index)
		case isRecent:
			f.Archive.Keeper.RetainTile(index, hashes)
		case !isRetained:
			missingIndexes = append(missingIndexes, index)
		}
	}
	slices.SortFunc(missingIndexes, func(a, b uint64) int { return f.fetchFailureCounts[a] - f.fetchFailureCounts[b] })
	missingIndexes = missingIndexes[:min(len(missingIndexes), maxPassFetchCount)]
	ctx, cancel := context.WithTimeout(ctx, pendingFetchTimeout)
	defer cancel()
	if err := f.fetchTiles(ctx, missingIndexes); err != nil {
		f.Logger.Debug("fetching an owned tile failed", "error", err)
	}
	failureCounts := map[uint64]int{}
	for _, index := range f.Archive.PendingTiles.ListIndexes() {
		if _, isRetained := f.Archive.Keeper.GetRetainedTile(index); isRetained {
			f.unstored[index] = true
			f.Archive.PendingTiles.RemoveIndex(index)
		} else if failureCounts[index] = f.fetchFailureCounts[index]; slices.Contains(missingIndexes, index) {
			failureCounts[index]++
		}
	}
	f.fetchFailureCounts = failureCounts
}

// storeExcessTiles stores the oldest tiles as records while more are required than the store's
// reservation holds. Unlike storeOwnedTiles, it also does so during a restoration.
func (f *Follower) storeExcessTiles() {
	var tiles []*record.Record
	for _, tile := range f.Archive.Keeper.ListRetainedTiles() {
		if f.unstored[tile.Index] && f.Archive.Keeper.IsTileRequired(tile.Tile) {
			tiles = append(tiles, record.FromTile(tile.Index, tile.Hashes))
		}
	}
	f.Archive.WriteRecords(tiles[:max(len(tiles)-commitment.MaxUnprovenTileCount, 0)]) // A refused tile stays retained.
}
