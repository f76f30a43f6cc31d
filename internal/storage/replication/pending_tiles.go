package replication

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	// pendingTilesBlobName is the metadata blob with an encoded superset of the pending tile indexes.
	pendingTilesBlobName = "pending-tiles"
	// maxPendingTileCount bounds that blob to 16 KiB. It covers a million stored blocks.
	maxPendingTileCount = 4000
)

// PendingTiles is the durable set of the tiles that the node owns, has a block of, and has yet to obtain. In a
// full mesh they may exist only as retained tiles, which repair does not copy. It is safe for concurrent use.
type PendingTiles struct {
	keeper            *statesync.Keeper
	store             *store.Store
	isOwnedAndMissing func(content.ID) bool

	mutex   sync.Mutex
	indexes map[uint64]bool

	persistMutex sync.Mutex
	// durableIndexes is the content of pendingTilesBlobName.
	durableIndexes []uint64
}

// LoadPendingTiles returns the stored set. A tile joins it if it satisfies
// isOwnedAndMissing when the node stores one of its blocks with a proof.
func LoadPendingTiles(archive *Archive, isOwnedAndMissing func(content.ID) bool) *PendingTiles {
	p := &PendingTiles{
		keeper: archive.Keeper, store: archive.Store, isOwnedAndMissing: isOwnedAndMissing, indexes: map[uint64]bool{},
	}
	encoded, err := p.store.ReadMetadata(pendingTilesBlobName)
	if err != nil || wire.Decode(encoded, &p.durableIndexes) != nil {
		p.durableIndexes = nil // The store counts a corrupt blob.
	}
	for _, index := range p.durableIndexes {
		if !p.store.Has(content.TileID(index)) {
			p.indexes[index] = true
		}
	}
	return p
}

// ListIndexes returns the set in no particular order.
func (p *PendingTiles) ListIndexes() []uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.indexes))
}

// RemoveIndex removes a tile from the set.
func (p *PendingTiles) RemoveIndex(index uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.indexes, index)
}

// addIndexes adds the tiles of the blocks among records, and returns those that are in the set.
func (p *PendingTiles) addIndexes(records []*record.Record) (indexes []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, block := range records {
		if block.IsTile || len(block.TileProof) == 0 {
			continue
		}
		index := block.Number / commitment.TileSize
		if p.indexes[index] || len(p.indexes) < maxPendingTileCount && p.isOwnedAndMissing(content.TileID(index)) {
			p.indexes[index] = true
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// addBlocks must precede the write of records, because the store's index lacks the number of a block with a proof.
func (p *PendingTiles) addBlocks(records []*record.Record) error {
	addedIndexes := p.addIndexes(records)
	if len(addedIndexes) == 0 {
		return nil
	}
	p.persistMutex.Lock()
	defer p.persistMutex.Unlock()
	if !slices.ContainsFunc(addedIndexes, func(index uint64) bool { return !slices.Contains(p.durableIndexes, index) }) {
		return nil
	}
	indexes := append(addedIndexes, p.ListIndexes()...)
	for _, index := range p.durableIndexes {
		if _, isRetained := p.keeper.GetRetainedTile(index); isRetained { // It may not be durable yet.
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	if err := p.store.WriteMetadata(pendingTilesBlobName, wire.Encode(indexes)); err != nil {
		return fmt.Errorf("persist %d pending tile indexes: %w", len(indexes), err)
	}
	p.durableIndexes = indexes
	return nil
}
