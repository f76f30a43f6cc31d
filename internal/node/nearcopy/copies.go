package nearcopy

import (
	"math"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// The store deletes the lowest tags first, and most reads are for recent blocks. A block's tag is
// twice its number, plus 1 if it has its in-tile proof. A tile serves 256 blocks, so it goes last.
const tileTag = math.MaxUint64

func computeBlockTag(number uint64, hasProof bool) uint64 {
	if hasProof {
		return 2*number + 1
	}
	return 2 * number
}

func (k *Keeper) storeCopy(verified *record.Record) error {
	tag := uint64(tileTag)
	if !verified.IsTile {
		tag = computeBlockTag(verified.Number, len(verified.TileProof) > 0)
	}
	return k.Archive.PutNearCopy(store.Record{ID: verified.ID(), Tag: tag, Data: verified.Encode()})
}

// reviewCopies completes the proofs of near copies, and deletes those that are of no further use.
func (k *Keeper) reviewCopies() {
	state, current := k.Archive.GetState(), k.scope.Load()
	var obsolete []content.ID
	for _, entry := range k.Archive.ListNearCopies() {
		isSurplus := current != nil && current.computeRank(k.Archive.GetDistance(entry.ID.Position())) >= surplusRank
		if isSurplus || k.Archive.Has(entry.ID) || entry.Tag%2 == 0 && !k.completeProof(state, entry.ID, entry.Tag/2) {
			obsolete = append(obsolete, entry.ID)
		}
	}
	if err := k.Archive.DiscardNearCopies(obsolete...); err != nil {
		k.Logger.Warn("deleting near copies failed", "count", len(obsolete), "error", err)
	}
}

// completeProof adds the in-tile proof to a block if its tile has filled. It returns
// false if a reorganization has replaced the block, or if state can no longer prove it.
func (k *Keeper) completeProof(state *commitment.State, id content.ID, number uint64) bool {
	if number >= state.Version().Size {
		return true
	}
	if hash, isRecent := state.GetHash(number); !isRecent || content.BlockID(hash) != id {
		return false
	}
	tileProof, isFull := state.GetTileProof(number)
	if !isFull {
		return true
	}
	block, err := k.Archive.ReadServedRecord(id)
	if err != nil {
		return false
	}
	block.TileProof = tileProof
	return k.storeCopy(block) == nil
}
