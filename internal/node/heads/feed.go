// Package heads sends each new head to the native clients that wait for it.
//
// A client's WatchHead is held until the node has a newer checkpoint, and is answered
// once. The node fetches a header only while a request waits, and once for all of them.
package heads

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// The source of a checkpoint has between these times to send its header. The wait is
	// random, so that the first node of a chain that stops waiting supplies the others.
	minSourceWait = 500 * time.Millisecond
	maxSourceWait = 2500 * time.Millisecond
	// A checkpoint can precede its last block at the owners, so a fetch is repeated after retryDelay, which doubles.
	retryDelay = 200 * time.Millisecond
	// loadTimeout ends the fetches before the next block's begin.
	loadTimeout = 8 * time.Second
	// cachedHeaderCount covers the heads of two checkpoints, for every number of confirmations.
	cachedHeaderCount = 2 * (commitment.PendingConfirmations + 1)
)

// Node is the parts of a node that a Feed works with.
type Node struct {
	// Lifetime ends when the node stops.
	Lifetime context.Context
	Endpoint *transport.Endpoint
	GetState func() *commitment.State
	// FindReply returns nil if the node lacks the piece.
	FindReply func(content.Key) *content.Reply
	Fetch     func(context.Context, fetch.Request) (*fetch.Result, error)
}

// Feed answers WatchHead. It is safe for concurrent use.
type Feed struct {
	node Node

	mutex sync.Mutex
	// untilChange ends at the next change of state.
	untilChange  context.Context
	signalChange context.CancelFunc
	// source sent the latest state at changeTime. It is nil if that came with an offer.
	source     *wire.Contact
	changeTime time.Time
	loads      *simplelru.LRU[ledger.Hash, *headerLoad]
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

// AnnounceState tells the feed that the node has adopted a state from source, which may be nil. It does not block.
func (f *Feed) AnnounceState(source *wire.Contact) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.signalChange()
	f.untilChange, f.signalChange = context.WithCancel(context.Background())
	f.source, f.changeTime = source, time.Now()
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
	blockCount := fetch.CountEligibleBlocks(state.Checkpoint(), uint64(request.Confirmations))
	if hash, isSigned := state.GetSignedHash(blockCount - 1); isSigned && request.IsAnsweredBy(state.Checkpoint(), hash) {
		load = f.startLoad(hash, request.Confirmations)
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
func (f *Feed) startLoad(hash ledger.Hash, confirmations uint8) *headerLoad {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if load, exists := f.loads.Get(hash); exists {
		return load
	}
	load, source := &headerLoad{done: make(chan struct{})}, f.source
	if time.Since(f.changeTime) > minSourceWait {
		source = nil // Only the loads that a checkpoint starts reach the owners all at once.
	}
	f.loads.Add(hash, load)
	go func() {
		defer close(load.done)
		if load.header = f.loadHeader(hash, confirmations, source); load.header == nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.loads.Remove(hash)
		}
	}()
	return load
}

func (f *Feed) loadHeader(hash ledger.Hash, confirmations uint8, source *wire.Contact) []byte {
	ctx, cancel := context.WithTimeout(f.node.Lifetime, loadTimeout)
	defer cancel()
	key := content.Key{Kind: content.KindHeader, Reference: content.ByHash(hash)}
	for delay := time.Duration(0); timing.Sleep(ctx, delay); delay, source = max(2*delay, retryDelay), nil {
		if reply := f.node.FindReply(key); reply != nil {
			return slices.Clone(reply.Envelope.Header) // The original shares the memory of its record.
		}
		if header := f.askSource(ctx, source, confirmations); ledger.HashHeader(header) == hash {
			return header
		}
		if result, err := f.node.Fetch(ctx, fetch.Request{Key: key, Anchor: content.TrustHash(hash), Cause: transport.CauseGateway, MaxRounds: 1}); err == nil {
			return result.Header
		}
	}
	return nil
}

// askSource returns the unverified head of source, or nil. Headers thus follow the
// tree in which their checkpoint spread, and the owners do not serve every node of the mesh.
func (f *Feed) askSource(ctx context.Context, source *wire.Contact, confirmations uint8) []byte {
	var head wire.Head
	timeouts := []time.Duration{minSourceWait + rand.N(maxSourceWait-minSourceWait)}
	if source == nil || f.node.Endpoint.WithCause(transport.CauseGateway).ExchangeWithTimeouts(ctx, *source, &wire.WatchHead{Confirmations: confirmations}, &head, 0, timeouts) != nil {
		return nil
	}
	return head.Envelope.Header
}
