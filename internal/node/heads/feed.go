// Package heads sends each new head to the native clients that wait for it.
//
// A client's WatchHead is held until the node has a newer checkpoint, and is answered
// once. Its header is one of the node's recent headers, or else is fetched once for all requests.
package heads

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A header has between these times to arrive among the node's recent headers, before the feed asks its
	// owners. It fails to if no peer passes headers on. The wait is random, so that the owners get no burst.
	minHeaderWait = 1500 * time.Millisecond
	maxHeaderWait = 3 * time.Second
	// A checkpoint can precede its last block at the owners, so a fetch is repeated after retryDelay.
	retryDelay = time.Second
	// loadTimeout ends the fetches before the next block's begin.
	loadTimeout = 8 * time.Second
	// cachedHeaderCount covers the heads of two checkpoints, for every number of confirmations.
	cachedHeaderCount = 2 * (commitment.PendingConfirmations + 1)
)

// Node is the parts of a node that a Feed works with.
type Node struct {
	// Lifetime ends when the node stops.
	Lifetime context.Context
	GetState func() *commitment.State
	// WaitForHeader returns nil if its context ends before the node has the recent header.
	WaitForHeader func(context.Context, content.ID) []byte
	Fetch         func(context.Context, fetch.Request) (*fetch.Result, error)
}

// Feed answers WatchHead. It is safe for concurrent use.
type Feed struct {
	node Node

	mutex sync.Mutex
	// untilChange ends at the next change of state.
	untilChange  context.Context
	signalChange context.CancelFunc
	loads        *simplelru.LRU[ledger.Hash, *headerLoad]
}

// headerLoad has its header once done is closed, or nil after a failure.
type headerLoad struct {
	done   chan struct{}
	header []byte
}

// NewFeed returns the feed of node.
func NewFeed(node Node) *Feed {
	feed := &Feed{node: node}
	feed.untilChange, feed.signalChange = context.WithCancel(context.Background())
	feed.loads, _ = simplelru.NewLRU[ledger.Hash, *headerLoad](cachedHeaderCount, nil) // It fails only if the size is not positive.
	return feed
}

// AnnounceState tells the feed that the node has adopted a state. It does not block.
func (f *Feed) AnnounceState() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.signalChange()
	f.untilChange, f.signalChange = context.WithCancel(context.Background())
}

// WaitForHead returns the answer to request, or nil if there is none within wire.MaxHeadWait.
func (f *Feed) WaitForHead(request *wire.WatchHead) *wire.Head {
	ctx, cancel := context.WithTimeout(f.node.Lifetime, wire.MaxHeadWait)
	defer cancel()
	for ctx.Err() == nil {
		if head := f.waitUnderCurrentState(ctx, request); head != nil {
			return head
		}
	}
	return nil
}

// waitUnderCurrentState returns nil once the state has changed or ctx has ended.
func (f *Feed) waitUnderCurrentState(ctx context.Context, request *wire.WatchHead) *wire.Head {
	f.mutex.Lock()
	untilChange := f.untilChange
	f.mutex.Unlock()
	state, load := f.node.GetState(), new(headerLoad)
	blockCount := control.CountEligibleBlocks(state.Checkpoint(), uint64(request.Confirmations))
	if hash, isSigned := state.GetSignedHash(blockCount - 1); isSigned && request.IsAnsweredBy(state.Checkpoint(), hash) {
		load = f.startLoad(hash)
	}
	select {
	case <-ctx.Done():
	case <-untilChange.Done():
	case <-load.done:
		if load.header != nil {
			proof, _ := state.ProveBlock(blockCount-1, nil) // It fails only for a block whose hash the state lacks.
			return &wire.Head{Envelope: content.Envelope{
				Checkpoint: state.Checkpoint().Encode(), IsProven: true, Number: blockCount - 1, Proof: commitment.AppendHashes(nil, proof), Header: load.header,
			}}
		}
	}
	return nil
}

// startLoad returns the running or completed load of a header. A load that fails has lasted loadTimeout, and is forgotten.
func (f *Feed) startLoad(hash ledger.Hash) *headerLoad {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if load, exists := f.loads.Get(hash); exists {
		return load
	}
	load := &headerLoad{done: make(chan struct{})}
	f.loads.Add(hash, load)
	go func() {
		defer close(load.done)
		if load.header = f.loadHeader(hash); load.header == nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.loads.Remove(hash)
		}
	}()
	return load
}

func (f *Feed) loadHeader(hash ledger.Hash) []byte {
	ctx, cancel := context.WithTimeout(f.node.Lifetime, loadTimeout)
	defer cancel()
	request := fetch.Request{
		Key:    content.Key{Kind: content.KindHeader, Reference: content.ByHash(hash)},
		Anchor: content.TrustHash(hash), Cause: transport.CauseGateway, MaxRounds: 1,
	}
	for wait := minHeaderWait + rand.N(maxHeaderWait-minHeaderWait); ctx.Err() == nil; wait = retryDelay {
		waitContext, endWait := context.WithTimeout(ctx, wait)
		header := f.node.WaitForHeader(waitContext, content.BlockID(hash))
		if endWait(); header != nil {
			return header
		}
		if result, err := f.node.Fetch(ctx, request); err == nil {
			return result.Header
		}
	}
	return nil
}
