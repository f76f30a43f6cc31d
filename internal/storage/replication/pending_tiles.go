package replication

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

const (
	// pendingTilesBlobName is the metadata blob with an encoded superset of the pending tile indexes.
	pendingTilesBlobName = "pending-tiles"
	// maxPendingTileCount bounds that blob to 16 KiB. It covers a million stored blocks.
	maxPendingTileCount = 4000
)

// TrackOwnedTiles makes a tile pending if it satisfies isOwnedAndMissing and the node stores one of its blocks with
// a proof. The store keeps room for it. In a full mesh it may exist only as a retained tile, which repair does not copy.
func (a *Archive) TrackOwnedTiles(isOwnedAndMissing func(content.ID) bool) {
	review := &a.review
	review.mutex.Lock()
	defer review.mutex.Unlock()
	review.isOwnedAndMissing, review.pendingIndexes = isOwnedAndMissing, map[uint64]bool{}
	if encoded, err := a.ReadMetadata(pendingTilesBlobName); err != nil || wire.Decode(encoded, &review.durableIndexes) != nil {
		review.durableIndexes = nil // The store counts a corrupt blob.
	}
	for _, index := range review.durableIndexes {
		if !a.Has(content.TileID(index)) {
			review.pendingIndexes[index] = true
		}
	}
}

// ListPendingTiles returns the indexes of the tiles of TrackOwnedTiles that the node has yet to obtain.
func (a *Archive) ListPendingTiles() []uint64 {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	return slices.Collect(maps.Keys(a.review.pendingIndexes))
}

// ClearPendingTile removes index from ListPendingTiles. The next ReviewProofs frees its room, unless the tile is retained.
func (a *Archive) ClearPendingTile(index uint64) {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	delete(a.review.pendingIndexes, index)
}

// addPendingTiles makes the tiles of blocks pending as in TrackOwnedTiles, and returns those that are.
func (a *Archive) addPendingTiles(records []*record.Record) (indexes []uint64) {
	review := &a.review
	review.mutex.Lock()
	defer review.mutex.Unlock()
	for _, block := range records {
		if block.IsTile || len(block.TileProof) == 0 || review.isOwnedAndMissing == nil {
			continue
		}
		index := block.Number / commitment.TileSize
		if review.pendingIndexes[index] ||
			!review.tileIndexes[index] && len(review.pendingIndexes) < maxPendingTileCount && review.isOwnedAndMissing(content.TileID(index)) {
			review.pendingIndexes[index], indexes = true, append(indexes, index)
		}
	}
	return indexes
}

// persistPendingTiles must precede the write of records, because the store's index lacks the number of a block with a proof.
func (a *Archive) persistPendingTiles(records []*record.Record) error {
	review, addedIndexes := &a.review, a.addPendingTiles(records)
	if len(addedIndexes) == 0 {
		return nil
	}
	review.persistMutex.Lock()
	defer review.persistMutex.Unlock()
	if !slices.ContainsFunc(addedIndexes, func(index uint64) bool { return !slices.Contains(review.durableIndexes, index) }) {
		return nil
	}
	indexes := append(addedIndexes, a.ListPendingTiles()...)
	for _, index := range review.durableIndexes {
		if _, isRetained := a.Keeper.GetRetainedTile(index); isRetained { // It may not be durable yet.
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	if err := a.WriteMetadata(pendingTilesBlobName, wire.Encode(indexes)); err != nil {
		return fmt.Errorf("persist %d pending tile indexes: %w", len(indexes), err)
	}
	review.durableIndexes = indexes
	return nil
}
