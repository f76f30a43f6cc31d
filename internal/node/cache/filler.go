package cache

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	maxConcurrentFills = 8
	fillTimeout        = 15 * time.Second
	// fillRoundCount rounds span the time from a checkpoint until the owners have its block.
	fillRoundCount = 3
	// Fills may download fillRate bytes per second, twice the growth of a ledger
	// of 1.1 MB blocks, so requests cannot make a node download without bound.
	fillRate  = 200_000
	fillBurst = 8 << 20
	// A transfer that lasts slowFillTime at under slowFillRate bytes per second shows that its holders have no capacity
	// to spare. Misses then start no fill for fillPause, or fills would sustain the overload whose demand has started them.
	slowFillTime, slowFillRate, fillPause = 2 * time.Second, 50_000, 30 * time.Second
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

// fill is a running download.
type fill struct {
	// started is closed when the first segment has verified, or the fill has ended. Only then may others read partial.
	started chan struct{}
	// partial is nil if the fill serves no segments.
	partial *Entry
}

// Filler caches the records that a node is often asked for but does not own.
// Overloaded holders redirect wallets to other nodes, so a key's serving set widens
// with its demand. A fill is an ordinary fetch whose segments are served as soon as
// they verify, so the fills of one block form a swarm. A Filler is safe for concurrent use.
type Filler struct {
	*Cache
	// ReceivedBytes and StoredBytes count the payload bytes that fills received and cached.
	ReceivedBytes, StoredBytes atomic.Uint64

	ctx              context.Context
	network          Network
	hasSpareCapacity func() bool
	budget           *rate.Limiter

	mutex    sync.Mutex
	demand   demand
	active   map[content.ID]*fill
	tipVotes votes
	pauseEnd time.Time
	// The latest tipRequestCount of those requests were for block tipNumber.
	tipNumber, tipRequestCount uint64
	// prefetchedCount is the number of committed blocks that PrefetchTip has seen.
	prefetchedCount uint64
}

// NewFiller returns a filler with a cache of capacity bytes. Its fills start only while hasSpareCapacity, and stop when ctx ends.
func NewFiller(ctx context.Context, capacity int, network Network, hasSpareCapacity func() bool) *Filler {
	return &Filler{
		Cache: New(capacity), ctx: ctx, network: network, hasSpareCapacity: hasSpareCapacity,
		budget: rate.NewLimiter(fillRate, fillBurst), demand: newDemand(), active: make(map[content.ID]*fill),
	}
}

// ObserveMiss counts miss as demand.
func (f *Filler) ObserveMiss(miss Miss, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.active[miss.ID] == nil && f.demand.addMiss(miss, now) && !now.Before(f.pauseEnd) {
		f.startFill(miss.ID, miss.Key, miss.Seeds...)
	}
}

// InvitePeers asks peers to cache the block with the given hash, from which this node turns wallets away.
func (f *Filler) InvitePeers(hash ledger.Hash, peers []wire.Contact) {
	for _, peer := range peers {
		if call, err := f.network.Endpoint.WithCause(transport.CauseFill).Start(peer, &wire.Get{Hash: &hash, CacheKey: &f.network.NodeKey}, 0, func(transport.Fragment) {}); err == nil {
			call.Close()
		}
	}
}

// FindEntry returns the partial or complete entry of the record id, or nil. If a fill
// has yet to get its first segment, it returns a channel that is closed once it has, or has failed.
func (f *Filler) FindEntry(id content.ID) (_ *Entry, started <-chan struct{}) {
	f.mutex.Lock()
	running := f.active[id] // A fill adds its complete entry before it ends.
	f.mutex.Unlock()
	if entry := f.Get(id); entry != nil || running == nil {
		return entry, nil
	}
	select {
	case <-running.started:
		return running.partial, nil
	default:
		return nil, running.started
	}
}

// startFill caches a record, unless its transfer is already running or the budget is spent. It requires f.mutex.
func (f *Filler) startFill(id content.ID, key content.Key, seeds ...wire.Contact) {
	if f.active[id] == nil && len(f.active) < maxConcurrentFills && f.Get(id) == nil && f.hasSpareCapacity() && f.budget.AllowN(time.Now(), lookupCost) {
		f.active[id] = &fill{started: make(chan struct{})}
		go f.cacheRecord(id, key, seeds, f.active[id])
	}
}

func (f *Filler) cacheRecord(id content.ID, key content.Key, seeds []wire.Contact, running *fill) {
	ctx, cancel := context.WithTimeout(f.ctx, fillTimeout)
	defer cancel()
	var receivedBytes atomic.Uint64
	var starting sync.Once
	startTime := time.Now()
	request := fetch.Request{
		Key: key, Purpose: wire.PurposeCache, Cause: transport.CauseFill, CacheKey: &f.network.NodeKey, MaxRounds: fillRoundCount, PayloadBytes: &receivedBytes,
		OnSegment: func(segment fetch.Segment) {
			starting.Do(func() {
				// The size is still a claim.
				if key.Kind == content.KindBlock && segment.Manifest.PayloadSize <= fillBurst && content.CanRelayManifest(key.Kind, segment.EncodedManifest) {
					running.partial = newPartialEntry(segment.Encoding)
				}
				close(running.started)
			})
			if running.partial != nil {
				running.partial.addSegment(segment)
			}
		},
	}
	// A referral is in random order, so simultaneous fills start at different owners.
	owners, _ := f.network.Table.SelectReferral(id.Position(), network.SavedCopies, network.SavedCopies, routing.SharedRandom, time.Now())
	request.Seeds = append(seeds, owners...)
	if result, err := f.network.Fetcher.Fetch(ctx, f.network.Endpoint, request); err == nil {
		// The record is compressed again, because a peer's payload can carry padding or other boundaries.
		downloaded := result.BuildRecord()
		downloaded.Header = slices.Clone(downloaded.Header)
		entry := NewEntry(downloaded)
		if running.partial != nil && bytes.Equal(running.partial.Payload, entry.Payload) {
			entry.Checksum = running.partial.Checksum // Its readers may return after their sessions have ended.
		}
		f.Add(id, entry)
		f.StoredBytes.Add(uint64(len(downloaded.Payload)))
	} else {
		f.budget.ReserveN(time.Now(), failureCost)
	}
	if starting.Do(func() { close(running.started) }); running.partial != nil {
		running.partial.endFill()
	}
	f.ReceivedBytes.Add(receivedBytes.Load())
	f.budget.ReserveN(time.Now(), int(min(receivedBytes.Load(), fillBurst)))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.active, id)
	if size, duration := receivedBytes.Load(), time.Since(startTime); size > 0 && duration >= slowFillTime && float64(size) < slowFillRate*duration.Seconds() {
		f.pauseEnd = time.Now().Add(fillPause)
	}
}
