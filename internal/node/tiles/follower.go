// Package tiles does the work that a node derives from tiles of block hashes: it
// completes the proofs of stored blocks, and audits the blocks of stored tiles.
package tiles

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// checkInterval is the longest time between two passes. A missing tile is sought
	// again after minRetryDelay, which doubles up to checkInterval.
	checkInterval = 20 * time.Second
	minRetryDelay = time.Second
	// maxConcurrentFetches keeps an unavailable tile from delaying the others.
	maxConcurrentFetches = 4
	// relayPeriod is how long a retained tile remains for the peers that still have to make the same jump.
	relayPeriod = 10 * time.Minute
	// A node retains one tile that its own blocks do not need per capBytesPerSpareTile, which
	// is 3% of its cap, and at most maxSpareTileCount.
	capBytesPerSpareTile = 256 << 10
	maxSpareTileCount    = 2 * commitment.MaxUnprovenTileCount
	warningInterval      = 10 * time.Minute
)

// Node is the parts of a node that a Follower and an Auditor work with.
type Node struct {
	Network  *network.Config
	Archive  *replication.Archive
	Table    *routing.Table
	Logger   *slog.Logger
	Fetch    func(context.Context, fetch.Request) (*fetch.Result, error)
	Endpoint *transport.Endpoint
	Sender   *replication.Sender
	// LookUpPeers returns up to count other nodes, closest to position first.
	LookUpPeers func(ctx context.Context, position uint64, count int) []wire.Contact
}

// Follower keeps a node's records in step with the commitment.
type Follower struct {
	Node
	// isDraining keeps the node from storing new tiles, and from releasing retained ones.
	isDraining bool
	wakeups    chan struct{}
	warnings   rate.Sometimes

	observedMutex sync.Mutex
	observed      tileVersion
	// checkedTileCount tiles have been considered by storeOwnedTiles.
	checkedTileCount uint64
	// unstored has the retained tiles that the node has owned and could not store. It keeps
	// them when closer nodes join, because those get an old tile only by repair.
	unstored         map[uint64]bool
	handOffRetryTime time.Time
	// fetchFailureCounts has the failed attempts of obtainPendingTiles, by tile index.
	fetchFailureCounts map[uint64]int
}

// tileVersion changes whenever the full tiles of a state do.
type tileVersion struct {
	tileCount uint64
	signingID commitment.Hash
}

// NewFollower returns the follower of a node whose stored state is loaded.
func NewFollower(parts Node, isDraining bool) *Follower {
	f := &Follower{Node: parts, isDraining: isDraining, unstored: map[uint64]bool{}, wakeups: make(chan struct{}, 1), warnings: rate.Sometimes{Interval: warningInterval}}
	for _, tile := range f.listOldTiles() {
		f.unstored[tile.Index] = true // The previous run may have owned it.
	}
	f.retainRecentTiles()
	f.Archive.PendingTiles = replication.LoadPendingTiles(f.Archive, f.requestOwnedTile)
	f.ObserveState()
	return f
}

// retainRecentTiles restores the unstored tiles that the previous run had on disk only within its state.
func (f *Follower) retainRecentTiles() {
	state := f.Archive.GetState()
	for index := state.FirstRecentNumber() / commitment.TileSize; index < state.Version().Size/commitment.TileSize; index++ {
		hashes, _ := state.GetTile(index)
		if f.isAmongClosest(content.TileID(index)) && f.Archive.Keeper.IsTileRequired(wire.Tile{Index: index, Hashes: hashes}) {
			f.Archive.Keeper.RetainTile(index, hashes)
			f.unstored[index] = true
		}
	}
}

// ObserveState must follow each change of the state, also before Run. It retains the hashes
// that stored blocks need before a later state can drop them, and does no I/O.
func (f *Follower) ObserveState() {
	f.observedMutex.Lock()
	defer f.observedMutex.Unlock()
	state := f.Archive.GetState()
	current := tileVersion{state.Version().Size / commitment.TileSize, state.GetPolicy().ComputeSigningID()}
	if current == f.observed {
		return
	}
	f.observed = current
	f.Archive.ReviewProofs()
	f.schedulePass()
}

func (f *Follower) schedulePass() {
	select {
	case f.wakeups <- struct{}{}:
	default:
	}
}

// Run does the work that arises when blocks become final and tiles fill.
func (f *Follower) Run(ctx context.Context) {
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		delay, neededTile := checkInterval, f.Archive.GetOldestNeededTile()
		switch {
		case f.runPass(ctx):
			retryDelay = minRetryDelay
		case f.Archive.GetOldestNeededTile() != neededTile:
			delay, retryDelay = minRetryDelay, minRetryDelay // Bridges supply one tile after another.
		default:
			delay, retryDelay = retryDelay, min(2*retryDelay, checkInterval)
		}
		select {
		case <-ctx.Done():
		case <-f.wakeups:
		case <-time.After(delay):
		}
	}
}

// runPass reports whether the node has every tile that its blocks need.
func (f *Follower) runPass(ctx context.Context) bool {
	if !f.isDraining {
		f.obtainPendingTiles(ctx)
		f.storeExcessTiles()
	}
	f.storeOwnedTiles() // A tile resolves 256 numbers, so it gets free space before the proofs do.
	unproven, missingIndexes := f.Archive.ReviewProofs()
	if len(missingIndexes) > 0 {
		if err := f.fetchTiles(ctx, missingIndexes); err != nil && ctx.Err() == nil {
			f.warnings.Do(func() { f.Logger.Warn("stored blocks lack their tile; requesting it from bridges", "error", err) })
		}
		unproven, missingIndexes = f.Archive.ReviewProofs()
	}
	if !f.isDraining {
		f.releaseTiles(unproven)
	}
	if err := errors.Join(f.completeProofs(unproven), f.Archive.Keeper.PersistTiles()); err != nil {
		f.warnings.Do(func() { f.Logger.Warn("storing block proofs failed; serving them from memory", "error", err) })
	}
	f.handOffUncoveredTile(ctx)
	return len(missingIndexes) == 0
}

// storeOwnedTiles stores the new and the retained tiles of which the node is an owner, in
// case no bridge publishes them. The archive retains those that it cannot store.
func (f *Follower) storeOwnedTiles() {
	if f.isDraining || f.Archive.IsSpaceReserved(time.Now()) {
		return
	}
	state := f.Archive.GetState()
	var tiles []*record.Record
	for _, retained := range f.Archive.Keeper.ListRetainedTiles() {
		isChecked := retained.Index < f.checkedTileCount || retained.Index*commitment.TileSize < state.FirstRecentNumber()
		if f.unstored[retained.Index] && !f.Archive.Has(retained.ID) || isChecked && f.isOwnedAndMissing(retained.ID) {
			tiles = append(tiles, record.FromTile(retained.Index, retained.Hashes))
		}
	}
	f.checkedTileCount = max(f.checkedTileCount, state.FirstRecentNumber()/commitment.TileSize)
	for ; f.checkedTileCount < state.Version().Size/commitment.TileSize; f.checkedTileCount++ {
		if hashes, _ := state.GetTile(f.checkedTileCount); f.isOwnedAndMissing(content.TileID(f.checkedTileCount)) {
			tiles = append(tiles, record.FromTile(f.checkedTileCount, hashes))
		}
	}
	clear(f.unstored)
	for index, err := range f.Archive.WriteOutsideReserve(tiles, nil) {
		f.unstored[tiles[index].Number] = err != nil && !f.Archive.Has(tiles[index].ID())
	}
}

func (f *Follower) isOwnedAndMissing(id content.ID) bool {
	return f.Archive.Covers(id.Position()) && !f.Archive.Has(id) && f.isAmongClosest(id)
}

// isAmongClosest reports whether the node would own id if its radius covered it.
func (f *Follower) isAmongClosest(id content.ID) bool {
	targetCopies := f.Network.ComputeTargetCopies(f.Archive.GetState().Version().Size)
	return f.Table.IsAmongClosest(id.Position(), targetCopies, time.Now())
}

// fetchTiles retains the tiles that the store or the mesh has.
func (f *Follower) fetchTiles(ctx context.Context, indexes []uint64) error {
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentFetches)
	for _, index := range indexes {
		fetches.Go(func() error {
			hashes, err := f.readTile(ctx, index)
			if err == nil {
				err = f.Archive.GetState().CheckTile(index, hashes)
			}
			if err == nil {
				f.Archive.Keeper.RetainTile(index, hashes)
			}
			return err
		})
	}
	return fetches.Wait()
}

func (f *Follower) readTile(ctx context.Context, index uint64) ([]commitment.Hash, error) {
	if stored, err := f.Archive.ReadServedRecord(content.TileID(index)); err == nil {
		return commitment.SplitHashes(stored.Payload), nil
	}
	tile, err := f.Fetch(ctx, fetch.Request{Key: content.Key{Kind: content.KindTile, Reference: content.ByNumber(index)}, Purpose: wire.PurposeBulk})
	if err != nil {
		return nil, err
	}
	return tile.TileHashes, nil
}

func (f *Follower) countSpareTiles() int64 {
	return min(f.Archive.GetUsage().CapBytes/capBytesPerSpareTile, maxSpareTileCount)
}

// releaseTiles keeps the tiles of unproven, and the oldest others that peers or readers can need.
// The oldest matter, because a mesh that is full saves no later blocks.
func (f *Follower) releaseTiles(unproven map[uint64][]store.Entry) {
	spareCount := f.countSpareTiles()
	for _, tile := range f.Archive.Keeper.ListRetainedTiles() {
		switch {
		case len(unproven[tile.Index]) > 0:
		case f.unstored[tile.Index] && f.Archive.Has(tile.ID):
			f.Archive.Keeper.ReleaseTile(tile.Index) // Repair has delivered its record.
		case spareCount > 0 && (time.Since(tile.Since) < relayPeriod || f.unstored[tile.Index]):
			spareCount--
		case f.unstored[tile.Index] && f.Archive.Keeper.IsTileRequired(tile.Tile):
		default:
			f.Archive.Keeper.ReleaseTile(tile.Index)
		}
	}
}

// completeProofs stores the in-tile proof of each block whose tile has filled, as far as space
// permits, and deletes blocks that a reorganization replaced before they became final.
func (f *Follower) completeProofs(unproven map[uint64][]store.Entry) error {
	state := f.Archive.GetState()
	for index, entries := range unproven {
		hashes, isRetained := f.Archive.Keeper.GetRetainedTile(index)
		for _, entry := range entries {
			var err error
			number, _ := replication.GetUnprovenNumber(entry)
			switch hash, isKnown := f.Archive.GetBlockHash(state, number); {
			case !isKnown || number >= state.Version().Size:
			case content.BlockID(hash) != entry.ID:
				restore := f.Archive.WithdrawRecords(entry.ID)
				err = f.Archive.Discard(entry.ID)
				restore()
			case isRetained && hashes[number%commitment.TileSize] == hash:
				err = f.Archive.AddTileProof(entry.ID, commitment.ProveInTile(hashes, int(number%commitment.TileSize)))
			}
			if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrFull) {
				return err
			}
		}
	}
	return nil
}
