// Package tiles does the work that a node derives from tiles of block hashes: it
// completes the proofs of stored blocks, and audits the blocks of stored tiles.
package tiles

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// tileCheckInterval is far shorter than the 27 hours for which a tile stays recent.
const tileCheckInterval = 20 * time.Second

// Node is the parts of a node that a Follower and an Auditor work with.
type Node struct {
	Network *network.Config
	Archive *replication.Archive
	Table   *routing.Table
	Logger  *slog.Logger
	Fetch   func(context.Context, fetch.Request) (*fetch.Result, error)
}

// Follower keeps a node's records in step with the commitment.
type Follower struct {
	Node
	// IsDraining keeps the node from storing new tiles.
	IsDraining bool
}

// Run does the work that arises when blocks become final and tiles fill.
func (f *Follower) Run(ctx context.Context) {
	f.completeProofs(ctx)
	var checkedTileCount uint64
	timing.Repeat(ctx, tileCheckInterval, func() {
		f.completeProofs(ctx)
		state := f.Archive.GetState()
		checkedTileCount = max(checkedTileCount, state.FirstRecentNumber()/commitment.TileSize)
		for ; checkedTileCount < state.Version().Size/commitment.TileSize; checkedTileCount++ {
			f.storeOwnedTile(state, checkedTileCount)
		}
	})
}

// storeOwnedTile stores a recent tile from the state if the node is one of its
// owners, in case the bridge died before it published the tile.
func (f *Follower) storeOwnedTile(state *commitment.State, index uint64) {
	id, targetCopies := content.TileID(index), f.Network.ComputeTargetCopies(state.Version().Size)
	hashes, _ := state.GetTile(index)
	others := f.Table.FindHolders(id.Position(), targetCopies, time.Now())
	isOwner := len(others) < targetCopies || f.Archive.GetDistance(id.Position()) < others[targetCopies-1].Position^id.Position()
	if isOwner && !f.IsDraining && !f.Archive.Has(id) {
		// The store refuses a tile that is outside the radius or does not fit, and other owners take it.
		f.Archive.WriteRecords([]*record.Record{record.FromTile(index, hashes)})
	}
}

// completeProofs adds the in-tile proof to each stored block whose tile has
// filled, and deletes blocks that a reorganization replaced before they became final.
func (f *Follower) completeProofs(ctx context.Context) {
	state := f.Archive.GetState()
	for entry := range f.Archive.All() {
		number, isUnproven := replication.GetUnprovenNumber(entry)
		if !isUnproven || number >= state.Version().Size {
			continue
		}
		if err := f.completeProof(ctx, state, entry.ID, number); err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrNotFound) {
			f.Logger.Warn("completing a block's proof failed; retrying later", "number", number, "error", err)
		}
	}
}

func (f *Follower) completeProof(ctx context.Context, state *commitment.State, id content.ID, number uint64) error {
	finalHash, tileProof, err := f.resolveFinalBlock(ctx, state, number)
	switch {
	case err != nil:
		return err
	case content.BlockID(finalHash) != id:
		defer f.Archive.WithdrawRecords(id)()
		return f.Archive.Discard(id)
	case tileProof == nil:
		return nil
	}
	return f.Archive.AddTileProof(id, tileProof)
}

// resolveFinalBlock returns the hash of a final block, and its in-tile proof if the tile is full.
func (f *Follower) resolveFinalBlock(ctx context.Context, state *commitment.State, number uint64) (ledger.Hash, []ledger.Hash, error) {
	if hash, isRecent := state.GetHash(number); isRecent {
		tileProof, _ := state.GetTileProof(number)
		return hash, tileProof, nil
	}
	key := content.Key{Kind: content.KindTile, Reference: content.ByNumber(number / commitment.TileSize)}
	tile, err := f.Fetch(ctx, fetch.Request{Key: key, Purpose: wire.PurposeBulk})
	if err != nil {
		return ledger.Hash{}, nil, err
	}
	offset := int(number % commitment.TileSize)
	return tile.TileHashes[offset], commitment.ProveInTile(tile.TileHashes, offset), nil
}
