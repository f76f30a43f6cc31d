package replication

import (
	"context"
	"fmt"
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
func (s *Sender) Offer(ctx context.Context, peer wire.Contact, state *commitment.State, items []Item, isPublished bool) (result Result, err error) {
	challenge := newChallenge(items)
	offer := &wire.Offer{Nonce: challenge.Nonce, Version: wire.NewVersion(state.Version()), IsPublished: isPublished, HasStatement: state.Statement() != nil || s.GetTile != nil}
	for _, item := range items {
		offer.Items = append(offer.Items, item.Describe())
	}
	stream, err := s.Streams.Open(ctx, peer, offer)
	if err != nil {
		return Result{}, err
	}
	defer stream.Close()

	var reply wire.OfferReply
	if err := wire.ReadMessage(stream, wire.MaxControlFrameSize, &reply); err != nil {
		return Result{}, err
	}
	if len(reply.Verdicts) != len(items) || reply.NeedsState && state.Checkpoint() == nil {
		return Result{}, fmt.Errorf("%w: reply does not match the offer of %d records", wire.ErrMalformed, len(items))
	}
	meter := &paceMeter{sender: s}
	err = s.sendContent(transport.EnforceProgress(ctx, stream, meter.getThrottle()), &reply, state, items)
	defer func(pace Pace) { result.Pace, result.RequestedBytes = pace, sumRequestedBytes(offer, &reply) }(meter.finishSample())
	if err != nil {
		return Result{}, err
	}

	_ = stream.SetDeadline(time.Now().Add(confirmationTimeout))
	var confirmation wire.Confirmation
	if err := wire.ReadMessage(stream, wire.MaxControlFrameSize, &confirmation); err != nil {
		return Result{}, err
	}
	result, err = checkConfirmation(s.NetworkID, peer, challenge, &confirmation, items)
	// A peer skips a record that its newer state lacks. That says nothing about its space.
	isSuperseded := isPublished && result.Status.Version.IsNewerThan(state.Version())
	for index, outcome := range result.Outcomes {
		if verdict := reply.Verdicts[index]; outcome == OutcomeDeclined && (verdict == wire.VerdictRetry || verdict == wire.VerdictSend && isSuperseded) {
			result.Outcomes[index] = OutcomeRetry
		}
	}
	return result, err
}

func sumRequestedBytes(offer *wire.Offer, reply *wire.OfferReply) (byteCount int) {
	for index, item := range offer.Items {
		if reply.Verdicts[index] == wire.VerdictSend {
			byteCount += int(item.Size)
		}
	}
	return byteCount
}

// sendContent writes what reply asked for. An empty frame stands for a record
// that can no longer be read, or that the peer cannot verify.
func (s *Sender) sendContent(stream transport.Stream, reply *wire.OfferReply, state *commitment.State, items []Item) error {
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
	return nil
}

func hasLargeReceipts(encoded []byte) bool {
	decoded, err := record.Decode(encoded)
	return err == nil && !decoded.IsTile && content.HasLargeReceipts(decoded.Payload)
}
