package cache

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A node caches a block that blockDemandThreshold hosts have asked it for. A
	// block costs as much to fetch as 4 reads of the reference mix.
	blockDemandThreshold = 8
	// Two hosts suffice if holders have turned them away.
	redirectedWeight = blockDemandThreshold / 2
	// A tile costs 8 kB, and saves a round trip for 256 blocks.
	tileDemandThreshold = 2
	trackedRecordCount  = 2048
	trackedHostCount    = 256
	maxConcurrentFills  = 8
	fillTimeout         = 15 * time.Second
	// Fills may download fillRate bytes per second, twice the growth of a ledger
	// of 1.1 MB blocks, so requests cannot make a node download without bound.
	fillRate  = 200_000
	fillBurst = 8 << 20
	// A fill is charged lookupCost bytes for its control messages, and failureCost more if it searches in vain.
	lookupCost, failureCost = 10_000, 100_000
)

// Network is the parts of a node through which a Filler reaches the mesh.
type Network struct {
	NodeKey  [32]byte
	Endpoint *transport.Endpoint
	Table    *routing.Table
	Fetcher  *fetch.Fetcher
}

// downloadRecord pulls a block from its swarm. An ordinary fetch gets a tile, and a
// block whose swarm stalls because peers misbehave or a segment exceeds wire.MaxCreditSize.
func (n Network) downloadRecord(ctx context.Context, key content.Key, holding *Holding, soleHost netip.AddrPort, receivedBytes *atomic.Uint64) (*record.Record, error) {
	if hash, isBlock := key.Reference.Hash(); isBlock {
		pulled, receivedSize, err := pullBlock(ctx, n, hash, holding, soleHost)
		if receivedBytes.Add(uint64(receivedSize)); !errors.Is(err, errStalled) {
			return pulled, err
		}
	}
	result, err := n.Fetcher.Fetch(ctx, n.Endpoint, fetch.Request{Key: key, Purpose: wire.PurposeCache, MaxRounds: 1, PayloadBytes: receivedBytes})
	if err != nil {
		return nil, err
	}
	return result.BuildRecord(), nil
}

// Filler caches the records that a node is often asked for but does not own.
// Clients ask the nodes that they know closest to a key, and overloaded nodes
// redirect them further out, so a key's serving set widens with its demand. A
// Filler is safe for concurrent use.
type Filler struct {
	*Cache
	// ReceivedBytes and StoredBytes count the payload bytes that fills received and cached.
	ReceivedBytes, StoredBytes atomic.Uint64

	ctx       context.Context
	network   Network
	isEnabled func() bool
	budget    *rate.Limiter

	mutex   sync.Mutex
	demands *simplelru.LRU[content.ID, demand]
	// soleFillTimes has the latest fill that each host alone has started. It may start one per demandWindow.
	soleFillTimes *simplelru.LRU[netip.AddrPort, time.Time]
	active        map[content.ID]*Holding
	tipDemand     demand
	// prefetchedCount is the number of committed blocks that PrefetchTip has seen.
	prefetchedCount uint64
}

// NewFiller returns a filler with a cache of capacity bytes. Its fills start only while isEnabled, and stop when ctx ends.
func NewFiller(ctx context.Context, capacity int, network Network, isEnabled func() bool) *Filler {
	filler := &Filler{
		Cache: New(capacity), ctx: ctx, network: network, isEnabled: isEnabled,
		budget: rate.NewLimiter(fillRate, fillBurst), active: make(map[content.ID]*Holding),
	}
	filler.demands, _ = simplelru.NewLRU[content.ID, demand](trackedRecordCount, nil)
	filler.soleFillTimes, _ = simplelru.NewLRU[netip.AddrPort, time.Time](trackedHostCount, nil)
	return filler
}

func newBlockKey(hash ledger.Hash) content.Key {
	return content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)}
}

// ObserveMiss counts a request for a record that the node lacks. key fetches the whole record.
func (f *Filler) ObserveMiss(id content.ID, key content.Key, requester netip.AddrPort, isRedirected bool, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.active[id] != nil {
		return
	}
	added, threshold := vote{wire.GetSenderKey(requester), 1, now}, blockDemandThreshold
	if key.Kind == content.KindTile {
		threshold = tileDemandThreshold
	} else if isRedirected {
		added.weight = redirectedWeight
	}
	votes, _ := f.demands.Get(id)
	if votes.addVote(added, threshold); votes.sumWeights(now) >= threshold {
		f.demands.Remove(id)
		f.startFill(id, key, netip.AddrPort{})
		return
	}
	f.demands.Add(id, votes)
	if fillTime, _ := f.soleFillTimes.Peek(added.host); (isRedirected || key.Kind == content.KindTile) && now.Sub(fillTime) >= demandWindow {
		f.soleFillTimes.Add(added.host, now)
		f.startFill(id, key, added.host)
	}
}

// GetHolding returns what a running fill has of the record id, or nil if none runs.
func (f *Filler) GetHolding(id content.ID) *Holding {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.active[id]
}

// startFill caches a record, unless its transfer is already running or the budget is spent. It requires f.mutex.
// If soleHost is valid, a block is downloaded only after another host has confirmed that it is hot.
func (f *Filler) startFill(id content.ID, key content.Key, soleHost netip.AddrPort) {
	if f.active[id] == nil && len(f.active) < maxConcurrentFills && f.Get(id) == nil && f.isEnabled() && f.budget.AllowN(time.Now(), lookupCost) {
		f.active[id] = NewHolding()
		go f.cacheRecord(id, key, f.active[id], soleHost)
	}
}

func (f *Filler) cacheRecord(id content.ID, key content.Key, holding *Holding, soleHost netip.AddrPort) {
	ctx, cancel := context.WithTimeout(f.ctx, fillTimeout)
	defer cancel()
	var receivedBytes atomic.Uint64
	if downloaded, err := f.network.downloadRecord(ctx, key, holding, soleHost, &receivedBytes); err == nil {
		f.Add(id, NewEntry(downloaded))
		f.StoredBytes.Add(uint64(len(downloaded.Payload)))
	} else if !errors.Is(err, errUnconfirmed) {
		f.budget.ReserveN(time.Now(), failureCost)
	}
	f.ReceivedBytes.Add(receivedBytes.Load())
	f.budget.ReserveN(time.Now(), int(min(receivedBytes.Load(), fillBurst)))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.active, id)
}
