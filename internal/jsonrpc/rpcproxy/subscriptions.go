package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
)

const (
	// maxSubscriptionCount bounds the goroutines of one connection.
	maxSubscriptionCount = 1000
	// While the upstream is unavailable, eth_subscribe is repeated in each subscribeRetryInterval until maxSubscribeWait.
	subscribeRetryInterval = time.Second
	maxSubscribeWait       = 30 * time.Second
)

func (c *call) routeSubscription(ctx context.Context, encodedParameters json.RawMessage) reply {
	answer := reply{source: sourceUpstream}
	var ids []string
	switch {
	case c.method == "eth_subscribe":
		var id string
		if id, answer.err = rpc.StartSubscription(ctx, maxSubscriptionCount, c.state.formatSourceMember(sourceUpstream), c.subscribeUpstream); answer.err == nil {
			answer.result, answer.err = json.Marshal(id)
		}
	case json.Unmarshal(encodedParameters, &ids) == nil && len(ids) == 1 && rpc.StopSubscription(ctx, ids[0]):
		answer.result = json.RawMessage("true")
	default:
		answer.err = &callError{Code: codeServerError, Message: gethrpc.ErrSubscriptionNotFound.Error()}
	}
	return answer
}

// awaitSubscription closes the client's connection if the upstream stays unavailable: clients subscribe again after a disconnect, but not after an error.
func (c *call) awaitSubscription(ctx context.Context, events chan<- json.RawMessage) (*gethrpc.ClientSubscription, error) {
	for deadline := time.Now().Add(maxSubscribeWait); ; {
		subscription, err := c.upstream.subscriptions.startSubscription(events, c.parameters)
		if c.raiseLogRange(ctx, err, 1) {
			subscription, err = c.upstream.subscriptions.startSubscription(events, c.parameters)
		}
		if err == nil {
			if err = c.upstream.checkNewConnections(ctx); err != nil {
				subscription.Unsubscribe()
			}
		}
		if !errors.Is(err, errUpstreamUnavailable) {
			return subscription, err
		}
		if time.Now().After(deadline) || !timing.Sleep(ctx, subscribeRetryInterval) {
			return nil, errors.Join(err, rpc.GetConnection(ctx).Close())
		}
	}
}

// subscribeUpstream returns the upstream's events, until ctx is done, the upstream disconnects or the client is too slow.
func (c *call) subscribeUpstream(ctx context.Context) (iter.Seq2[json.RawMessage, error], error) {
	events := make(chan json.RawMessage)
	subscription, err := c.awaitSubscription(ctx, events)
	if err != nil {
		return nil, err
	}
	// go-ethereum's client would queue 20,000 events of any size for each subscription.
	ctx, cancel := context.WithCancelCause(ctx)
	backlog := &c.backlog // A reference to c would retain the parameters of the call.
	queue := backlog.addQueue(rpc.GetConnection(ctx))
	go func() {
		defer subscription.Unsubscribe()
		defer backlog.removeQueue(queue)
		for {
			select {
			case event := <-events:
				backlog.pushEvent(queue, event)
			case err := <-subscription.Err():
				cancel(cmp.Or(err, gethrpc.ErrClientQuit))
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(yield func(json.RawMessage, error) bool) {
		defer cancel(nil)
		for event := backlog.peekEvent(ctx, queue); event != nil; event = backlog.peekEvent(ctx, queue) {
			if !yield(event, nil) {
				return
			}
			backlog.releaseEvent(queue)
		}
		if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
			yield(nil, err)
		}
	}, nil
}
