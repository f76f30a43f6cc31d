package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/rpc"
)

// maxSubscriptionCount bounds the goroutines of one connection.
const maxSubscriptionCount = 1000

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

// subscribeUpstream returns the upstream's events, until ctx is done or the upstream disconnects.
func (c *call) subscribeUpstream(ctx context.Context) (iter.Seq2[json.RawMessage, error], error) {
	events := make(chan json.RawMessage)
	subscription, err := c.upstream.startSubscription(ctx, events, c.parameters)
	if err != nil {
		return nil, err
	}
	return func(yield func(json.RawMessage, error) bool) {
		defer subscription.Unsubscribe()
		for {
			select {
			case event := <-events:
				if !yield(event, nil) {
					return
				}
			case err := <-subscription.Err():
				yield(nil, cmp.Or(err, gethrpc.ErrClientQuit))
				return
			case <-ctx.Done():
				return
			}
		}
	}, nil
}
