// Package runs serves the transaction index of single blocks. A node keeps the signed roots of the newest
// index.RecentBlockCount blocks in memory, and computes the run of a block that it holds when that is needed.
//
// A root verifies by its signatures, so a node needs no setting. A bridge sends each to the block's owners and
// to a few nodes of its slot, which pass it on. All other nodes ask a peer for it. See journal/transaction-index.md.
package runs

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	// ErrNotReady means that the node expects to have the buckets soon.
	ErrNotReady = errors.New("the node lacks the signed root, the block or the CPU time")
	// ErrNotIndexed means that the node will not have them.
	ErrNotIndexed = errors.New("the node has no index of the block")
)

// Node is the parts of a node that a Keeper works with.
type Node struct {
	Endpoint *transport.Endpoint
	Table    *routing.Table
	Signers  *commitment.PolicyTracker
	// Setting is that of the node's network file, which may be older than the index.
	Setting  *network.TransactionIndex
	GetState func() *commitment.State
	// ReadBlock returns nil unless the node has the whole block.
	ReadBlock func(content.ID) *record.Record
	// GetSlotStart is slots.Keeper.GetStart.
	GetSlotStart func() wire.SlotStart
	// RefreshPeers asks peers for their status. It must not block.
	RefreshPeers func(...wire.Contact)
}

// Keeper has a node's signed roots and runs. It is safe for concurrent use.
type Keeper struct {
	// BuiltCount counts the computed runs, BuildNanoseconds their time, and MismatchCount those with another root than
	// the signers'.
	BuiltCount, BuildNanoseconds, MismatchCount atomic.Uint64

	node    Node
	builder *builder
	// stateChanged and rootNeeded wake Run.
	stateChanged, rootNeeded timing.Signal

	mutex sync.Mutex
	roots rootWindow
}

// New returns a keeper without roots.
func New(node Node) *Keeper {
	k := &Keeper{node: node}
	k.builder = newBuilder(k)
	return k
}

// ObserveState tells the keeper that the node has adopted a state. It does not block.
func (k *Keeper) ObserveState() { k.stateChanged.Notify() }

// accessRoots calls access with the roots of the current signers and state.
func (k *Keeper) accessRoots(access func(*rootWindow)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.roots.applyState(k.node.GetState(), k.node.Signers.GetPolicy().GetGeneration())
	access(&k.roots)
}

// CountRoots returns the number of signed roots that the node has.
func (k *Keeper) CountRoots() (count int) {
	k.accessRoots(func(roots *rootWindow) { count = len(roots.byHash) })
	return count
}

func (k *Keeper) findRoot(hash ledger.Hash) (root *commitment.RunRoot) {
	k.accessRoots(func(roots *rootWindow) { root = roots.byHash[hash] })
	return root
}

// isActive reports whether the network has the index, as far as the node knows.
func (k *Keeper) isActive() bool { return k.node.Setting != nil || k.CountRoots() > 0 }

// MaxReplyEntryCount entries take about 2 ms to compress. It is 12 times what a slot's ordinary blocks give.
const MaxReplyEntryCount = 4096

// ProveBuckets answers query for the block with number and hash, which the node holds or is fetching.
// It returns at least one bucket, or ErrNotReady or ErrNotIndexed. It may read the disk.
// Each bucket is complete, so a first one can exceed MaxReplyEntryCount, and is then the only one.
func (k *Keeper) ProveBuckets(
	ctx context.Context, number uint64, hash ledger.Hash, query content.BucketQuery,
) ([]content.Bucket, error) {
	root := k.findRoot(hash)
	if root == nil {
		return nil, k.explainMissingRoot(number)
	}
	run, err := k.builder.obtainRun(ctx, root)
	if err != nil {
		return nil, err
	}
	buckets := []content.Bucket{content.ProveBucket(root, run, query.GetPrefix())}
	entryCount := len(buckets[0].Entries)
	// The other runs must be cached. A wait for them would make the client ask further holders, which compute them too.
	for len(buckets) < query.Count {
		if root = k.findRoot(root.StrideHash); root == nil {
			break
		}
		if run = k.builder.findRun(root); run == nil {
			break
		}
		entries, _ := run.ReadEntries(query.GetPrefix()) // A run in memory has no read errors.
		if entryCount += len(entries); entryCount > MaxReplyEntryCount {
			break
		}
		buckets = append(buckets, content.ProveBucket(root, run, query.GetPrefix()))
	}
	return buckets, nil
}

func (k *Keeper) explainMissingRoot(number uint64) error {
	isCovered := k.node.Setting == nil || k.node.Setting.Covers(number)
	if !isCovered || !isRetained(number, k.node.GetState().Checkpoint().BlockCount()) || !k.isActive() {
		return ErrNotIndexed
	}
	k.rootNeeded.Notify()
	return ErrNotReady
}
