package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// ExchangeOnce is ExchangeWithTimeouts with one attempt, for a caller that has other peers to ask. It returns ErrBusy
// as soon as the peer says so, or refuses an initial request.
func (r Requester) ExchangeOnce(
	ctx context.Context, peer wire.Contact, request wire.Request, reply any,
	expectedReplySize int, timeout time.Duration,
) error {
	// A nil element is a busy reply.
	replies := make(chan []byte, 1)
	var message reassembly
	call, err := r.Start(peer, request, expectedReplySize, func(fragment Fragment) {
		var data []byte
		if !fragment.IsBusy() && !fragment.IsRefusal() {
			if !message.addFragment(fragment) {
				return
			}
			data = message.data
		}
		select {
		case replies <- data:
		default:
		}
	})
	if err != nil {
		return err
	}
	defer call.Close()
	select {
	case data := <-replies:
		if data == nil {
			return ErrBusy
		}
		return wire.Decode(data, reply)
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(timeout):
		if call.sendError != nil {
			return fmt.Errorf("%w: cannot send to %v: %w", ErrLocalNetwork, peer.Address, call.sendError)
		}
		return ErrTimeout
	}
}
