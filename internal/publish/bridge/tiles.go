package bridge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	tilesFileName = "skipped-tiles.json"
	// tileRetryInterval is the least time between two attempts to publish one tile.
	tileRetryInterval = 30 * time.Second
)

type tilesDocument struct {
	Version int      `json:"version"`
	Indexes []uint64 `json:"tile_indexes"`
}

// neededTiles holds the tiles that a bridge publishes whatever its range, because nodes
// cannot prove their blocks without them. It is safe for concurrent use.
//
// Invariant: a tile that a state makes the nodes skip is on disk before that state can be
// offered, and until the tile is saved. Only nodes that request no tiles depend on this.
type neededTiles struct {
	path string

	mutex sync.Mutex
	state *commitment.State
	// meshSize is the median final size of the nodes in the last crawl, which ignores a minority of false claims.
	meshSize    uint64
	hasMeshSize bool
	// isSaved has an entry for each skipped tile.
	isSaved       map[uint64]bool
	storedIndexes []uint64
	// requested are the tiles that nodes named in the last crawl, the most frequent first.
	requested  []uint64
	isInFlight map[uint64]bool
	retryTimes map[uint64]time.Time
}

func loadNeededTiles(directory string) (*neededTiles, error) {
	n := &neededTiles{
		path: filepath.Join(directory, tilesFileName), state: emptyState,
		isSaved: map[uint64]bool{}, isInFlight: map[uint64]bool{}, retryTimes: map[uint64]time.Time{},
	}
	var document tilesDocument
	if _, err := readDocument(n.path, &document, &document.Version); err != nil {
		return nil, fmt.Errorf("read %s (delete it, and run an audit to find missing tiles): %w", n.path, err)
	}
	n.storedIndexes = document.Indexes
	for _, index := range document.Indexes {
		n.isSaved[index] = false
	}
	return n, nil
}

func (n *neededTiles) observeState(state *commitment.State) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.state; state.Version().IsNewerThan(previous.Version()) {
		if n.state = state; previous.Checkpoint() != nil {
			n.addSkipped(previous.Version().Size) // The last crawl may predate it.
		}
	}
	return n.storeSkipped()
}

func (n *neededTiles) observeNodes(nodes []crawl.Node) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	requestCounts := map[uint64]int{}
	for _, node := range nodes {
		if node.Status != nil && node.Status.OldestNeededTile > 0 {
			requestCounts[node.Status.OldestNeededTile-1]++
		}
	}
	version, found := findMedianVersion(nodes)
	if n.hasMeshSize = found; found {
		n.meshSize = version.Size
	}
	// Ties are random, so that false requests cannot displace a true one in every crawl.
	n.requested = routing.SampleSlice(slices.Collect(maps.Keys(requestCounts)), len(requestCounts))
	slices.SortStableFunc(n.requested, func(a, b uint64) int { return cmp.Compare(requestCounts[b], requestCounts[a]) })
	n.requested = n.requested[:min(len(n.requested), max(commitment.MaxUnprovenTileCount-len(n.isInFlight), 0))]
	return n.storeSkipped()
}

// findMedianVersion returns the version with the median final size, among the nodes that show one.
func findMedianVersion(nodes []crawl.Node) (median wire.Version, found bool) {
	var versions []wire.Version
	for _, node := range nodes {
		if node.Status != nil && node.Status.Version.IsNewerThan(commitment.Version{}) {
			versions = append(versions, node.Status.Version)
		}
	}
	if len(versions) == 0 {
		return median, false
	}
	slices.SortFunc(versions, func(a, b wire.Version) int { return cmp.Compare(a.Size, b.Size) })
	return versions[len(versions)/2], true
}

func (n *neededTiles) getMeshSize() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.meshSize
}

// addSkipped adds the tiles in which a node with size final blocks can hold unproven blocks, if n.state omits their hashes.
func (n *neededTiles) addSkipped(size uint64) {
	first := size / commitment.TileSize
	for index := first; index < min(first+commitment.MaxUnprovenTileCount, n.state.FirstRecentNumber()/commitment.TileSize); index++ {
		if _, isKnown := n.isSaved[index]; !isKnown {
			n.isSaved[index] = false
		}
	}
}

// storeSkipped makes the file list the skipped tiles that are not saved. It fails only if the file lacks one of them.
func (n *neededTiles) storeSkipped() error {
	if n.hasMeshSize {
		n.addSkipped(n.meshSize)
	}
	indexes := n.listUnsaved()
	if slices.Equal(indexes, n.storedIndexes) {
		return nil
	}
	if err := writeDocument(n.path, tilesDocument{documentVersion, indexes}); err == nil {
		n.storedIndexes = indexes
	} else if slices.ContainsFunc(indexes, func(index uint64) bool { return !slices.Contains(n.storedIndexes, index) }) {
		return fmt.Errorf("save the skipped tiles: %w", err)
	}
	return nil
}

func (n *neededTiles) listUnsaved() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.isSaved)), func(index uint64) bool { return n.isSaved[index] })
}

func (n *neededTiles) listDue(now time.Time) []uint64 {
	maps.DeleteFunc(n.retryTimes, func(_ uint64, retryTime time.Time) bool { return !now.Before(retryTime) })
	indexes := slices.Compact(slices.Sorted(slices.Values(append(n.listUnsaved(), n.requested...))))
	return slices.DeleteFunc(indexes, func(index uint64) bool {
		return n.isInFlight[index] || !n.retryTimes[index].IsZero() || index >= n.state.Version().Size/commitment.TileSize
	})
}

// hasWork reports whether a tile is due or in flight, or whether that is not yet known.
func (n *neededTiles) hasWork(now time.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state.Checkpoint() == nil || len(n.isInFlight)+len(n.listDue(now)) > 0
}

// claimDue returns the tiles to publish under state. The caller must pass each to finishTile.
func (n *neededTiles) claimDue(state *commitment.State, now time.Time) []uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.state.Version().IsNewerThan(state.Version()) {
		return nil
	}
	indexes := n.listDue(now)
	for _, index := range indexes {
		n.isInFlight[index] = true
	}
	return indexes
}

func (n *neededTiles) finishTile(index uint64, isSaved bool, now time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.isInFlight, index)
	n.retryTimes[index] = now.Add(tileRetryInterval)
	if _, isSkipped := n.isSaved[index]; isSkipped && isSaved {
		n.isSaved[index] = true
	}
}

// feedNeededTiles passes the tiles of b.neededTiles to the scheduler.
func (b *bridge) feedNeededTiles(ctx context.Context) error {
	warnings := newWarningLimiter()
	for {
		state, changed, err := b.tracker.state.waitForValue(ctx)
		if err != nil {
			return err
		}
		for _, index := range b.neededTiles.claimDue(state, time.Now()) {
			hashes, err := b.readTile(ctx, index)
			if err != nil {
				hashes, err = b.collector.FetchTile(ctx, state, index)
			}
			if err != nil {
				warnings.Do(func() {
					b.Logger.Warn("nodes need a tile that the source and the signers lack", "tile_index", index, "error", err)
				})
				b.neededTiles.finishTile(index, false, time.Now())
				continue
			}
			select {
			case b.tasks <- b.newTileTask(index, hashes):
			case <-ctx.Done():
			}
		}
		waitForChange(ctx, changed, batchDelay)
	}
}

func (b *bridge) newTileTask(index uint64, hashes []commitment.Hash) *task {
	item, isSaved := replication.NewTileItem(index, hashes), false
	return &task{
		item: item, position: item.Describe().ID.Position(), priority: priorityLive,
		isRevoked:  func() bool { return false },
		onSaved:    func() { isSaved = true },
		onFinished: func() { b.neededTiles.finishTile(index, isSaved, time.Now()) },
	}
}
