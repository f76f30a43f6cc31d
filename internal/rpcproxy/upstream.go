package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
)

const (
	// callTimeout admits long traces, and ends a call before the HTTP server's write timeout does.
	callTimeout = 4 * time.Minute
	// maxIdleConnections lets concurrent calls reuse connections. The default is 2.
	maxIdleConnections = 256
	// maxReplySize is the endpoint's own limit for a reply.
	maxReplySize = 100_000_000
)

var errUpstreamUnavailable = errors.New("the upstream is unavailable")

// upstream is the full node. Its errors never contain the path, query or user of its URL.
type upstream struct {
	calls, subscriptions *lazyClient
	transport            *http.Transport
}

func newUpstream(location string) (*upstream, error) {
	if path, isFile := strings.CutPrefix(strings.TrimSpace(location), "@"); isFile {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the upstream URL: %w", err)
		}
		location = strings.TrimPrefix(string(data), "\ufeff")
	}
	parsed, err := url.Parse(strings.TrimSpace(location))
	webSocketSchemes := map[string]string{"http": "ws", "https": "wss", "ws": "ws", "wss": "wss"}
	if err != nil || parsed.Host == "" || webSocketSchemes[parsed.Scheme] == "" {
		return nil, errors.New("invalid upstream URL (not shown, since it may contain credentials): expected http[s]://HOST[:PORT][/PATH] or ws[s]://HOST[:PORT][/PATH]")
	}
	u := &upstream{transport: http.DefaultTransport.(*http.Transport).Clone()}
	u.transport.MaxIdleConns, u.transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	// Without TLS the node is near, and compression would only add delay.
	u.transport.DisableCompression = parsed.Scheme == "http"
	options := []gethrpc.ClientOption{gethrpc.WithWebsocketMessageSizeLimit(maxReplySize), gethrpc.WithHTTPClient(&http.Client{
		Transport:     u.transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	})}
	u.calls = &lazyClient{url: parsed.String(), options: options}
	parsed.Scheme = webSocketSchemes[parsed.Scheme]
	u.subscriptions = &lazyClient{url: parsed.String(), options: options}
	return u, nil
}

func (u *upstream) callMethod(ctx context.Context, result any, method string, parameters ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client, err := u.calls.getClient(ctx)
	if err == nil {
		err = client.CallContext(ctx, result, method, parameters...)
	}
	return convertUpstreamError(err)
}

func (u *upstream) startSubscription(ctx context.Context, events chan<- json.RawMessage, parameters []any) (*gethrpc.ClientSubscription, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client, err := u.subscriptions.getClient(ctx)
	if err != nil {
		return nil, fmt.Errorf("subscriptions need WebSocket at the upstream URL: %w", convertUpstreamError(err))
	}
	subscription, err := client.EthSubscribe(ctx, events, parameters...)
	return subscription, convertUpstreamError(err)
}

func (u *upstream) closeConnections() {
	for _, lazy := range []*lazyClient{u.calls, u.subscriptions} {
		if client := lazy.client.Load(); client != nil {
			client.Close()
		}
	}
	u.transport.CloseIdleConnections()
}

// convertUpstreamError returns a *callError only for an error reply of the upstream.
func convertUpstreamError(err error) error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[gethrpc.Error](err); ok {
		converted := &callError{Code: coded.ErrorCode(), Message: coded.Error()}
		if withData, ok := errors.AsType[gethrpc.DataError](err); ok {
			converted.Data = withData.ErrorData()
		}
		return converted
	}
	if httpErr, ok := errors.AsType[gethrpc.HTTPError](err); ok {
		return fmt.Errorf("the upstream replied with HTTP status %d", httpErr.StatusCode)
	}
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		err = urlErr.Err
	}
	return fmt.Errorf("%w: %w", errUpstreamUnavailable, err)
}

// lazyClient connects on first use. After that, go-ethereum's client reconnects by itself.
type lazyClient struct {
	url     string
	options []gethrpc.ClientOption
	client  atomic.Pointer[gethrpc.Client]
}

func (l *lazyClient) getClient(ctx context.Context) (*gethrpc.Client, error) {
	if l.client.Load() == nil {
		client, err := gethrpc.DialOptions(ctx, l.url, l.options...)
		if err != nil {
			return nil, err
		}
		if !l.client.CompareAndSwap(nil, client) {
			client.Close()
		}
	}
	return l.client.Load(), nil
}
