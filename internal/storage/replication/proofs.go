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
	// oldestNeededTile is wire.Status.OldestNeededTile.
	oldestNeededTile atomic.Uint64
}

// ReviewProofs restores the invariant of proofReview. Call it whenever a tile fills or arrives.
// It returns the final blocks without an in-tile proof, by tile index, and the tiles that the node lacks for them.
func (a *Archive) ReviewProofs() (unproven map[uint64][]store.Entry, missingIndexes []uint64) {
	a.review.mutex.Lock()
	defer a.review.mutex.Unlock()
	state, unproven := a.GetState(), map[uint64][]store.Entry{}
	for entry := range a.All() {
		if number, isUnproven := GetUnprovenNumber(entry); isUnproven && number < state.Version().Size {
			index := number / commitment.TileSize
			unproven[index] = append(unproven[index], entry)
		}
	}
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
