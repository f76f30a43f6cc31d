package browser

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
)

// stripeEvent is a chunk from a holder, or its failure.
type stripeEvent struct {
	holder, chunkIndex int
	chunk              []byte
	err                error
}

// stripedDownload gets one payload from its holders, as in sdk/js/src/mesh/referral.ts.
type stripedDownload struct {
	gateway.Referral
	kind   content.Kind
	events chan stripeEvent
	// sessions is indexed by holder. An element is set before the first event of its holder.
	sessions []session
}

// downloadStripes returns the encoded reply, whose bytes onProgress gets in order.
func (s *sessionSet) downloadStripes(
	ctx context.Context, kind content.Kind, referral gateway.Referral, onProgress func([]byte, int64),
) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holderCount := len(referral.Holders)
	download := &stripedDownload{referral, kind, make(chan stripeEvent), make([]session, holderCount)}
	// holderContexts end the requests and the session of each holder.
	holderContexts := make([]context.Context, holderCount)
	cancelHolders := make([]context.CancelFunc, holderCount)
	for holder := range holderCount {
		holderContexts[holder], cancelHolders[holder] = context.WithCancel(ctx)
		go download.runHolder(holderContexts[holder], s, holder)
	}
	plan := newStripePlan(referral.PayloadSize, holderCount)
	chunks := make([][]byte, plan.chunkCount)
	size := len(referral.Prefix) + referral.PayloadSize
	body := append(make([]byte, 0, size), referral.Prefix...)
	for nextChunk, reportedSize := 0, 0; nextChunk < len(chunks); {
		var event stripeEvent
		select {
		case event = <-download.events:
		case <-ctx.Done():
			// A hedge has won, so the holder of the next chunk was overdue.
			s.dialer.penalizeHolder(referral.Holders[plan.stripes[nextChunk%holderCount].holder])
			return nil, ctx.Err()
		}
		if event.err != nil {
			plan.hasFailed[event.holder] = true
			s.dialer.penalizeHolder(referral.Holders[event.holder])
		} else if !plan.hasFailed[event.holder] {
			chunks[event.chunkIndex] = event.chunk
			plan.recordChunk(event.chunkIndex % holderCount)
		}
		if plan.isHopeless() {
			return nil, fmt.Errorf("no holder sent the payload: %w", event.err)
		}
		for _, index := range plan.moveStripes() {
			moved := plan.stripes[index]
			holderContext, opened := holderContexts[moved.holder], download.sessions[moved.holder]
			go download.readStripe(holderContext, moved.holder, moved.nextChunk, opened.SendRequest)
		}
		for holder, hasFailed := range plan.hasFailed {
			if hasFailed {
				cancelHolders[holder]()
				s.dialer.penalizeHolder(referral.Holders[holder])
			}
		}
		for ; nextChunk < len(chunks) && chunks[nextChunk] != nil; nextChunk++ {
			body = append(body, chunks[nextChunk]...)
			onProgress(body[reportedSize:], int64(size))
			reportedSize = len(body)
		}
	}
	return body, nil
}

// runHolder opens the session with a holder, reads its first stripe, and closes it when ctx ends.
func (d *stripedDownload) runHolder(ctx context.Context, set *sessionSet, holder int) {
	// A page does not cancel a handshake, which Chromium would penalize.
	opened, err := set.dialer.openSession(set.lifetime, d.Holders[holder], d.formatPath(holder))
	if err != nil {
		d.sendEvent(ctx, stripeEvent{holder: holder, err: err})
		return
	}
	d.sessions[holder] = opened
	d.readStripe(ctx, holder, holder, opened.acceptResponse)
	opened.waitAndClose(ctx)
}

func (d *stripedDownload) formatPath(firstChunk int) string {
	return gateway.FormatStripePath(d.kind, d.BlockHash, firstChunk, len(d.Holders))
}

func (d *stripedDownload) getChunkSize(index int) int {
	return min(d.PayloadSize-index*gateway.ChunkSize, gateway.ChunkSize)
}

func (d *stripedDownload) readStripe(
	ctx context.Context, holder, nextChunk int,
	sendRequest func(context.Context, gatewayclient.Request) (gatewayclient.Response, error),
) {
	var unread []byte
	request := gatewayclient.Request{Path: d.formatPath(nextChunk), SizeLimit: int64(d.PayloadSize)}
	request.OnProgress = func(data []byte, _ int64) {
		unread = append(unread, data...)
		for size := d.getChunkSize(nextChunk); size > 0 && len(unread) >= size; size = d.getChunkSize(nextChunk) {
			d.sendEvent(ctx, stripeEvent{holder: holder, chunkIndex: nextChunk, chunk: slices.Clip(unread[:size])})
			unread = unread[size:]
			nextChunk += len(d.Holders)
		}
	}
	response, err := sendRequest(ctx, request)
	if d.getChunkSize(nextChunk) > 0 {
		err = errors.Join(err, fmt.Errorf("status %d, expected %d and a whole stripe", response.Status, http.StatusOK))
		d.sendEvent(ctx, stripeEvent{holder: holder, err: err})
	}
}

func (d *stripedDownload) sendEvent(ctx context.Context, event stripeEvent) {
	select {
	case d.events <- event:
	case <-ctx.Done():
	}
}
