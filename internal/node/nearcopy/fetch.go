package nearcopy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// copyRecord fetches and stores one record, and returns the payload bytes that it received.
func (k *Keeper) copyRecord(ctx context.Context, missing missingRecord) (int, error) {
	fetchRecord, receivedBytes := k.fetchBlock, new(atomic.Uint64)
	if missing.tag == tileTag {
		fetchRecord = k.fetchTile
	}
	result, err := fetchRecord(ctx, missing.number, receivedBytes)
	if err == nil {
		err = k.storeCopy(result.BuildRecord())
	}
	if k.ReceivedBytes.Add(receivedBytes.Load()); err != nil {
		k.Logger.Debug("a near copy failed", "number", missing.number, "is_tile", missing.tag == tileTag, "error", err)
	}
	return int(receivedBytes.Load()), err
}

func (k *Keeper) fetchBlock(ctx context.Context, number uint64, receivedBytes *atomic.Uint64) (_ *fetch.Result, err error) {
	hash, isRecent := k.Archive.GetState().GetSignedHash(number)
	if !isRecent {
		tile := k.lastTile.Load()
		if tile == nil || tile.Number != number/commitment.TileSize {
			if tile, err = k.fetchTile(ctx, number/commitment.TileSize, receivedBytes); err != nil {
				return nil, err
			}
			k.lastTile.Store(tile)
		}
		hash = tile.TileHashes[number%commitment.TileSize]
	}
	return k.fetchFromOwners(ctx, content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)}, content.BlockID(hash), receivedBytes)
}

func (k *Keeper) fetchTile(ctx context.Context, index uint64, receivedBytes *atomic.Uint64) (*fetch.Result, error) {
	return k.fetchFromOwners(ctx, content.Key{Kind: content.KindTile, Reference: content.ByNumber(index)}, content.TileID(index), receivedBytes)
}

// fetchFromOwners does not start from a referral, because that names near nodes that may lack the same record.
func (k *Keeper) fetchFromOwners(ctx context.Context, key content.Key, id content.ID, receivedBytes *atomic.Uint64) (*fetch.Result, error) {
	owners := routing.SampleSlice(k.Table.FindHolders(id.Position(), network.SavedCopies, time.Now()), network.SavedCopies)
	return k.Fetch(ctx, fetch.Request{Key: key, Seeds: owners, Purpose: wire.PurposeBulk, Cause: transport.CauseFill, MaxRounds: 1, PayloadBytes: receivedBytes})
}
