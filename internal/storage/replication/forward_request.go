package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// ErrNotForwarded means that a forwarder relayed no confirmation. Either node may be at fault.
var ErrNotForwarded = errors.New("the forwarder relayed no confirmation")

// RequestForward asks forwarder to offer items to recipient, and reports for each whether recipient has signed a
// correct storage proof. It waits until ctx ends. The result proves no refusal by recipient, nor its address or status.
func (s *Sender) RequestForward(
	ctx context.Context, forwarder, recipient wire.Contact, items []Item,
) ([]bool, error) {
	request := &wire.Forward{Nonce: newNonce(), Recipient: recipient, Items: describeItems(items)}
	stream, err := s.Streams.Open(ctx, forwarder, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	_ = stream.SetDeadline(time.Time{})
	var reply wire.ForwardReply
	if err := wire.ReadMessage(stream, wire.MaxControlFrameSize, &reply); err != nil {
		return nil, err
	}
	if len(reply.IsOffered) != len(items) {
		return nil, fmt.Errorf("%w: %d entries for %d records", wire.ErrMalformed, len(reply.IsOffered), len(items))
	}
	if reply.Confirmation == nil {
		return nil, ErrNotForwarded
	}
	var offered []Item
	var indexes []int
	for index, isOffered := range reply.IsOffered {
		if isOffered {
			offered = append(offered, items[index])
			indexes = append(indexes, index)
		}
	}
	challenge := newChallenge(request.Nonce, offered)
	result, err := checkConfirmation(s.NetworkID, recipient, challenge, reply.Confirmation, offered)
	if err != nil {
		return nil, err
	}
	isConfirmed := make([]bool, len(items))
	for offeredIndex, outcome := range result.Outcomes {
		isConfirmed[indexes[offeredIndex]] = outcome == OutcomeConfirmed
	}
	return isConfirmed, nil
}
