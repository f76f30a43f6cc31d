package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// A node caches a record that it was asked for this often. A block costs as
	// much to fetch as 4 reads of the reference mix; a tile costs 8 kB.
	blockDemandThreshold = 8
	tileDemandThreshold  = 1
	// demandHalfLife is about how long a recent block keeps its popularity rank.
	demandHalfLife     = time.Minute
	trackedRecordCount = 2048
	maxConcurrentFills = 8
	fillTimeout        = 10 * time.Second
	// Fills may download fillRate bytes per second, twice the growth of a ledger
	// of 1.1 MB blocks, so requests cannot make a node download without bound.
	fillRate  = 200_000
	fillBurst = 8 << 20
)

// FetchFunction fetches a verified piece from the mesh.
type FetchFunction func(context.Context, fetch.Request) (*fetch.Result, error)

// Filler caches the records that a node is often asked for but does not own.
// Clients ask the nodes that they know closest to a key, and overloaded nodes
// redirect them further out, so a key's serving set widens with its demand. A
// Filler is safe for concurrent use.
type Filler struct {
	*Cache
	// ReceivedBytes and StoredBytes count the payload bytes that fills received and cached.
	ReceivedBytes, StoredBytes atomic.Uint64

	ctx    context.Context
	fetch  FetchFunction
	budget *rate.Limiter

	mutex     sync.Mutex
	demands   *simplelru.LRU[content.ID, timing.DecayingSum]
	active    map[content.ID]struct{}
	tipDemand timing.DecayingSum
	// prefetchedCount is the number of committed blocks that PrefetchTip has seen.
	prefetchedCount uint64
}

// NewFiller returns a filler with a cache of capacity bytes. Its fills stop when ctx ends.
func NewFiller(ctx context.Context, capacity int, fetchPiece FetchFunction) *Filler {
	filler := &Filler{
		Cache: New(capacity), ctx: ctx, fetch: fetchPiece, tipDemand: timing.DecayingSum{HalfLife: demandHalfLife},
		budget: rate.NewLimiter(fillRate, fillBurst), active: make(map[content.ID]struct{}),
	}
	filler.demands, _ = simplelru.NewLRU[content.ID, timing.DecayingSum](trackedRecordCount, nil)
	return filler
}

// ObserveMiss counts a request for a record that the node lacks. key fetches the whole record.
func (f *Filler) ObserveMiss(id content.ID, key content.Key, now time.Time) {
	threshold := float64(blockDemandThreshold)
	if key.Kind == content.KindTile {
		threshold = tileDemandThreshold
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	demand, _ := f.demands.Get(id)
	demand.HalfLife = demandHalfLife
	demand.AddValue(1, now)
	if demand.GetValue(now) < threshold {
		f.demands.Add(id, demand)
		return
	}
	f.demands.Remove(id)
	go f.cacheRecord(id, fetch.Request{Key: key})
}

// cacheRecord caches a record, unless its transfer is already running or the budget is spent.
func (f *Filler) cacheRecord(id content.ID, request fetch.Request) {
	if !f.beginFill(id) {
		return
	}
	defer f.endFill(id)
	ctx, cancel := context.WithTimeout(f.ctx, fillTimeout)
	defer cancel()
	var receivedBytes atomic.Uint64
	request.Purpose, request.MaxRounds, request.PayloadBytes = wire.PurposeCache, 1, &receivedBytes
	if result, err := f.fetch(ctx, request); err == nil {
		entry := NewEntry(result.BuildRecord())
		f.Add(id, entry)
		f.StoredBytes.Add(uint64(len(entry.Payload)))
	}
	f.ReceivedBytes.Add(receivedBytes.Load())
	f.budget.ReserveN(time.Now(), int(min(receivedBytes.Load(), fillBurst)))
}

func (f *Filler) beginFill(id content.ID) bool {
	// A lookup costs traffic even if the record does not exist.
	const lookupCost = 10_000
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isActive := f.active[id]; isActive || len(f.active) == maxConcurrentFills || f.Get(id) != nil || !f.budget.AllowN(time.Now(), lookupCost) {
		return false
	}
	f.active[id] = struct{}{}
	return true
}

func (f *Filler) endFill(id content.ID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.active, id)
}
