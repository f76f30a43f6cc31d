package indexfetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// slotTimeout ends the request for the list of slot peers, and those to the peers of one slot. It covers three
	// round trips to another continent. A caller that gets no answer has other ways.
	slotTimeout = time.Second
	// slotListLifetime is about the time in which 3% of the nodes leave. After a slot has had no answer, the list
	// lasts minSlotListLifetime.
	slotListLifetime    = 10 * time.Minute
	minSlotListLifetime = time.Minute
)

// slotWaveWidths asks two peers at once, because a request and its reply take only 200 bytes.
var slotWaveWidths = []int{2, 1}

// slotList is the peers of each slot, according to one node. It is safe for concurrent use.
type slotList struct {
	mutex sync.Mutex
	peers [wire.SlotCount][]wire.Contact
	// requestTime is the start of the latest request, and isReceived is closed at its end.
	requestTime time.Time
	isReceived  chan struct{}
	hasFailure  bool
}

// AskSlot sends request to nodes of slot, and passes the entries of each reply to onEntries. Those have no proof.
// It returns the first node that claims to have all runs of the slot, or else the first that has answered, or else the
// zero value.
func (r *NodeReader) AskSlot(
	ctx context.Context, requester transport.Requester, slot int, request wire.FindEntries,
	onEntries func([]index.Entry),
) (selected wire.Contact) {
	source := nodeSource{r, requester}
	peers := r.rankPeers(source.listSlotPeers(ctx, slot))
	if len(peers) == 0 {
		return selected
	}
	searchContext, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	decisions := newSearch(0, peers, slotWaveWidths, &r.budget)
	err := runSearch(searchContext, source, decisions, func(wire.Contact) wire.Request { return &request }, 0,
		func(peer wire.Contact, reply *wire.FoundEntries) (bool, []wire.Contact, error) {
			onEntries(reply.Entries)
			if reply.HasSlotRuns || selected == (wire.Contact{}) {
				selected = peer
			}
			return reply.HasSlotRuns, nil, nil
		})
	if err != nil && ctx.Err() == nil {
		r.slots.mutex.Lock()
		defer r.slots.mutex.Unlock()
		r.slots.hasFailure = true
	}
	return selected
}

// listSlotPeers first renews an outdated list. Concurrent calls share that request.
func (s nodeSource) listSlotPeers(ctx context.Context, slot int) []wire.Contact {
	list := &s.slots
	list.mutex.Lock()
	age := time.Now().Round(0).Sub(list.requestTime).Abs() // The wall clock also counts a suspension.
	isOutdated := age > slotListLifetime || list.hasFailure && age > minSlotListLifetime
	if isOutdated {
		list.requestTime = time.Now()
		list.isReceived = make(chan struct{})
	}
	isReceived := list.isReceived
	list.mutex.Unlock()
	if isOutdated {
		s.renewSlotList(ctx)
		close(isReceived)
	}
	select {
	case <-isReceived:
	case <-ctx.Done():
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return list.peers[slot]
}

func (s nodeSource) renewSlotList(ctx context.Context) {
	searchContext, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	var peers [wire.SlotCount][]wire.Contact
	request := &wire.FindEntries{ListsSlotPeers: true}
	err := askAnyNodes(searchContext, s, request, func(lister wire.Contact, reply *wire.FoundEntries) (bool, error) {
		for _, peer := range routing.FilterReferrals(lister, reply.SlotPeers) {
			listed := &peers[wire.GetNodeSlot(peer.Position)]
			if len(*listed) < wire.MaxPeersPerSlot && !slices.Contains(*listed, peer) {
				*listed = append(*listed, peer)
			}
		}
		return true, nil
	})
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	if s.slots.hasFailure = err != nil; err == nil {
		s.slots.peers = peers
	} else if ctx.Err() != nil {
		s.slots.requestTime = time.Time{} // The caller has canceled the request, so the next one repeats it.
	}
}
