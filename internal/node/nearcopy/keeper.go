// Package nearcopy keeps cached copies of records in each region. A node holds a
// record if it is among the closest to it of the nodes with a short round trip from itself.
//
// It needs no message of its own. The hash index and the commitment state name every
// record of the neighborhood, and each copy is an ordinary verified fetch. Periodic sweeps
// widen the scope and fetch the missing records, and new blocks are fetched as they are signed.
// No failure of a peer starts a sweep or makes one faster.
package nearcopy

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

// Node is the parts of a node that a Keeper works with.
type Node struct {
	Archive          *replication.Archive
	Table            *routing.Table
	Prober           *routing.Prober
	Logger           *slog.Logger
	GetIndex         func() *commitment.Index
	GetStatus        func() wire.Status
	HasSpareCapacity func() bool
	Fetch            func(context.Context, fetch.Request) (*fetch.Result, error)
}

// Keeper maintains the near copies of a node.
type Keeper struct {
	Node
	// ReceivedBytes is the payload that fetches of near copies have received.
	ReceivedBytes atomic.Uint64
	// Backlog is the number of records that the latest sweep found missing and has not stored, unless they
	// do not fit. It is at least 1 until the node has listed them.
	Backlog atomic.Int64

	// scope is nil while the node fetches nothing.
	scope  atomic.Pointer[scope]
	radius atomic.Uint64
	// lastTile resolves the numbers of consecutive old blocks.
	lastTile atomic.Pointer[fetch.Result]
	// committedCount is that of the latest ObserveState.
	committedCount         atomic.Uint64
	tipWakeup, sweepWakeup chan struct{}
}

// New returns a keeper that advertises the copies on disk.
func New(node Node) *Keeper {
	keeper := &Keeper{Node: node, tipWakeup: make(chan struct{}, 1), sweepWakeup: make(chan struct{}, 1)}
	keeper.radius.Store(node.Archive.GetNearUsage().Reach)
	keeper.Backlog.Store(1)
	return keeper
}

// GetRadius returns wire.Status.NearRadius.
func (k *Keeper) GetRadius() uint64 {
	return k.radius.Load()
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { k.followTip(ctx) })
	k.runSweeps(ctx)
	tasks.Wait()
}

// ObserveState notes a state that the node has adopted. It does not block.
func (k *Keeper) ObserveState(state *commitment.State) {
	committedCount := state.Checkpoint().CommittedCount()
	if committedCount > k.committedCount.Swap(committedCount)+tipBlockCount {
		sendWakeup(k.sweepWakeup)
	}
	if k.GetRadius() > 0 {
		sendWakeup(k.tipWakeup)
	}
}

func sendWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

// setScope tells the near neighbors, which refer clients to this node, if the radius grows.
func (k *Keeper) setScope(current *scope, near []wire.Contact) {
	k.scope.Store(current)
	if radius := max(current.computeRadius(), k.Archive.GetNearUsage().Reach); radius > k.radius.Swap(radius) {
		routing.SortByDistance(near, k.Table.GetPosition())
		k.Prober.Announce(near...)
	}
}

// narrowScope leaves records to the near nodes that have appeared since the sweep began.
func (k *Keeper) narrowScope(vicinity routing.Vicinity) {
	if previous := k.scope.Load(); previous != nil {
		k.scope.CompareAndSwap(previous, previous.intersect(newScope(k.Table.GetPosition(), vicinity)))
	}
}

// needsCopy reports whether the record at position is in the scope, and neither stored nor due to be offered by repair.
func (k *Keeper) needsCopy(position uint64) bool {
	distance := k.Archive.GetDistance(position)
	if distance <= min(k.Archive.CoreRadius.Load(), k.Archive.Radius()) || !k.scope.Load().covers(distance) {
		return false
	}
	_, isStored := k.Archive.Find(position)
	return !isStored
}
