package tiles

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

const (
	// pendingFetchTimeout bounds the time by which unavailable pending tiles delay a pass.
	pendingFetchTimeout = 5 * time.Second
	// maxPendingFetchCount attempts take about 10 minutes. They end the search for a tile that no node has.
	maxPendingFetchCount = 30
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
	if f.isDraining {
		return
	}
	var missingIndexes []uint64
	for _, index := range f.Archive.ListPendingTiles() {
		switch hashes, isRecent := f.Archive.GetState().GetTile(index); {
		case f.fetchFailureCounts[index] >= maxPendingFetchCount || !f.isOwnedAndMissing(content.TileID(index)):
			f.Archive.ClearPendingTile(index)
		case isRecent:
			f.Archive.Keeper.RetainTile(index, hashes)
		default:
			missingIndexes = append(missingIndexes, index)
		}
	}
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
		} else {
			failureCounts[index] = f.fetchFailureCounts[index] + 1
		}
	}
	f.fetchFailureCounts = failureCounts
}
