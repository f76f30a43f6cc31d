package cache

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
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
	// A transfer that lasts slowFillTime at under slowFillRate bytes per second shows that its holders have no
	// capacity to spare. Invitations then start no fill for fillPause, or fills would sustain the overload whose
	// demand has started them.
	slowFillTime, slowFillRate, fillPause = 2 * time.Second, 50_000, 30 * time.Second
	// A fill is charged lookupCost bytes for its control messages, and failureCost more if it searches in vain.
	lookupCost, failureCost = 10_000, 100_000
	// Anybody can send invitations, so one host starts one fill per invitationInterval. A node remembers
	// trackedHostCount hosts.
	invitationInterval = 90 * time.Second
	trackedHostCount   = 2048
)

// Network is the parts of a node through which a Filler reaches the mesh.
type Network struct {
	NodeKey  [32]byte
	Endpoint *transport.Endpoint
	Table    *routing.Table
	Fetcher  *fetch.Fetcher
}

// Invitation is the request of a holder, which turns wallets away, to cache a block that the node lacks.
type Invitation struct {
	Hash   ledger.Hash
	Sender netip.AddrPort
	// Seeds are asked before the owners. Their addresses must be validated, because a fill sends more than the
	// amplification limit.
	Seeds []wire.Contact
}

// Filler caches the blocks for which overloaded holders invite the node. They redirect
// wallets to it, so a block's serving set widens with its demand. A Filler is safe for concurrent use.
type Filler struct {
	*Cache
	// ReceivedBytes and StoredBytes count the payload bytes that fills received and cached.
	ReceivedBytes, StoredBytes atomic.Uint64

	ctx              context.Context
	network          Network
	hasSpareCapacity func() bool
	budget           *rate.Limiter

	mutex sync.Mutex
	// acceptTimes has the latest accepted invitation of each host.
	acceptTimes *simplelru.LRU[netip.AddrPort, time.Time]
	active      map[content.ID]*Fill
	pauseEnd    time.Time
	// successorHash is that of the latest ScheduleSuccessor that took effect.
	successorHash ledger.Hash
}

// NewFiller returns a filler with a cache of capacity bytes. Its fills start only while hasSpareCapacity, and stop
// when ctx ends.
func NewFiller(ctx context.Context, capacity int, network Network, hasSpareCapacity func() bool) *Filler {
	acceptTimes, _ := simplelru.NewLRU[netip.AddrPort, time.Time](trackedHostCount, nil) // It fails only if the size is not positive.
	return &Filler{
		Cache: New(capacity), ctx: ctx, network: network, hasSpareCapacity: hasSpareCapacity,
		budget: rate.NewLimiter(fillRate, fillBurst), acceptTimes: acceptTimes, active: make(map[content.ID]*Fill),
	}
}

// AcceptInvitation starts a fill, unless the block's is running, or the node's budget or that of the sender's host is
// spent. It reports whether it has.
func (f *Filler) AcceptInvitation(invitation Invitation, now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	host := wire.GetSenderKey(invitation.Sender)
	if !f.isHostDue(host, now) || !f.startFill(invitation, now) {
		return false
	}
	f.acceptTimes.Add(host, now)
	return true
}

// isHostDue reports whether host may start another fill. It requires f.mutex.
func (f *Filler) isHostDue(host netip.AddrPort, now time.Time) bool {
	acceptTime, _ := f.acceptTimes.Peek(host)
	return now.Sub(acceptTime) >= invitationInterval
}

// startFill reports whether it has started a fill. It requires f.mutex.
func (f *Filler) startFill(invitation Invitation, now time.Time) bool {
	id := content.BlockID(invitation.Hash)
	if now.Before(f.pauseEnd) || f.active[id] != nil || len(f.active) >= maxConcurrentFills || f.Get(id) != nil {
		return false
	}
	if !f.hasSpareCapacity() || !f.budget.AllowN(now, lookupCost) {
		return false
	}
	f.active[id] = NewFill()
	go f.cacheBlock(invitation, f.active[id])
	return true
}

// InvitePeers asks peers to cache the block with the given hash, from which this node turns wallets away. A node that is
// short of CPU asks none: its transfers are then slow for that reason, and each fill would be one more.
func (f *Filler) InvitePeers(hash ledger.Hash, peers []wire.Contact) {
	if f.network.Endpoint.IsShortOfCPU() {
		return
	}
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
	return running.GetEntry()
}

func (f *Filler) cacheBlock(invitation Invitation, running *Fill) {
	ctx, cancel := context.WithTimeout(f.ctx, fillTimeout)
	defer cancel()
	var receivedBytes atomic.Uint64
	id := content.BlockID(invitation.Hash)
	startTime := time.Now()
	// A referral is in random order, so simultaneous fills start at different owners.
	owners, _ := f.network.Table.SelectReferral(id.Position(), network.SavedCopies, network.SavedCopies, routing.SharedRandom, time.Now())
	result, _ := f.network.Fetcher.Fetch(ctx, f.network.Endpoint, fetch.Request{
		Key: content.Key{Kind: content.KindBlock, Reference: content.ByHash(invitation.Hash)}, Seeds: append(invitation.Seeds, owners...),
		Purpose: wire.PurposeCache, Cause: transport.CauseFill, CacheKey: &f.network.NodeKey, MaxRounds: fillRoundCount,
		PayloadBytes: &receivedBytes, OnSegment: running.AddSegment,
	})
	if entry := running.Finish(result); entry != nil {
		f.Add(id, entry)
		f.StoredBytes.Add(uint64(len(entry.Payload)))
	} else {
		f.budget.ReserveN(time.Now(), failureCost)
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
