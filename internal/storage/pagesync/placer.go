package pagesync

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// maxSurveyRoundCount rounds of 8 owners pass all candidates of a page.
	maxSurveyRoundCount = MaxOwnerRank / 8
	// maxConcurrentInventories small replies fit any link's queue.
	maxConcurrentInventories = 32
	// offerTimeout lets wire.MaxPageOfferCount pages cross a link of 100 kbit/s.
	offerTimeout = 2 * time.Minute
)

// Placer does the I/O of a View.
// Concurrent calls must have distinct pages, and only FindProvenHolder may share a view.
type Placer struct {
	Endpoint *transport.Endpoint
	Streams  *quicstream.Streams
	// Throttle, if set, blocks until further bytes may be sent.
	Throttle            transport.Throttle
	MaxConcurrentOffers int

	backoffs offerBackoffs
}

// batchHandler returns a peer's answer for some pages.
type batchHandler func(peer wire.Contact, batch []*Page) (reply *wire.HeldPages, err error)

// SurveyOwners asks the owners of pages which of them they hold, unless that is known. It marks silent peers as down.
// One whose offers fail counts as full for a growing time, so that it can neither stall nor drain its senders.
func (p *Placer) SurveyOwners(ctx context.Context, view *View, pages []*Page) {
	for _, page := range pages {
		view.forgetOutdated(page)
	}
	askPeer := func(peer wire.Contact, batch []*Page) (*wire.HeldPages, error) {
		request := new(wire.PageInventory)
		for _, page := range batch {
			request.Positions = append(request.Positions, page.ID.Position())
		}
		reply := new(wire.HeldPages)
		err := p.Endpoint.Exchange(ctx, peer, request, reply)
		reply.HasCapacity = reply.HasCapacity && !p.backoffs.isInBackoff(peer, time.Now())
		return reply, err
	}
	for range maxSurveyRoundCount {
		groups := view.groupByOwner(pages, stateUnknown)
		if len(groups) == 0 || ctx.Err() != nil {
			return
		}
		runBatches(groups, wire.MaxPageInventoryCount, maxConcurrentInventories, askPeer)
	}
}

// SendPages sends pages to the owners that the latest survey has found to lack them. readPage is called concurrently,
// and returns nil for a page that cannot be sent.
func (p *Placer) SendPages(ctx context.Context, view *View, pages []*Page, readPage func(content.ID) []byte) {
	offerBatch := func(peer wire.Contact, batch []*Page) (*wire.HeldPages, error) {
		startTime := time.Now()
		reply, err := p.OfferPages(ctx, peer, len(batch), func(pageIndex int) []byte {
			return readPage(batch[pageIndex].ID)
		})
		if ctx.Err() == nil {
			p.backoffs.recordOffer(peer, startTime, time.Now(), err)
		}
		// The peer has declined whatever it does not hold now.
		reply.HasCapacity = false
		return reply, err
	}
	runBatches(view.groupByOwner(pages, stateLacking), wire.MaxPageOfferCount, p.MaxConcurrentOffers, offerBatch)
}

// FindProvenHolder reports whether an owner that has claimed page proves a random bucket of it. The page is that of
// prefix in the run of root. An owner whose proof fails counts as one that has declined the page.
func (p *Placer) FindProvenHolder(
	ctx context.Context, view *View, page *Page, root *commitment.RunRoot, prefix index.Prefix,
) bool {
	var random index.Entry
	_, _ = rand.Read(random[:]) // It never fails.
	request := index.BucketRequest{Page: prefix, Prefix: prefix.Extend(random)}
	get := &wire.GetBucket{PageID: page.ID, Prefix: request.Prefix.Encode()}
	for peer, state := range view.walkOwners(page) {
		if state != stateHeld {
			continue
		}
		var reply wire.BucketReply
		err := p.Endpoint.Exchange(ctx, peer.Contact, get, &reply)
		page.hasBusyHolder = page.hasBusyHolder || errors.Is(err, transport.ErrBusy) || errors.Is(err, transport.ErrTimeout)
		if err == nil {
			_, err = index.CheckStoredBucket(root, request, reply.Proof)
		}
		if err == nil {
			return true
		}
		page.setState(peer, stateDeclined)
	}
	return false
}

// runBatches records the answers of handle for the pages of each peer, until the peer's first error.
func runBatches(groups map[*Peer][]*Page, batchLength, maxConcurrentPeers int, handle batchHandler) {
	var mutex sync.Mutex
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentPeers)
	for peer, pages := range groups {
		tasks.Go(func() error {
			for batch := range slices.Chunk(pages, batchLength) {
				reply, err := handle(peer.Contact, batch)
				if peer.IsDown = err != nil; peer.IsDown {
					break
				}
				mutex.Lock()
				recordReply(peer, batch, reply)
				mutex.Unlock()
			}
			return nil
		})
	}
	_ = tasks.Wait()
}

func recordReply(peer *Peer, batch []*Page, reply *wire.HeldPages) {
	for pageIndex, page := range batch {
		switch {
		case reply.Held.Contains(pageIndex):
			page.setState(peer, stateHeld)
		case reply.HasCapacity:
			page.setState(peer, stateLacking)
		default:
			page.setState(peer, stateDeclined)
		}
	}
}

// OfferPages sends pageCount encoded pages, at most wire.MaxPageOfferCount, to peer. The reply is never nil.
func (p *Placer) OfferPages(
	ctx context.Context, peer wire.Contact, pageCount int, readPage func(pageIndex int) []byte,
) (*wire.HeldPages, error) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	reply := new(wire.HeldPages)
	opened, err := p.Streams.Open(ctx, peer, &wire.OfferPages{Count: uint8(pageCount)})
	if err != nil {
		return reply, err
	}
	defer opened.Close()
	stream := transport.EnforceProgress(ctx, opened, p.Throttle)
	for pageIndex := range pageCount {
		if err := wire.WriteFrame(stream, readPage(pageIndex)); err != nil {
			return reply, err
		}
	}
	// Written bytes may still be queued, so the reply has the whole timeout. Open ends the stream with ctx.
	_ = opened.SetDeadline(time.Now().Add(offerTimeout))
	return reply, wire.ReadMessage(opened, wire.MaxControlFrameSize, reply)
}
