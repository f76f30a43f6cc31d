package replication

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// permitLifetime covers a bridge's backlog at a slow forwarder.
	permitLifetime = 2 * time.Minute
	// maxPermitCount is 32 full offers, and bounds the permits' memory to about 1 MB.
	maxPermitCount = 32 * wire.MaxOfferCount
	// maxRecipientCount is twice the mean size of a core. It bounds what a crowd around a record can receive.
	maxRecipientCount = 36
)

// permit lets the sender of a new record have it forwarded, once to each recipient.
type permit struct {
	sender netip.Addr
	expiry time.Time
	// recipients has the positions of the nodes that were offered the record.
	recipients []uint64
}

// Forwarder passes newly published records on to their other owners. It is safe for concurrent use.
//
// Anybody can publish, so a request may cause only transfers that repair would start some seconds later:
// of a verified record that the requester has just uploaded and the node lacked, to nodes that the node's
// own table shows as owners. A forwarded copy carries no permit, so one upload causes one round of offers.
type Forwarder struct {
	ForwarderNode

	mutex   sync.Mutex
	permits *simplelru.LRU[content.ID, *permit]
}

// ForwarderNode is the parts of a node that a Forwarder works with.
type ForwarderNode struct {
	Archive *Archive
	Sender  *Sender
	// CanForward reports whether the node may spend upload on optional work.
	CanForward func() bool
	// IsOwner reports whether the node's own table shows recipient as an owner of the record at position.
	IsOwner func(recipient wire.Contact, position uint64) bool
}

// NewForwarder returns the forwarder of node.
func NewForwarder(node ForwarderNode) *Forwarder {
	permits, _ := simplelru.NewLRU[content.ID, *permit](maxPermitCount, nil) // Only a size under 1 gives an error.
	return &Forwarder{ForwarderNode: node, permits: permits}
}

// addPermit must be called only for a record that the node lacked until from sent it.
func (f *Forwarder) addPermit(id content.ID, from netip.AddrPort, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.permits.Add(id, &permit{sender: from.Addr(), expiry: now.Add(permitLifetime)})
}

// usePermit reports whether the sender at from may have the record offered to recipient, and notes that offer.
func (f *Forwarder) usePermit(id content.ID, from netip.AddrPort, recipient wire.Contact, now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	granted, exists := f.permits.Peek(id)
	if !exists || granted.sender != from.Addr() || now.After(granted.expiry) {
		return false
	}
	if len(granted.recipients) == maxRecipientCount || slices.Contains(granted.recipients, recipient.Position) {
		return false
	}
	if !f.IsOwner(recipient, id.Position()) {
		return false
	}
	granted.recipients = append(granted.recipients, recipient.Position)
	return true
}

// ServeForward makes the permitted part of the offer that request asks for, and relays its confirmation unchecked.
func (f *Forwarder) ServeForward(ctx context.Context, request *wire.Forward, stream transport.Stream) error {
	reply := &wire.ForwardReply{IsOffered: make([]bool, len(request.Items))}
	var items []Item
	canForward := f.CanForward()
	for index, requested := range request.Items {
		entry, _ := f.Archive.Find(requested.ID.Position())
		isStored := entry.ID == requested.ID
		if canForward && isStored && f.usePermit(requested.ID, stream.RemoteAddress(), request.Recipient, time.Now()) {
			reply.IsOffered[index] = true
			items = append(items, RankItem(f.Archive.NewOfferItem(entry), requested.Rank))
		}
	}
	if len(items) > 0 {
		offerContext, cancel := context.WithCancel(ctx)
		defer cancel()
		_ = stream.SetDeadline(time.Time{})
		go func() {
			_, _ = stream.Read(make([]byte, 1)) // The requester sends nothing more, so this ends when either side closes.
			cancel()
		}()
		state := f.Archive.GetState()
		offer := f.Sender.buildOffer(request.Nonce, state, items, true)
		// The requester learns of a failure from the missing confirmation.
		answer, _ := f.Sender.exchangeOffer(offerContext, request.Recipient, offer, state, items)
		reply.Confirmation = answer.confirmation
	}
	return wire.WriteMessage(transport.EnforceProgress(ctx, stream, nil), reply)
}
