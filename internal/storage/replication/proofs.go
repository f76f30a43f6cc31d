package replication

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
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
	// pendingIndexes are the tiles of TrackOwnedTiles, until ClearPendingTile.
	pendingIndexes map[uint64]bool
	// isOwnedAndMissing is nil before TrackOwnedTiles.
	isOwnedAndMissing func(content.ID) bool
	// oldestNeededTile is wire.Status.OldestNeededTile.
	oldestNeededTile atomic.Uint64

	persistMutex sync.Mutex
	// durableIndexes is the content of pendingTilesBlobName.
	durableIndexes []uint64
}

// ReviewProofs restores the invariant of proofReview. Call it whenever a tile fills or arrives.
// It returns the final blocks without an in-tile proof, by tile index, and the tiles that the node lacks for them.
func (a *Archive) ReviewProofs() (unproven map[uint64][]store.Entry, missingIndexes []uint64) {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	state, unproven := a.GetState(), map[uint64][]store.Entry{}
	a.review.tileIndexes = map[uint64]bool{}
	maps.Copy(a.review.tileIndexes, a.review.pendingIndexes)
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
		if !a.Has(tile.ID) && a.HasAnyBlock(tile.Hashes) {
			a.review.tileIndexes[tile.Index] = true
		}
	}
	a.Keeper.ReserveTiles(len(a.review.tileIndexes))
	a.Keeper.PrioritizeTiles(slices.Collect(maps.Keys(a.review.tileIndexes)))
	unprovable := map[content.ID]bool{}
	for _, index := range slices.Sorted(maps.Keys(unproven)) {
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

// HasAnyBlock reports whether the store has a block with one of hashes.
func (a *Archive) HasAnyBlock(hashes []commitment.Hash) bool {
	return slices.ContainsFunc(hashes, func(hash commitment.Hash) bool { return a.Has(content.BlockID(hash)) })
}

// updateTileReservation keeps room for the tile of a written block, or frees the room of a written pending tile.
func (a *Archive) updateTileReservation(written *record.Record) {
	review, index := &a.review, written.Number/commitment.TileSize
	review.mutex.Lock()
	defer review.mutex.Unlock()
	previousCount := len(review.tileIndexes)
	switch {
	case review.tileIndexes == nil:
	case written.IsTile:
		if review.pendingIndexes[written.Number] {
			delete(review.pendingIndexes, written.Number)
			delete(review.tileIndexes, written.Number)
		}
	case len(written.TileProof) == 0:
		review.tileIndexes[index] = true
		delete(review.pendingIndexes, index) // ReviewProofs obtains it.
	case review.pendingIndexes[index]:
		review.tileIndexes[index] = true
	}
	if len(review.tileIndexes) != previousCount {
		a.Keeper.ReserveTiles(len(review.tileIndexes))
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
