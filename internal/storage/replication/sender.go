package replication

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxBatchSize is the record bytes that one offer should carry. A single record may exceed it.
	MaxBatchSize = 2 << 20
	// confirmationTimeout covers verification and fsync of a batch on a slow disk.
	confirmationTimeout = 25 * time.Second
)

// writeBufferSize joins small records and length fields, which would each end a batch of packets.
const writeBufferSize = 64 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// Sender offers records to nodes. It is safe for concurrent use.
type Sender struct {
	Streams   *quicstream.Streams
	NetworkID ledger.Hash
	// Throttle, if set, blocks until byteCount more bytes may be sent.
	Throttle transport.Throttle
	// UrgentThrottle, if set, replaces Throttle while a transfer falls behind the progress that its receiver requires.
	UrgentThrottle transport.Throttle
	// GetTile, if set, supplies the tiles that the delivered state makes a peer skip.
	GetTile statesync.TileGetter
}

// Offer places at most wire.MaxOfferCount items on peer. state must commit to
// them; the peer receives it if its own is older, so an offer of no items
// delivers a checkpoint. A wrong proof gives record.ErrInvalidConfirmation, and
// a peer without capacity for the offer gives transport.ErrBusy.
func (s *Sender) Offer(ctx context.Context, peer wire.Contact, state *commitment.State, items []Item, isPublished bool) (Result, error) {
	offer := s.buildOffer(newNonce(), state, items, isPublished)
	answer, err := s.exchangeOffer(ctx, peer, offer, state, items)
	var result Result
	if err == nil {
		result, err = checkConfirmation(s.NetworkID, peer, newChallenge(offer.Nonce, items), answer.confirmation, items)
	}
	result.Pace = answer.pace
	result.RequestedBytes = sumRequestedBytes(offer, &answer.reply)
	result.CanForward = answer.reply.CanForward
	// A peer skips a record that its newer state lacks. That says nothing about its space.
	isSuperseded := isPublished && result.Status.Version.IsNewerThan(state.Version())
	for index, outcome := range result.Outcomes {
		verdict := answer.reply.Verdicts[index]
		if outcome == OutcomeDeclined && (verdict == wire.VerdictRetry || verdict == wire.VerdictSend && isSuperseded) {
			result.Outcomes[index] = OutcomeRetry
		}
		result.WasHeld = append(result.WasHeld, verdict == wire.VerdictHeld)
	}
	return result, err
}

func (s *Sender) buildOffer(nonce wire.Nonce, state *commitment.State, items []Item, isPublished bool) *wire.Offer {
	return &wire.Offer{
		Nonce: nonce, Version: wire.NewVersion(state.Version()), IsPublished: isPublished, Items: describeItems(items),
		HasStatement: state.Statement() != nil || s.GetTile != nil,
	}
}

func describeItems(items []Item) (descriptions []wire.OfferItem) {
	for _, item := range items {
		descriptions = append(descriptions, item.Describe())
	}
	return descriptions
}

// offerAnswer is what a peer has answered to an offer, up to any error.
type offerAnswer struct {
	// reply is zero, or has a verdict for each item.
	reply wire.OfferReply
	pace  Pace
	// confirmation is unchecked, and nil after an error.
	confirmation *wire.Confirmation
}

// exchangeOffer runs the sending side of offer, which describes items.
func (s *Sender) exchangeOffer(
	ctx context.Context, peer wire.Contact, offer *wire.Offer, state *commitment.State, items []Item,
) (answer offerAnswer, err error) {
	stream, err := s.Streams.Open(ctx, peer, offer)
	if err != nil {
		return answer, err
	}
	defer stream.Close()

	var reply wire.OfferReply
	if err := wire.ReadMessage(stream, wire.MaxControlFrameSize, &reply); err != nil {
		return answer, err
	}
	if len(reply.Verdicts) != len(items) || reply.NeedsState && state.Checkpoint() == nil {
		return answer, fmt.Errorf("%w: reply does not match the offer of %d records", wire.ErrMalformed, len(items))
	}
	answer.reply = reply
	meter := &paceMeter{sender: s}
	err = s.sendContent(transport.EnforceProgress(ctx, stream, meter.getThrottle()), &reply, state, items)
	answer.pace = meter.finishSample()
	if err != nil {
		return answer, err
	}

	_ = stream.SetDeadline(time.Now().Add(confirmationTimeout))
	confirmation := new(wire.Confirmation)
	if err = wire.ReadMessage(stream, wire.MaxControlFrameSize, confirmation); err == nil {
		answer.confirmation = confirmation
	}
	return answer, err
}

func sumRequestedBytes(offer *wire.Offer, reply *wire.OfferReply) (byteCount int) {
	for index, verdict := range reply.Verdicts {
		if verdict == wire.VerdictSend {
			byteCount += int(offer.Items[index].Size)
		}
	}
	return byteCount
}

// sendContent writes what reply asked for. An empty frame stands for a record
// that can no longer be read, or that the peer cannot verify.
func (s *Sender) sendContent(output io.Writer, reply *wire.OfferReply, state *commitment.State, items []Item) error {
	stream := writeBuffers.Get().(*bufio.Writer)
	stream.Reset(output)
	defer writeBuffers.Put(stream)
	defer stream.Reset(nil)
	if reply.NeedsState {
		message := statesync.NewStateMessage(state, state.BuildDelta(reply.Status.Version.Size), reply.BaseRoot)
		frame := message.Delta
		if reply.BaseRoot != (ledger.Hash{}) {
			message.SkippedTiles = statesync.ListSkippedTiles(state, reply.Status.Version, s.GetTile)
			frame = wire.Encode(message)
		}
		if err := wire.WriteFrame(stream, frame); err != nil {
			return err
		}
	}
	for index, item := range items {
		if reply.Verdicts[index] != wire.VerdictSend {
			continue
		}
		encoded, _ := item.ReadEncoded()
		if len(encoded) > int(item.Describe().Size) {
			encoded = nil // It gained its tile proof after the offer.
		}
		if !reply.AcceptsLargeReceipts && hasLargeReceipts(encoded) {
			encoded = nil
		}
		if err := wire.WriteFrame(stream, encoded); err != nil {
			return err
		}
	}
	return stream.Flush()
}

func hasLargeReceipts(encoded []byte) bool {
	decoded, err := record.Decode(encoded)
	return err == nil && !decoded.IsTile && content.HasLargeReceipts(decoded.Payload)
}
