package headers

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// The tip is the newest tipDepth blocks. All nodes ask for its missing headers after each checkpoint, with
	// requests that peers hold, so one that reaches its owners late still spreads in seconds. The rest is the backlog.
	tipDepth = 32
	// replyTimeout exceeds a round trip through a full queue.
	replyTimeout = time.Second
	// peerSampleSize random peers include one of this release even if only a quarter have upgraded.
	peerSampleSize = 8
	// The backlog is requested once per minBacklogInterval: 110 kB/s, and 45 s for a whole window. After a request
	// without a result the interval grows by half, up to maxBacklogInterval, because no node may have the header.
	minBacklogInterval = 200 * time.Millisecond
	maxBacklogInterval = time.Minute
	// A checkpoint that adds importBlockCount blocks shows an import of history, which replaces the window faster
	// than a node can fetch it. The backlog then waits for importPause, the longest time to the next checkpoint.
	importBlockCount = wire.RecentHeaderCount / 4
	importPause      = 15 * time.Second
)

// tipHedgeDelays are the waits after each request for the tip that brings nothing. The first
// exceeds the time from a checkpoint until the owners have its block, so most headers cost one request.
var tipHedgeDelays = []time.Duration{
	time.Second, time.Second, 2 * time.Second, wire.MaxRecentHeaderWait + replyTimeout,
}

// Run fetches the missing headers until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.ObserveState(nil)
	var tasks sync.WaitGroup
	tasks.Go(func() { k.pullBacklog(ctx) })
	for ctx.Err() == nil {
		stateChanged := k.stateChanged.GetChannel()
		k.readStoredHeaders()
		k.pullTip(ctx, stateChanged)
		select {
		case <-stateChanged:
		case <-ctx.Done():
		}
	}
	tasks.Wait()
}

// readStoredHeaders searches the store for the blocks that are new to the window. ObserveRecord reports later ones.
func (k *Keeper) readStoredHeaders() {
	k.mutex.Lock()
	unread := maps.Collect(k.window.walkMissing(k.firstUnreadNumber))
	k.firstUnreadNumber = k.window.getBlockCount()
	k.mutex.Unlock()
	for number, id := range unread {
		if header := k.node.ReadStoredHeader(id); header != nil {
			k.addHeaders(wire.NumberedHeader{Number: number, Header: header})
		}
	}
}

func (k *Keeper) buildRequest(minDepth, endDepth uint64) (request *wire.GetRecentHeaders, newestID content.ID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.window.buildRequest(minDepth, endDepth)
}

// pullTip returns once the tip is complete, the attempts are spent or stateChanged is closed.
// It asks the source of the state first, so headers follow the tree in which their checkpoint has spread.
func (k *Keeper) pullTip(ctx context.Context, stateChanged <-chan struct{}) {
	k.mutex.Lock()
	source := k.source
	k.mutex.Unlock()
	for _, hedgeDelay := range tipHedgeDelays {
		request, newestID := k.buildRequest(0, tipDepth)
		if request == nil {
			return
		}
		if peer, isFound := k.selectTipPeer(source, newestID); isFound {
			go k.pullTipFromPeer(ctx, peer)
		}
		source = nil
		select {
		case <-time.After(hedgeDelay):
		case <-stateChanged:
			return
		case <-ctx.Done():
			return
		}
	}
}

// pullTipFromPeer asks peer for as long as it supplies headers.
func (k *Keeper) pullTipFromPeer(ctx context.Context, peer wire.Contact) {
	for request, _ := k.buildRequest(0, tipDepth); request != nil; request, _ = k.buildRequest(0, tipDepth) {
		request.MayWait = true
		request.MaxCount = shortReplyCount
		if k.exchangeHeaders(ctx, peer, request) == 0 {
			return
		}
	}
}

// selectTipPeer prefers source, which may be nil. Only the neighborhood of block id
// asks its owners, so their load does not grow with the mesh.
func (k *Keeper) selectTipPeer(source *wire.Contact, id content.ID) (_ wire.Contact, isFound bool) {
	table := k.node.Table
	if source != nil {
		if known, isKnown := table.GetPeer(*source); !isKnown || known.Status.KeepsHeaders {
			return *source, true
		}
	}
	var owners []wire.Contact
	if table.IsNeighbor(id.Position()) {
		owners, _ = table.SelectReferral(id.Position(), peerSampleSize, peerSampleSize, routing.SharedRandom, time.Now())
	}
	return k.selectPeer(owners)
}

// selectPeer returns the first of preferred that answers GetRecentHeaders, or else a random peer that does.
// Senders of false headers come last. They are not banned, because an honest node may be on another fork.
func (k *Keeper) selectPeer(preferred []wire.Contact) (fallback wire.Contact, isFound bool) {
	table := k.node.Table
	for _, contact := range append(preferred, table.SamplePeers(0, 0, peerSampleSize, time.Now())...) {
		if peer, _ := table.GetPeer(contact); !peer.Status.KeepsHeaders {
			continue
		}
		if !k.falseSenders.Contains(contact.Position) {
			return contact, true
		}
		if !isFound {
			fallback = contact
			isFound = true
		}
	}
	return fallback, isFound
}

// exchangeHeaders sends request once, and returns the number of headers that it has added.
func (k *Keeper) exchangeHeaders(ctx context.Context, peer wire.Contact, request *wire.GetRecentHeaders) int {
	timeout := replyTimeout
	if request.MayWait {
		timeout += wire.MaxRecentHeaderWait
	}
	var reply wire.RecentHeaders
	requester := k.node.Endpoint.WithCause(transport.CauseFill)
	if requester.ExchangeWithTimeouts(ctx, peer, request, &reply, 0, []time.Duration{timeout}) != nil {
		return 0
	}
	for _, received := range reply.Headers {
		k.ReceivedBytes.Add(uint64(len(received.Header)))
	}
	addedCount := k.addHeaders(reply.Headers...)
	if addedCount > 0 {
		k.falseSenders.Remove(peer.Position)
	} else if k.hasFalseHeader(reply.Headers) {
		k.falseSenders.Add(peer.Position, struct{}{})
	}
	return addedCount
}

// hasFalseHeader reports whether one of headers, which addHeaders has seen, was refused although it is missing.
func (k *Keeper) hasFalseHeader(headers []wire.NumberedHeader) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.ContainsFunc(headers, func(received wire.NumberedHeader) bool {
		target := k.window.getEntry(received.Number)
		return target != nil && target.header == nil
	})
}

// backlogPacer decides when, and for how many headers, the next request for the backlog asks. It does no I/O.
type backlogPacer struct {
	interval time.Duration
	dueTime  time.Time
	// maxCount is low after a failure, because a link with a short buffer loses the end of every long reply.
	maxCount int
	// blockCount is that of the window at the latest observeBlockCount.
	blockCount uint64
}

// observeBlockCount ends a backoff if blocks have entered the backlog without having been in the tip.
func (p *backlogPacer) observeBlockCount(blockCount uint64, now time.Time) {
	switch addedCount := blockCount - min(blockCount, p.blockCount); {
	case addedCount >= importBlockCount && p.blockCount > 0:
		p.interval = minBacklogInterval
		p.dueTime = now.Add(importPause)
	case addedCount > tipDepth && p.interval != minBacklogInterval:
		p.interval = minBacklogInterval
		p.dueTime = now
	}
	p.blockCount = blockCount
}

// observeReply reports whether to ask the same peer again, which needs no new session.
func (p *backlogPacer) observeReply(addedCount int, now time.Time) (keepsPeer bool) {
	keepsPeer = addedCount > p.maxCount/2
	if addedCount > 0 {
		p.interval = minBacklogInterval
		p.maxCount = wire.MaxRecentHeaderCount
	} else {
		p.interval = min(p.interval*3/2, maxBacklogInterval)
		p.maxCount = shortReplyCount
	}
	p.dueTime = now.Add(p.interval*3/4 + rand.N(p.interval/2))
	return keepsPeer
}

// pullBacklog asks random peers, each of which sends the newest missing headers that it has.
// When a whole mesh starts, every node's own blocks thus spread at the same time.
func (k *Keeper) pullBacklog(ctx context.Context) {
	pacer := backlogPacer{interval: minBacklogInterval, maxCount: wire.MaxRecentHeaderCount}
	var preferred []wire.Contact
	for ctx.Err() == nil {
		stateChanged := k.stateChanged.GetChannel()
		pacer.observeBlockCount(k.node.GetState().Checkpoint().BlockCount(), time.Now())
		var due <-chan time.Time
		if delay := time.Until(pacer.dueTime); delay > 0 {
			due = time.After(delay)
		} else if request, _ := k.buildRequest(tipDepth, wire.RecentHeaderCount); request != nil {
			request.MaxCount = uint8(pacer.maxCount)
			addedCount := 0
			peer, isFound := k.selectPeer(preferred)
			wasFalseSender := k.falseSenders.Contains(peer.Position)
			if isFound && k.node.HasSpareCapacity() {
				addedCount = k.exchangeHeaders(ctx, peer, request)
			}
			preferred = nil
			if !wasFalseSender && k.falseSenders.Contains(peer.Position) {
				// Its reply does not show that no node has the headers, so the interval stays.
				pacer.dueTime = time.Now().Add(pacer.interval)
			} else if pacer.observeReply(addedCount, time.Now()) {
				preferred = []wire.Contact{peer}
			}
			continue
		}
		select {
		case <-due:
		case <-stateChanged:
		case <-ctx.Done():
		}
	}
}
