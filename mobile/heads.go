package mobile

import (
	"context"
	"fmt"
)

// HeadListener receives the results of a Subscription on a background thread.
type HeadListener interface {
	OnHead(head *Piece)
	// OnError reports a failure. The subscription continues.
	OnError(message string)
}

// Subscription follows the latest block until it is canceled or its client is closed.
type Subscription struct{ cancel context.CancelFunc }

// SubscribeHeads passes listener the header of the latest block, and then each new
// one, in order. After a reorganization it continues with the first replacement.
func (c *Client) SubscribeHeads(listener HeadListener) (*Subscription, error) {
	if listener == nil {
		return nil, fmt.Errorf("%s: the listener is null", CodeInvalidArgument)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for head, err := range c.mesh.SubscribeHeads(ctx) {
			if err != nil {
				listener.OnError(fmt.Sprintf("%s: %v", classifyError(err), err))
			} else {
				listener.OnHead(&Piece{piece: head})
			}
		}
	}()
	return &Subscription{cancel}, nil
}

// Cancel ends the subscription.
func (s *Subscription) Cancel() { s.cancel() }
