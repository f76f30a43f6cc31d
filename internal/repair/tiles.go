package repair

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// tileCheckInterval is far shorter than the 27 hours for which a tile stays recent.
const tileCheckInterval = 20 * time.Second

// followTiles does the work that arises when blocks become final and tiles fill.
func (r *Repairer) followTiles(ctx context.Context) {
	r.completeProofs(ctx)
	var checkedTileCount uint64
	timing.Repeat(ctx, tileCheckInterval, func() {
		r.completeProofs(ctx)
		state := r.Archive.GetState()
		checkedTileCount = max(checkedTileCount, state.FirstRecentNumber()/commitment.TileSize)
		for ; checkedTileCount < state.Version().Size/commitment.TileSize; checkedTileCount++ {
			r.storeOwnedTile(state, checkedTileCount)
		}
	})
}

// storeOwnedTile stores a recent tile from the state if the node is one of its
// owners, in case the bridge died before it published the tile.
func (r *Repairer) storeOwnedTile(state *commitment.State, index uint64) {
	id, targetCopies := content.TileID(index), r.newView().TargetCopies
	hashes, _ := state.GetTile(index)
	others := r.Table.FindHolders(id.Position(), targetCopies, time.Now())
	isOwner := len(others) < targetCopies || r.Archive.GetDistance(id.Position()) < others[targetCopies-1].Position^id.Position()
	if isOwner && !r.Archive.Has(id) {
		// The store refuses a tile that is outside the radius or does not fit, and other owners take it.
		r.Archive.WriteRecords([]*record.Record{record.FromTile(index, hashes)})
	}
}

// completeProofs adds the in-tile proof to each stored block whose tile has
// filled, and deletes blocks that a reorganization replaced before they became final.
func (r *Repairer) completeProofs(ctx context.Context) {
	state := r.Archive.GetState()
	for _, entry := range r.Archive.List() {
		number, isUnproven := replication.GetUnprovenNumber(entry)
		if !isUnproven || number >= state.Version().Size {
			continue
		}
		if err := r.completeProof(ctx, state, entry.ID, number); err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrNotFound) {
			r.Logger.Warn("completing a block's proof failed; retrying later", "number", number, "error", err)
		}
	}
}

func (r *Repairer) completeProof(ctx context.Context, state *commitment.State, id content.ID, number uint64) error {
	finalHash, tileProof, err := r.resolveFinalBlock(ctx, state, number)
	switch {
	case err != nil:
		return err
	case content.BlockID(finalHash) != id:
		return r.Archive.Discard(id)
	case tileProof == nil:
		return nil
	}
	stored, err := r.Archive.ReadRecord(id)
	if err != nil {
		return err
	}
	stored.TileProof = tileProof
	return r.Archive.WriteRecords([]*record.Record{stored})[0]
}

// resolveFinalBlock returns the hash of a final block, and its in-tile proof if the tile is full.
func (r *Repairer) resolveFinalBlock(ctx context.Context, state *commitment.State, number uint64) (ledger.Hash, []ledger.Hash, error) {
	if hash, isRecent := state.GetHash(number); isRecent {
		tileProof, _ := state.GetTileProof(number)
		return hash, tileProof, nil
	}
	key := content.Key{Kind: content.KindTile, Reference: content.ByNumber(number / commitment.TileSize)}
	tile, err := r.Fetch(ctx, fetch.Request{Key: key, Purpose: wire.PurposeBulk})
	if err != nil {
		return ledger.Hash{}, nil, err
	}
	offset := int(number % commitment.TileSize)
	return tile.TileHashes[offset], commitment.ProveInTile(tile.TileHashes, offset), nil
}
