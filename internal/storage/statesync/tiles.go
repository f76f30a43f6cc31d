package statesync

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// maxStoredTileLength bounds the length of one tile in the blob store.TilesBlobName,
// which is the encoded list of the wire.Tile of the retained tiles that are no longer recent.
const maxStoredTileLength = int64(commitment.TileSize*(1+len(commitment.Hash{})) + 16)

// RetainedTile is a full tile that a node keeps beside its state. Hashes is shared, and must not be modified.
type RetainedTile struct {
	wire.Tile
	ID    content.ID
	Since time.Time
}

// tileSet holds the retained tiles by index. It is safe for concurrent use.
type tileSet struct {
	mutex sync.RWMutex
	tiles map[uint64]RetainedTile
}

// listTiles returns the tiles in ascending order.
func (s *tileSet) listTiles() (tiles []RetainedTile) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, index := range slices.Sorted(maps.Keys(s.tiles)) {
		tiles = append(tiles, s.tiles[index])
	}
	return tiles
}

// RetainTile keeps a verified tile until ReleaseTile. It needs no disk write: Persist
// stores the tile before the first state that omits its hashes.
func (k *Keeper) RetainTile(index uint64, hashes []commitment.Hash) {
	k.retained.mutex.Lock()
	defer k.retained.mutex.Unlock()
	if _, isRetained := k.retained.tiles[index]; !isRetained {
		k.retained.tiles[index] = RetainedTile{wire.Tile{Index: index, Hashes: hashes}, content.TileID(index), time.Now()}
	}
}

// IsTileRequired reports whether the store has a block of tile, but not its record.
// The retained copy may then be the only one that proves the block or resolves its number.
func (k *Keeper) IsTileRequired(tile wire.Tile) bool {
	isStored := func(hash commitment.Hash) bool { return k.store.Has(content.BlockID(hash)) }
	return !k.store.Has(content.TileID(tile.Index)) && slices.ContainsFunc(tile.Hashes, isStored)
}

// ReleaseTile reverses RetainTile.
func (k *Keeper) ReleaseTile(index uint64) {
	k.retained.mutex.Lock()
	defer k.retained.mutex.Unlock()
	delete(k.retained.tiles, index)
}

// ListRetainedTiles returns the retained tiles that the state commits to, in ascending order.
func (k *Keeper) ListRetainedTiles() []RetainedTile {
	tileCount := countFullTiles(k.GetState())
	return slices.DeleteFunc(k.retained.listTiles(), func(tile RetainedTile) bool { return tile.Index >= tileCount })
}

// GetRetainedTile returns the shared hashes of a retained tile that the state commits to.
func (k *Keeper) GetRetainedTile(index uint64) ([]commitment.Hash, bool) {
	k.retained.mutex.RLock()
	defer k.retained.mutex.RUnlock()
	tile, isRetained := k.retained.tiles[index]
	return tile.Hashes, isRetained && index < countFullTiles(k.GetState())
}

func countFullTiles(state *commitment.State) uint64 {
	return state.Version().Size / commitment.TileSize
}

// TileGetter returns the hashes of a full tile, if the local party has them.
type TileGetter func(index uint64) ([]commitment.Hash, bool)

// ListSkippedTiles returns the available tiles in which a peer with version can hold
// blocks without a proof, and whose hashes the delta to state omits.
func ListSkippedTiles(state *commitment.State, version wire.Version, getTile TileGetter) (tiles []wire.Tile) {
	if getTile == nil || version == (wire.Version{}) {
		return nil
	}
	first := version.Size / commitment.TileSize
	for index := first; index < min(first+commitment.MaxUnprovenTileCount, state.FirstRecentNumber()/commitment.TileSize); index++ {
		if hashes, isAvailable := getTile(index); isAvailable {
			tiles = append(tiles, wire.Tile{Index: index, Hashes: hashes})
		}
	}
	return tiles
}

// updateTiles prepares the retained tiles for the change from previous to next. It releases those that next
// contradicts, and retains those that next omits and that cover a block of previous's partial
// tile or a non-final one. Their hashes come from skipped or from previous.
func (k *Keeper) updateTiles(previous, next *commitment.State, skipped []wire.Tile) {
	if countFullTiles(previous) == countFullTiles(next) && !previous.IsRetiredBy(next.GetPolicy()) {
		return
	}
	for _, tile := range k.retained.listTiles() {
		if errors.Is(next.CheckTile(tile.Index, tile.Hashes), commitment.ErrMismatch) {
			k.ReleaseTile(tile.Index)
		}
	}
	for _, tile := range slices.Concat(skipped, ListSkippedTiles(next, wire.NewVersion(previous.Version()), newSignedTileGetter(previous))) {
		if tile.Index >= countFullTiles(previous) && next.CheckTile(tile.Index, tile.Hashes) == nil && tile.Index*commitment.TileSize < previous.Checkpoint().BlockCount() {
			k.RetainTile(tile.Index, tile.Hashes)
		}
	}
}

// newSignedTileGetter returns the tiles of which state has all hashes, final or not.
func newSignedTileGetter(state *commitment.State) TileGetter {
	return func(index uint64) (hashes []commitment.Hash, isComplete bool) {
		for offset := range uint64(commitment.TileSize) {
			hash, isSigned := state.GetSignedHash(index*commitment.TileSize + offset)
			if !isSigned {
				return nil, false
			}
			hashes = append(hashes, hash)
		}
		return hashes, true
	}
}

// loadTiles must precede the first state, which checks the tiles. After a crash they can be ahead of the stored state.
func (k *Keeper) loadTiles() error {
	encoded, err := k.store.ReadMetadata(store.TilesBlobName)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	var tiles []wire.Tile
	if err == nil {
		err = wire.Decode(encoded, &tiles)
	}
	if err != nil {
		return fmt.Errorf("load retained tiles: %w", err)
	}
	for _, tile := range tiles {
		k.RetainTile(tile.Index, tile.Hashes)
		k.durable.tiles = append(k.durable.tiles, tile)
	}
	return nil
}

// selectTiles returns the retained tiles whose hashes state omits: all required ones, and the oldest others that the
// reservation holds. A store without the reservation thus keeps its previous state rather than lose a required tile.
// It requires persistMutex.
func (k *Keeper) selectTiles(state *commitment.State) []wire.Tile {
	var required, others []wire.Tile
	for _, tile := range k.retained.listTiles() {
		switch {
		case tile.Index*commitment.TileSize >= state.FirstRecentNumber() && tile.Index < countFullTiles(state):
		case k.IsTileRequired(tile.Tile):
			required = append(required, tile.Tile)
		default:
			others = append(others, tile.Tile)
		}
	}
	maxCount := max(len(required), len(k.durable.tiles), int(k.store.GetTilesBlobLimit()/maxStoredTileLength))
	selected := slices.Concat(required, others)
	return selected[:min(len(selected), maxCount)]
}

// writeTiles replaces the durable tiles. It requires persistMutex.
func (k *Keeper) writeTiles(tiles []wire.Tile) error {
	if slices.EqualFunc(tiles, k.durable.tiles, func(a, b wire.Tile) bool { return a.Index == b.Index && slices.Equal(a.Hashes, b.Hashes) }) {
		return nil
	}
	if err := k.store.WriteMetadata(store.TilesBlobName, wire.Encode(tiles)); err != nil {
		return fmt.Errorf("persist %d retained tiles: %w", len(tiles), err)
	}
	k.durable.tiles = tiles
	return nil
}
