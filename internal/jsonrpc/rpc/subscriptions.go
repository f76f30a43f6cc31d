package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"sync"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
)

// sharedSubscriptionCount bounds the subscriptions of all connections, beyond one for each.
const sharedSubscriptionCount = 8192

var (
	errSubscriptionsExhausted = codedError{codeLimitExceeded, "the endpoint has too many subscriptions"}
	errTooManySubscriptions   = codedError{codeLimitExceeded, "the connection has too many subscriptions"}
	errNeedsWebSocket         = codedError{codeMethodNotFound, gethrpc.ErrNotificationsUnsupported.Error()}
)

// StartSubscription sends the events of start to the WebSocket connection of the call with
// context ctx, after the reply to that call, and returns the subscription's ID. It fails if the
// connection has maxCount subscriptions. extraMembers is JSON text that ends each notification.
//
// The events must end with the context given to start. After an error, the connection
// is closed: the protocol has no message for that, and clients subscribe again after a disconnect.
func StartSubscription(ctx context.Context, maxCount int, extraMembers string, start func(context.Context) (iter.Seq2[json.RawMessage, error], error)) (string, error) {
	message, ok := ctx.Value(socketMessageKey{}).(socketMessage)
	if !ok {
		return "", errNeedsWebSocket
	}
	id := string(gethrpc.NewID())
	active, err := message.addSubscription(ctx, id, maxCount)
	if err != nil {
		return "", err
	}
	events, err := start(active)
	if err != nil {
		StopSubscription(ctx, id)
		return "", err
	}
	prefix, suffix := fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%q,"result":`, id), []byte("}"+extraMembers+"}")
	go func() {
		<-message.replied
		for event, err := range events {
			if err != nil {
				_ = message.connection.Close()
				return
			}
			message.writeMessage(prefix, event, suffix)
		}
	}()
	return id, nil
}

// GetConnection returns the WebSocket connection of the context that StartSubscription gives to start. Results are comparable.
func GetConnection(ctx context.Context) io.Closer {
	return ctx.Value(socketMessageKey{}).(socketMessage).connection
}

// addSubscription returns a context that ends with the subscription.
func (s *socketSession) addSubscription(ctx context.Context, id string, maxCount int) (context.Context, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.cancellers) >= maxCount {
		return nil, errTooManySubscriptions
	}
	slots := s.ownSubscription
	if len(slots) > 0 {
		slots = s.sharedSubscriptions
	}
	select {
	case slots <- struct{}{}:
	default:
		return nil, errSubscriptionsExhausted
	}
	ctx, cancel := context.WithCancel(ctx)
	releaseSlot := sync.OnceFunc(func() { <-slots })
	context.AfterFunc(ctx, releaseSlot)
	s.cancellers[id] = func() {
		cancel()
		releaseSlot()
	}
	return ctx, nil
}

// StopSubscription reports whether the connection of the call with context ctx had the subscription id.
func StopSubscription(ctx context.Context, id string) bool {
	message, ok := ctx.Value(socketMessageKey{}).(socketMessage)
	if !ok {
		return false
	}
	message.mutex.Lock()
	defer message.mutex.Unlock()
	cancel, found := message.cancellers[id]
	if delete(message.cancellers, id); found {
		cancel()
	}
	return found
}
