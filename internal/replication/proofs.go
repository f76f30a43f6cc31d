package replication

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/statesync"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// proofReview is the state of ReviewProofs.
//
// Invariant: the node can prove each stored block without a disk write, from the
// record, the state or a retained tile. Otherwise it withdraws the block and requests its tile.
type proofReview struct {
	mutex sync.Mutex
	// tileIndexes are those for which the store keeps room. It is nil before the first review.
	tileIndexes map[uint64]bool
	// oldestNeededTile is wire.Status.OldestNeededTile.
	oldestNeededTile atomic.Uint64
}

// ReviewProofs restores the invariant of proofReview. Call it whenever a tile fills or arrives.
// It returns the final blocks without an in-tile proof, by tile index, and the tiles that the node lacks for them.
func (a *Archive) ReviewProofs() (unproven map[uint64][]store.Entry, missingIndexes []uint64) {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	state, unproven := a.GetState(), map[uint64][]store.Entry{}
	previous := a.review.tileIndexes
	a.review.tileIndexes = map[uint64]bool{}
	for entry := range a.All() {
		if number, isUnproven := GetUnprovenNumber(entry); isUnproven {
			index := number / commitment.TileSize
			if a.review.tileIndexes[index] = true; number < state.Version().Size {
				unproven[index] = append(unproven[index], entry)
			}
		}
	}
	// A tile still resolves numbers once its blocks have their proofs, so it keeps its room until it is stored or released.
	for _, tile := range a.Keeper.ListRetainedTiles() {
		if (previous == nil || previous[tile.Index]) && !a.Has(tile.ID) && len(a.review.tileIndexes) < commitment.MaxUnprovenTileCount {
			a.review.tileIndexes[tile.Index] = true
		}
	}
	a.Keeper.ReserveTiles(len(a.review.tileIndexes))
	unprovable := map[content.ID]bool{}
	indexes := slices.Sorted(maps.Keys(unproven))
	a.Keeper.PrioritizeTiles(indexes)
	for _, index := range indexes {
		if hashes, isRecent := state.GetTile(index); isRecent {
			a.Keeper.RetainTile(index, hashes)
		} else if _, isRetained := a.Keeper.GetRetainedTile(index); !isRetained && index*commitment.TileSize < state.FirstRecentNumber() {
			missingIndexes = append(missingIndexes, index)
			for _, entry := range unproven[index] {
				unprovable[entry.ID] = true
			}
		}
	}
	a.setUnprovable(unprovable)
	if len(missingIndexes) == 0 {
		a.review.oldestNeededTile.Store(0)
	} else {
		a.review.oldestNeededTile.Store(missingIndexes[0] + 1)
	}
	return unproven, missingIndexes
}

// reserveTile keeps room for the tile of a block that was stored without its proof.
func (a *Archive) reserveTile(index uint64) {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	if a.review.tileIndexes != nil && !a.review.tileIndexes[index] {
		a.review.tileIndexes[index] = true
		a.Keeper.ReserveTiles(len(a.review.tileIndexes))
	}
}

// IsTileReserved reports whether the store keeps room for a retained tile.
func (a *Archive) IsTileReserved(index uint64) bool {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	return a.review.tileIndexes[index]
}

// GetOldestNeededTile returns wire.Status.OldestNeededTile as of the last ReviewProofs.
func (a *Archive) GetOldestNeededTile() uint64 {
	return a.review.oldestNeededTile.Load()
}

// GetBlockHash returns the hash of block number from state or from a retained tile.
func (a *Archive) GetBlockHash(state *commitment.State, number uint64) (ledger.Hash, bool) {
	if number >= state.FirstRecentNumber() {
		return state.GetSignedHash(number)
	}
	if hashes, isRetained := a.Keeper.GetRetainedTile(number / commitment.TileSize); isRetained {
		return hashes[number%commitment.TileSize], true
	}
	return ledger.Hash{}, false
}

// IsProvable reports whether peers can verify a record. They cannot verify a block that
// a reorganization replaced, or an old one for which the node has neither its proof nor its tile.
func (a *Archive) IsProvable(entry store.Entry, state *commitment.State) bool {
	number, isUnproven := GetUnprovenNumber(entry)
	if !isUnproven {
		return true
	}
	hash, isKnown := a.GetBlockHash(state, number)
	return isKnown && content.BlockID(hash) == entry.ID
}

// addRetainedProof gives a block that lacks its in-tile proof that of its retained tile.
func (a *Archive) addRetainedProof(block *record.Record) {
	if block.IsTile || len(block.TileProof) > 0 {
		return
	}
	offset := int(block.Number % commitment.TileSize)
	if hashes, isRetained := a.Keeper.GetRetainedTile(block.Number / commitment.TileSize); isRetained && hashes[offset] == ledger.HashHeader(block.Header) {
		block.TileProof = commitment.ProveInTile(hashes, offset)
	}
}

// canRetain reports whether item may be a tile that is not yet retained. A node without space
// still takes such a tile from a bridge, because holders and readers look for it on its owners.
func (a *Archive) canRetain(item wire.OfferItem) bool {
	return int(item.Size) == record.EncodedTileSize &&
		!slices.ContainsFunc(a.Keeper.ListRetainedTiles(), func(tile statesync.RetainedTile) bool { return tile.ID == item.ID })
}
