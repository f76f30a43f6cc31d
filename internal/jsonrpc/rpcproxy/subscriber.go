package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/singleflight"
)

const (
	// subscriptionReadTimeout is twice the interval at which go-ethereum's client sends pings.
	subscriptionReadTimeout = time.Minute
	// subscribeTimeout bounds a handshake, and the wait for the reply to eth_subscribe.
	subscribeTimeout = 30 * time.Second
)

// refusalPattern matches go-ethereum's error for a handshake that a running server refuses. A reverse proxy gives 5xx for one that is down.
var refusalPattern = regexp.MustCompile(`\(HTTP status [2-4]`)

// subscriptionClient is the connection that all subscriptions share. It connects on first use, and after a failure.
type subscriptionClient struct {
	target socketTarget
	client atomic.Pointer[gethrpc.Client]
	dials  singleflight.Group
}

// startSubscription takes no context, because only the reply has the ID that can end the subscription.
// The error matches errUpstreamUnavailable if a later attempt may succeed.
func (s *subscriptionClient) startSubscription(events chan<- json.RawMessage, parameters []any) (*gethrpc.ClientSubscription, error) {
	connected, err, _ := s.dials.Do("", func() (any, error) { return s.getClient() })
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), subscribeTimeout)
	defer cancel()
	client := connected.(*gethrpc.Client)
	subscription, err := client.EthSubscribe(ctx, events, parameters...)
	if coded, ok := errors.AsType[gethrpc.Error](err); ok {
		converted := &callError{Code: coded.ErrorCode(), Message: coded.Error()}
		if withData, ok := errors.AsType[gethrpc.DataError](err); ok && withData.ErrorData() != nil {
			converted.Data, _ = json.Marshal(withData.ErrorData()) // It was decoded from JSON.
		}
		return nil, converted
	} else if err != nil {
		s.closeClient(client) // This also ends a subscription whose ID has not arrived.
		return nil, convertTransportError(err)
	}
	return subscription, nil
}

func (s *subscriptionClient) getClient() (*gethrpc.Client, error) {
	if client := s.client.Load(); client != nil {
		return client, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), subscribeTimeout)
	defer cancel()
	client, err := gethrpc.DialOptions(ctx, s.target.url, gethrpc.WithHeaders(s.target.header), gethrpc.WithWebsocketDialer(s.target.dialer))
	if err != nil && refusalPattern.MatchString(err.Error()) {
		return nil, fmt.Errorf("subscriptions need WebSocket at the upstream URL: %w", err)
	} else if err != nil {
		return nil, convertTransportError(err)
	}
	s.client.Store(client)
	return client, nil
}

// closeClient does nothing if client is nil or has been replaced.
func (s *subscriptionClient) closeClient(client *gethrpc.Client) {
	if client != nil && s.client.CompareAndSwap(client, nil) {
		client.Close()
	}
}
