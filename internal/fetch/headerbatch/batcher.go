// Package headerbatch fetches the headers of a range in batches. A verified tile has
// their hashes, so a reply needs no checkpoint, proof or parent hash, and one peer
// at a time is asked. It is only an optimization: its caller fetches whatever
// it does not find with an ordinary lookup.
package headerbatch

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxAttemptCount covers 3 referrals and the nodes that they name.
const maxAttemptCount = 6

// ExchangeFunc sends request once, as transport.Requester.ExchangeWithTimeouts does.
type ExchangeFunc func(peer wire.Contact, request *wire.GetHeaders, reply *wire.Headers, timeout time.Duration) error

// Batcher combines the concurrent calls of FetchHeader. It is safe for concurrent use.
type Batcher struct {
	fetcher  *fetch.Fetcher
	exchange ExchangeFunc

	mutex     sync.Mutex
	scheduler scheduler
}

// NewBatcher returns a Batcher that shares the peers and counters of fetcher.
func NewBatcher(fetcher *fetch.Fetcher, exchange ExchangeFunc) *Batcher {
	return &Batcher{fetcher: fetcher, exchange: exchange, scheduler: newScheduler()}
}

// FetchHeader returns the bytes that have the hash of block, or nil.
func (b *Batcher) FetchHeader(block Block) []byte {
	position := content.BlockID(block.GetHash()).Position()
	var asked, referrals []wire.Contact
	for range maxAttemptCount {
		candidates := slices.DeleteFunc(slices.Concat(referrals, b.fetcher.Directory.FindClosest(position, 2*maxAttemptCount)), func(peer wire.Contact) bool {
			return slices.Contains(asked, peer) || b.fetcher.Directory.IsBanned(peer)
		})
		sent := b.startQuery(block, candidates)
		if sent == nil {
			return nil
		}
		if <-sent.done; sent.header != nil {
			return sent.header
		}
		asked, referrals = append(asked, sent.peer), sent.referrals
	}
	return nil
}

// startQuery asks the first of candidates that is not excluded, or returns nil.
func (b *Batcher) startQuery(block Block, candidates []wire.Contact) *query {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, peer := range candidates {
		if !b.scheduler.isExcluded(peer, time.Now()) {
			started := &query{Block: block, peer: peer, done: make(chan struct{})}
			b.scheduler.addQuery(started)
			b.startRequests()
			return started
		}
	}
	return nil
}

// startRequests requires b.mutex.
func (b *Batcher) startRequests() {
	for batch := b.scheduler.takeBatch(); batch != nil; batch = b.scheduler.takeBatch() {
		go b.runRequest(batch, b.scheduler.getTimeout(batch[0].peer, b.fetcher.GetHedgeDelay()))
	}
}

func (b *Batcher) runRequest(batch []*query, timeout time.Duration) {
	peer, request, reply, sendTime := batch[0].peer, new(wire.GetHeaders), new(wire.Headers), time.Now()
	for _, sent := range batch {
		request.IDs = append(request.IDs, content.BlockID(sent.GetHash()))
	}
	err := b.exchange(peer, request, reply, timeout)
	endTime := time.Now()
	if err == nil {
		err = applyReply(batch, reply)
	}
	result := b.judgePeer(peer, reply, err)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, finished := range append(batch, b.scheduler.finishRequest(peer, result, sendTime, endTime)...) {
		close(finished.done)
	}
	b.startRequests()
}

// applyReply sets the verified header, or the referral, of each query.
func applyReply(batch []*query, reply *wire.Headers) error {
	headers, err := unpackHeaders(reply.Compressed, len(batch))
	if err != nil {
		return err
	}
	contacts := reply.Contacts
	for index, sent := range batch {
		if header := headers[index]; len(header) > 0 {
			if err := sent.restoreHeader(header); err != nil {
				return err
			}
			sent.header = header
		} else if len(contacts) > 0 {
			sent.referrals, contacts = routing.FilterReferrals(sent.peer, []wire.Contact{contacts[0]}), contacts[1:]
		}
	}
	return nil
}

// judgePeer does not report silence to the directory, because a node without GetHeaders serves all other reads.
func (b *Batcher) judgePeer(peer wire.Contact, reply *wire.Headers, err error) outcome {
	switch {
	case err == nil:
		b.fetcher.Directory.ReportAnswer(peer)
		b.fetcher.Directory.ReportReferral(routing.FilterReferrals(peer, reply.Contacts))
		return outcomeAnswered
	case errors.Is(err, transport.ErrIncompleteReply):
		return outcomeIncomplete
	case errors.Is(err, transport.ErrTimeout):
		return outcomeSilent
	case errors.Is(err, content.ErrForged):
		b.fetcher.Directory.Ban(peer)
		b.fetcher.RejectedCount.Add(1)
	case errors.Is(err, wire.ErrMalformed):
		b.fetcher.RejectedCount.Add(1)
	}
	return outcomeRefused
}
