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

// requestOwnedTile is the callback of Archive.TrackOwnedTiles. A restoration gets an immediate
// pass, because a reservation takes more record capacity than the persisted tile does.
func (f *Follower) requestOwnedTile(id content.ID) bool {
	isMissing := f.isOwnedAndMissing(id)
	if isMissing && f.Archive.IsSpaceReserved(time.Now()) {
		f.schedulePass()
	}
	return isMissing
}

// obtainPendingTiles retains the tiles of Archive.ListPendingTiles as unstored ones.
func (f *Follower) obtainPendingTiles(ctx context.Context) {
	var missingIndexes []uint64
	for _, index := range f.Archive.ListPendingTiles() {
		_, isRetained := f.Archive.Keeper.GetRetainedTile(index)
		switch hashes, isRecent := f.Archive.GetState().GetTile(index); {
		case f.fetchFailureCounts[index] >= maxPendingFetchCount || !f.isOwnedAndMissing(content.TileID(index)):
			f.Archive.ClearPendingTile(index)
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
	for _, index := range f.Archive.ListPendingTiles() {
		if _, isRetained := f.Archive.Keeper.GetRetainedTile(index); isRetained {
			f.unstored[index] = true
			f.Archive.ClearPendingTile(index)
		} else if failureCounts[index] = f.fetchFailureCounts[index]; slices.Contains(missingIndexes, index) {
			failureCounts[index]++
		}
	}
	f.fetchFailureCounts = failureCounts
}

// storeExcessTiles stores the oldest tiles as records while more are reserved than the store
// can retain durably. Unlike storeOwnedTiles, it also does so during a restoration.
func (f *Follower) storeExcessTiles() {
	var tiles []*record.Record
	for _, tile := range f.Archive.Keeper.ListRetainedTiles() {
		if f.unstored[tile.Index] && f.Archive.IsTileReserved(tile.Index) && !f.Archive.Has(tile.ID) {
			tiles = append(tiles, record.FromTile(tile.Index, tile.Hashes))
		}
	}
	f.Archive.WriteRecords(tiles[:max(len(tiles)-commitment.MaxUnprovenTileCount, 0)]) // A refused tile stays retained.
}
