package fetch

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// expectedTransferRate is the bytes per second below which a stream is hedged.
const expectedTransferRate = 500_000

type holder struct {
	contact   wire.Contact
	evidence  *content.Evidence
	envelope  content.Envelope
	tag       wire.PayloadTag
	roundTrip time.Duration
	isStarted bool
}

type delivery struct {
	holder  *holder
	payload []byte
	err     error
}

// transfer reads the payload over a QUIC stream from the first holder, and
// from the next one whenever a stream fails or is overdue.
type transfer struct {
	*reporter
	ctx        context.Context
	close      context.CancelFunc
	streams    *transport.Streams
	request    Request
	holders    []*holder
	hedgeTime  time.Time
	deliveries chan delivery
	progress   chan struct{}
}

func newTransfer(ctx context.Context, reporter *reporter, streams *transport.Streams, request Request) *transfer {
	ctx, cancel := context.WithCancel(ctx)
	return &transfer{
		reporter: reporter, ctx: ctx, close: cancel, streams: streams, request: request,
		deliveries: make(chan delivery, replyQueueLength), progress: make(chan struct{}, replyQueueLength),
	}
}

func (t *transfer) addHolder(contact wire.Contact, evidence *content.Evidence, reply *wire.GetReply, roundTrip time.Duration) {
	if len(t.holders) == replyQueueLength || slices.ContainsFunc(t.holders, func(known *holder) bool { return known.contact == contact }) {
		return
	}
	added := &holder{contact: contact, evidence: evidence, envelope: reply.Envelope, tag: reply.Tag, roundTrip: roundTrip}
	t.holders = append(t.holders, added)
	if len(reply.Payload) >= int(reply.Tag.Size) {
		added.isStarted = true
		t.deliveries <- delivery{holder: added, payload: reply.Payload}
	}
}

func (t *transfer) isRunning() bool { return len(t.holders) > 0 }

func (t *transfer) needsHolders() bool { return t.hedgeTime.IsZero() }

// advance returns the verified piece, or else the time of the next hedge.
func (t *transfer) advance(now time.Time) (*Result, time.Time) {
	for len(t.deliveries) > 0 {
		delivered := <-t.deliveries
		t.holders = slices.DeleteFunc(t.holders, func(known *holder) bool { return known == delivered.holder })
		t.hedgeTime = time.Time{}
		if delivered.err != nil {
			t.traceStep(delivered.holder.contact, StepStalled, nil)
			continue
		}
		t.fetcher.PayloadBytes.Add(uint64(len(delivered.payload)))
		piece, err := delivered.holder.evidence.VerifyPayload(delivered.payload)
		if err == nil {
			t.traceStep(delivered.holder.contact, StepVerified, nil)
			return &Result{Piece: piece, Evidence: delivered.holder.evidence, Reply: content.Reply{Envelope: delivered.holder.envelope, Payload: delivered.payload}}, time.Time{}
		}
		t.rejectPeer(delivered.holder.contact, err)
	}
	if !now.Before(t.hedgeTime) {
		t.hedgeTime = time.Time{}
		if index := slices.IndexFunc(t.holders, func(known *holder) bool { return !known.isStarted }); index >= 0 {
			t.startStream(t.holders[index], now)
		}
	}
	return nil, t.hedgeTime
}

func (t *transfer) startStream(source *holder, now time.Time) {
	source.isStarted = true
	t.hedgeTime = now.Add(2*computeHedgeDelay(source.roundTrip) + time.Duration(min(source.tag.Size, expectedTransferRate))*time.Second/expectedTransferRate)
	t.traceStep(source.contact, StepRequested, nil)
	request := &wire.GetRange{Kind: t.request.Key.Kind, ID: content.BlockID(source.evidence.Hash), Tag: source.tag}
	if request.Kind == content.KindTile {
		request.ID = content.TileID(source.evidence.Number)
	}
	go func() {
		stream, err := t.streams.Open(t.ctx, source.contact, request)
		var payload []byte
		if err == nil {
			payload, err = wire.ReadFrame(transport.EnforceProgress(t.ctx, stream, nil), int(source.tag.Size))
			_ = stream.Close()
		}
		t.deliveries <- delivery{source, payload, err}
		select {
		case t.progress <- struct{}{}:
		default:
		}
	}()
}
