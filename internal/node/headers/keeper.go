// Package headers keeps the newest wire.RecentHeaderCount headers in a node's memory, so that any node answers for
// them.
//
// A header enters the mesh at the owners of its block, and each other node gets it from one peer. It is
// accepted only if it has the hash to which the node's own state commits. See journal/recent-headers.md.
package headers

import (
	"context"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

const (
	// A reply with up to shortReplyCount headers is as urgent and as cheap as a referral. A longer one is bulk
	// traffic.
	shortReplyCount = 4
	// maxReplyHeaderSize leaves room for the two list prefixes of a reply.
	maxReplyHeaderSize = transport.MaxMessageSize - 6
	// falseSenderCount is about the size of a routing table.
	falseSenderCount = 256
)

// Node is the parts of a node that a Keeper works with.
type Node struct {
	Endpoint *transport.Endpoint
	Table    *routing.Table
	Uplink   *uplink.Uplink
	GetState func() *commitment.State
	// ReadStoredHeader returns nil unless the node stores the block id.
	ReadStoredHeader func(id content.ID) []byte
	HasSpareCapacity func() bool
}

// Keeper has a node's recent headers. It is safe for concurrent use.
type Keeper struct {
	// ReceivedBytes counts the bytes of the headers in peers' replies.
	ReceivedBytes atomic.Uint64

	node Node
	// headerAdded and stateChanged wake the goroutines that wait for those events.
	headerAdded, stateChanged timing.Signal
	// falseSenders has the positions of the peers whose latest headers did not verify.
	falseSenders *lru.Cache[uint64, struct{}]

	mutex  sync.Mutex
	window window
	// source sent the latest state. It is nil if that came with an offer, or from the disk.
	source *wire.Contact
	// firstUnreadNumber is the oldest block of the window for which the store has not been searched.
	firstUnreadNumber uint64
}

// New returns a keeper without headers.
func New(node Node) *Keeper {
	// New fails only if the size is not positive.
	falseSenders, _ := lru.New[uint64, struct{}](falseSenderCount)
	return &Keeper{node: node, falseSenders: falseSenders}
}

// ObserveState tells the keeper that the node has adopted a state from source, which may be nil. It does no I/O.
func (k *Keeper) ObserveState(source *wire.Contact) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.firstUnreadNumber = min(k.firstUnreadNumber, k.window.applyState(k.node.GetState()))
	k.source = source
	k.stateChanged.Notify()
}

// ObserveRecord takes the header of a record that the node has stored.
func (k *Keeper) ObserveRecord(stored *record.Record) {
	if !stored.IsTile {
		k.addHeaders(wire.NumberedHeader{Number: stored.Number, Header: stored.Header})
	}
}

// addHeaders returns how many of the untrusted headers were missing and have verified.
func (k *Keeper) addHeaders(headers ...wire.NumberedHeader) (addedCount int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, received := range headers {
		if k.window.addHeader(received.Number, received.Header) {
			addedCount++
		}
	}
	if addedCount > 0 {
		k.headerAdded.Notify()
	}
	return addedCount
}

// FindHeader returns the block id without its payload and proof, or nil.
func (k *Keeper) FindHeader(id content.ID) *record.Record {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if number, header := k.window.findHeader(id); header != nil {
		return &record.Record{Number: number, Header: header}
	}
	return nil
}

// WaitForHeader returns the header of block id, or nil if ctx ends before it arrives.
func (k *Keeper) WaitForHeader(ctx context.Context, id content.ID) (header []byte) {
	k.headerAdded.WaitUntil(ctx, func() bool {
		if found := k.FindHeader(id); found != nil {
			header = found.Header
		}
		return header != nil
	})
	return header
}

// CountHeaders returns how many headers of the window the node has, and how many it lacks.
func (k *Keeper) CountHeaders() (heldCount, missingCount int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.window.entries) - k.window.missingCount, k.window.missingCount
}

// ServeHeaders answers message, which is that of the validated request. It blocks for up to wire.MaxRecentHeaderWait.
func (k *Keeper) ServeHeaders(ctx context.Context, request *transport.Request, message *wire.GetRecentHeaders) {
	maxCount := int(message.MaxCount)
	if !k.node.HasSpareCapacity() || k.node.Uplink.GetBacklog(request.From, uplink.PriorityBulk) > wire.BusyBacklog {
		maxCount = min(maxCount, shortReplyCount)
	}
	ctx, cancel := context.WithTimeout(ctx, wire.MaxRecentHeaderWait)
	defer cancel()
	var reply wire.RecentHeaders
	k.headerAdded.WaitUntil(ctx, func() bool {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		reply.Headers = k.window.selectHeaders(message, maxCount, maxReplyHeaderSize)
		return len(reply.Headers) > 0 || !message.MayWait
	})
	if len(reply.Headers) <= shortReplyCount {
		request.Reply(&reply)
		return
	}
	encoded := wire.Encode(&reply)
	k.node.Uplink.SendFragments(request, uplink.PriorityBulk, 0, transport.CountFragments(len(encoded)), encoded)
}
