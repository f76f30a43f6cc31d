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

type streamHolder struct {
	contact   wire.Contact
	evidence  *content.Evidence
	envelope  content.Envelope
	tag       wire.PayloadTag
	roundTrip time.Duration
	isStarted bool
}

type delivery struct {
	holder  *streamHolder
	payload []byte
	err     error
}

// streamTransfer reads the payload over a QUIC stream from the first holder, and
// from the next one whenever a stream fails or is overdue.
type streamTransfer struct {
	*reporter
	ctx        context.Context
	cancel     context.CancelFunc
	endpoint   *transport.Endpoint
	request    Request
	holders    []*streamHolder
	hedgeTime  time.Time
	deliveries chan delivery
	progress   chan struct{}
}

func newStreamTransfer(ctx context.Context, reporter *reporter, endpoint *transport.Endpoint, request Request) *streamTransfer {
	ctx, cancel := context.WithCancel(ctx)
	return &streamTransfer{
		reporter: reporter, ctx: ctx, cancel: cancel, endpoint: endpoint, request: request,
		deliveries: make(chan delivery, replyQueueLength), progress: make(chan struct{}, replyQueueLength),
	}
}

func (t *streamTransfer) addHolder(contact wire.Contact, evidence *content.Evidence, reply *wire.GetReply, roundTrip time.Duration) {
	if len(t.holders) == replyQueueLength || slices.ContainsFunc(t.holders, func(known *streamHolder) bool { return known.contact == contact }) {
		return
	}
	added := &streamHolder{contact: contact, evidence: evidence, envelope: reply.Envelope, tag: reply.Tag, roundTrip: roundTrip}
	t.holders = append(t.holders, added)
	if len(reply.Payload) >= int(reply.Tag.Size) {
		added.isStarted = true
		t.deliveries <- delivery{holder: added, payload: reply.Payload}
	}
}

func (t *streamTransfer) isRunning() bool { return len(t.holders) > 0 }

func (t *streamTransfer) needsHolders() bool {
	return t.hedgeTime.IsZero() && len(t.deliveries) == 0 && !slices.ContainsFunc(t.holders, func(known *streamHolder) bool { return !known.isStarted })
}

// advance returns the verified piece, or else the time of the next hedge.
func (t *streamTransfer) advance(now time.Time) (*Result, time.Time) {
	for len(t.deliveries) > 0 {
		delivered := <-t.deliveries
		t.holders = slices.DeleteFunc(t.holders, func(known *streamHolder) bool { return known == delivered.holder })
		t.hedgeTime = time.Time{}
		if delivered.err != nil {
			t.traceStep(delivered.holder.contact, StepStalled, nil)
			continue
		}
		t.request.PayloadBytes.Add(uint64(len(delivered.payload)))
		piece, err := delivered.holder.evidence.VerifyPayload(delivered.payload)
		if err == nil {
			t.traceStep(delivered.holder.contact, StepVerified, nil)
			return &Result{Piece: piece, Evidence: delivered.holder.evidence, Reply: content.Reply{Envelope: delivered.holder.envelope, Payload: delivered.payload}}, time.Time{}
		}
		t.rejectPeer(delivered.holder.contact, err)
	}
	if !now.Before(t.hedgeTime) {
		t.hedgeTime = time.Time{}
		if index := slices.IndexFunc(t.holders, func(known *streamHolder) bool { return !known.isStarted }); index >= 0 {
			t.startStream(t.holders[index], now)
		}
	}
	return nil, t.hedgeTime
}

func (t *streamTransfer) startStream(source *streamHolder, now time.Time) {
	source.isStarted = true
	t.hedgeTime = now.Add(2*computeHedgeDelay(source.roundTrip) + time.Duration(min(source.tag.Size, expectedTransferRate))*time.Second/expectedTransferRate)
	t.traceStep(source.contact, StepRequested, nil)
	request := &wire.GetRange{Kind: t.request.Key.Kind, ID: content.BlockID(source.evidence.Hash), Tag: source.tag}
	if request.Kind == content.KindTile {
		request.ID = content.TileID(source.evidence.Number)
	}
	go func() {
		stream, err := t.endpoint.OpenPayloadStream(t.ctx, source.contact, request)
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

// payloadTransfer is what an operation needs of either transfer.
type payloadTransfer interface {
	addHolder(contact wire.Contact, evidence *content.Evidence, reply *wire.GetReply, roundTrip time.Duration)
	advance(now time.Time) (*Result, time.Time)
	isDone() bool
	isRunning() bool
	needsHolders() bool
	isWorthMoreHolders(now time.Time) bool
	getProgress() <-chan struct{}
	close()
}

func (t *transfer) getProgress() <-chan struct{}            { return t.progress }
func (t *streamTransfer) getProgress() <-chan struct{}      { return t.progress }
func (t *streamTransfer) isDone() bool                      { return len(t.deliveries) > 0 }
func (t *streamTransfer) isWorthMoreHolders(time.Time) bool { return false }
func (t *streamTransfer) close()                            { t.cancel() }
