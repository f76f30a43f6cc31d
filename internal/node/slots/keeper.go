// Package slots keeps a sixteenth of the newest blocks in a node's memory: those whose number
// ends in the bits with which the node's ID starts. A client can thus compute who holds a recent block.
//
// The owners of a new block announce it to a few nodes of its slot, and the others pull it from each other, so each
// receives and sends about one copy in a mesh of any size. Slot copies never count as saved. See journal/slots.md.
package slots

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

const (
	// MinNodeCount is the smallest mesh with slots. In a smaller one a slot has under 4 nodes, and a quarter of all
	// own each block.
	MinNodeCount = 64
	// minUplinkRate is 8 Mbit/s. A slower holder delays its readers more than its nearness gains them.
	minUplinkRate = 1_000_000
	// A rate that is low for up to maxSlowChecks seconds only drains a queue.
	maxSlowChecks = 3
	// Fills may download fillRate bytes per second, 16 times what 1.1 MB blocks need, after a burst of one whole
	// window.
	fillRate  = 90_000
	fillBurst = maxHeldSize
	// fillCost is the bytes that a fill is charged for its control messages.
	fillCost = 10_000
)

// Node is the parts of a node that a Keeper works with.
type Node struct {
	PublicKey [32]byte
	Endpoint  *transport.Endpoint
	Table     *routing.Table
	// Directory is that of the node's other fetches.
	Directory fetch.Directory
	GetState  func() *commitment.State
	// IsStored reports whether the node serves a block from its disk, and IsOwned whether it does or will be offered
	// it.
	IsStored, IsOwned func(content.ID) bool
	// GetUplinkRate is in bytes per second.
	GetUplinkRate func() float64
	// IsInService is false while the node is unreachable, leaving or short of its monthly upload.
	IsInService func() bool
}

// Keeper has a node's slot. It is safe for concurrent use.
type Keeper struct {
	// ReceivedBytes and StoredBytes count the payload bytes that fills received and kept.
	ReceivedBytes, StoredBytes atomic.Uint64
	// OwnerFillCount counts the fills that have turned to the owners, and FailedFillCount those that brought no block.
	OwnerFillCount, FailedFillCount atomic.Uint64

	node       Node
	budget     *rate.Limiter
	start      atomic.Uint64
	isEligible atomic.Bool
	// slowCheckCount counts the latest consecutive checks below minUplinkRate.
	slowCheckCount atomic.Uint64
	needsPlanning  timing.Signal
	// blockAdded is notified when a block can be offered.
	blockAdded timing.Signal

	mutex  sync.Mutex
	window window
}

// New returns a keeper without blocks.
func New(node Node) *Keeper {
	return &Keeper{
		node:   node,
		budget: rate.NewLimiter(fillRate, fillBurst),
		window: window{slot: wire.GetNodeSlot(node.Table.GetPosition())},
	}
}

// HasSlots reports whether the mesh of table is large enough for slots.
func HasSlots(table *routing.Table) bool { return table.CountKnownNodes() >= MinNodeCount }

// ObserveState tells the keeper that the node has adopted a state. It does not block.
func (k *Keeper) ObserveState() { k.needsPlanning.Notify() }

// ObserveRecord tells the keeper that the node has stored a record. It does not block.
func (k *Keeper) ObserveRecord(stored *record.Record) {
	if stored.IsTile {
		return
	}
	k.announceBlock(stored)
	if wire.GetBlockSlot(stored.Number) == wire.GetNodeSlot(k.node.Table.GetPosition()) {
		k.needsPlanning.Notify()
	}
}

// GetStart returns what the node advertises. It is 0 until Run has begun.
func (k *Keeper) GetStart() wire.SlotStart {
	if !k.isEligible.Load() {
		return 0
	}
	return wire.SlotStart(k.start.Load())
}

// UpdateEligibility decides whether the node keeps a slot. Call it once per second.
func (k *Keeper) UpdateEligibility() {
	if k.node.GetUplinkRate() >= minUplinkRate {
		k.slowCheckCount.Store(0)
	} else {
		k.slowCheckCount.Add(1)
	}
	slowCount := k.slowCheckCount.Load()
	isFast := slowCount == 0 || k.isEligible.Load() && slowCount <= maxSlowChecks
	isEligible := isFast && HasSlots(k.node.Table) && k.node.IsInService()
	if k.isEligible.Swap(isEligible) != isEligible {
		k.needsPlanning.Notify()
	}
}

// FindEntry returns the complete or partial copy of block id, or nil.
func (k *Keeper) FindEntry(id content.ID) *cache.Entry {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	found := k.window.findBlock(id)
	if found == nil {
		return nil
	}
	if found.fill != nil {
		partial, _ := found.fill.GetEntry()
		return partial
	}
	return found.entry
}

// IsSpreading reports whether block number is so new that its slot is probably still fetching it.
func (k *Keeper) IsSpreading(number uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return number >= k.window.firstSpreadingNumber && time.Now().Before(k.window.spreadEnd)
}

// FindFill returns the running fill of block id, or nil.
func (k *Keeper) FindFill(id content.ID) *cache.Fill {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if found := k.window.findBlock(id); found != nil {
		return found.fill
	}
	return nil
}

// Usage is the state of a node's slot.
type Usage struct {
	// HeldCount blocks of the window are in memory or on disk, and MissingCount are not.
	HeldCount, MissingCount int
	// MemorySize is the bytes of those in memory.
	MemorySize int
}

// GetUsage returns the current usage.
func (k *Keeper) GetUsage() (usage Usage) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, known := range k.window.blocks {
		if known.isHeld() {
			usage.HeldCount++
		} else if !known.isSkipped {
			usage.MissingCount++
		}
		if known.entry != nil {
			usage.MemorySize += known.entry.GetSize()
		}
	}
	return usage
}

// Run fetches the slot's blocks that are not committed yet, and all later ones, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.UpdateEligibility()
	k.mutex.Lock()
	k.window.firstNumber = k.node.GetState().Checkpoint().CommittedCount()
	k.mutex.Unlock()
	var fills sync.WaitGroup
	defer fills.Wait()
	for ctx.Err() == nil {
		needsPlanning := k.needsPlanning.GetChannel()
		var due <-chan time.Time
		if dueTime := k.planFills(ctx, &fills); !dueTime.IsZero() {
			due = time.After(time.Until(dueTime))
		}
		select {
		case <-needsPlanning:
		case <-due:
		case <-ctx.Done():
		}
	}
}

// planFills starts the fills that are due, and returns when the next one will be, or zero.
func (k *Keeper) planFills(ctx context.Context, fills *sync.WaitGroup) time.Time {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := time.Now()
	for _, removed := range k.window.applyState(k.node.GetState(), k.node.IsOwned, now) {
		if removed.cancelFill != nil {
			removed.cancelFill()
		}
	}
	for _, known := range k.window.blocks {
		known.isStored = k.node.IsStored(known.id)
	}
	if !k.isEligible.Load() {
		k.window.skipMissingBlocks()
	}
	k.start.Store(uint64(k.window.computeStart()))
	k.blockAdded.Notify()
	for {
		selected, dueTime := k.window.selectFill(now)
		if selected == nil {
			return dueTime
		}
		if !k.budget.AllowN(now, fillCost) {
			return now.Add(minRetryDelay)
		}
		fill := cache.NewFill()
		fillContext, cancel := context.WithCancel(ctx)
		known := &sources{Directory: k.node.Directory, found: make(chan []wire.Contact, maxSourceCount)}
		selected.fill = fill
		selected.sources = known
		selected.cancelFill = cancel
		fills.Go(func() {
			defer cancel()
			entry := k.fetchBlock(fillContext, selected.hash, fill, known)
			k.mutex.Lock()
			defer k.mutex.Unlock()
			k.window.finishFill(selected, entry, time.Now())
			k.needsPlanning.Notify()
		})
	}
}

// ServeWatch answers message, which is that of the validated request, unless wire.MaxSlotWait passes first.
func (k *Keeper) ServeWatch(ctx context.Context, request *transport.Request, message *wire.WatchSlot) {
	if k.GetStart() == 0 {
		request.Reply(&wire.SlotOffer{})
		return
	}
	ctx, cancel := context.WithTimeout(ctx, wire.MaxSlotWait)
	defer cancel()
	id := content.BlockID(message.Hash)
	canOffer := func() bool { return k.FindEntry(id) != nil || k.node.IsStored(id) }
	if k.blockAdded.WaitUntil(ctx, canOffer) {
		request.Reply(&wire.SlotOffer{IsOffered: true})
	}
}
