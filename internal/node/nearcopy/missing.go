package nearcopy

import (
	"cmp"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// missingRecord is a record of the scope that the node lacks. number is that of a block, or the index of a tile.
type missingRecord struct {
	position, number, tag uint64
}

// listMissing returns the records to copy, highest tag first. held is the near copies, nearest first.
func (k *Keeper) listMissing(held []store.Entry) (missing []missingRecord) {
	radius := k.scope.Load().computeRadius()
	addRecord := func(position, number, tag uint64) {
		distance := k.Archive.GetDistance(position)
		if distance > radius || !k.needsCopy(position) {
			return
		}
		if _, isHeld := slices.BinarySearchFunc(held, distance, func(entry store.Entry, distance uint64) int {
			return cmp.Compare(k.Archive.GetDistance(entry.ID.Position()), distance)
		}); !isHeld {
			missing = append(missing, missingRecord{position, number, tag})
		}
	}
	const shardShift = 64 - commitment.ShardBits
	state, index := k.Archive.GetState(), k.GetIndex()
	for tileIndex := range state.Version().Size / commitment.TileSize {
		addRecord(content.TileID(tileIndex).Position(), tileIndex, tileTag)
	}
	for shardDistance := range radius>>shardShift + 1 {
		for position, number := range index.WalkShard(uint8(k.Table.GetPosition()>>shardShift^shardDistance), state.FirstRecentNumber()) {
			addRecord(position, number, computeBlockTag(number, true))
		}
	}
	for number := state.FirstRecentNumber(); number < state.Checkpoint().CommittedCount(); number++ {
		if hash, isKnown := state.GetHash(number); isKnown {
			addRecord(content.BlockID(hash).Position(), number, computeBlockTag(number, true))
		}
	}
	slices.SortFunc(missing, func(a, b missingRecord) int { return cmp.Compare(b.tag, a.tag) })
	return missing
}
