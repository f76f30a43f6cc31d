package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/rpc"
)

const (
	// callTimeout admits long traces, and ends a call before the HTTP server's write timeout does.
	callTimeout = 4 * time.Minute
	// maxIdleConnections lets concurrent calls reuse connections. The default is 2.
	maxIdleConnections = 256
)

var errUpstreamUnavailable = errors.New("the upstream is unavailable")

// callTransport carries calls to the upstream.
type callTransport interface {
	// exchangeMessages sends request once, and returns the error of readReply applied to the reply.
	exchangeMessages(ctx context.Context, request []byte, readReply func(io.Reader) error) error
	closeIdleConnections()
}

// upstream is the full node. Its errors never contain the path, query or user of its URL.
type upstream struct {
	calls         callTransport
	subscriptions *lazyClient
	lastID        atomic.Uint32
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
	u := &upstream{calls: newHTTPTransport(parsed)}
	if parsed.Scheme == webSocketSchemes[parsed.Scheme] {
		u.calls = newSocketPool(*parsed)
	}
	parsed.Scheme = webSocketSchemes[parsed.Scheme]
	u.subscriptions = &lazyClient{url: parsed.String()}
	return u, nil
}

// callMethod returns a *callError for an error reply. The reply stays reserved for the request of ctx only if result is a *json.RawMessage.
func (u *upstream) callMethod(ctx context.Context, result any, method string, parameters ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	id := json.Number(fmt.Sprint(u.lastID.Add(1)))
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": id, "method": method, "params": append([]any{}, parameters...)})
	if err != nil {
		return err
	}
	var response struct {
		ID     json.Number
		Result json.RawMessage
		Error  *callError
	}
	rawResult, isRaw := result.(*json.RawMessage)
	decodeResponse := func(data []byte) (isRetained bool, err error) {
		// An error about the request as a whole has no ID.
		if err = json.Unmarshal(data, &response); err == nil && response.ID != id && response.Error == nil {
			err = fmt.Errorf("its reply has ID %.20q, expected %s", response.ID, id)
		}
		return isRaw || response.Error != nil, err
	}
	switch err = u.calls.exchangeMessages(ctx, request, func(body io.Reader) error { return rpc.ReadReply(ctx, body, decodeResponse) }); {
	case errors.Is(err, rpc.ErrTooLarge):
		return &callError{Code: codeLimitExceeded, Message: "the upstream's reply was refused: " + err.Error()}
	case err != nil:
		return convertTransportError(err)
	case response.Error != nil:
		return response.Error
	case response.Result == nil:
		return errors.New("the upstream's reply has neither a result nor an error")
	case isRaw:
		*rawResult = response.Result
		return nil
	}
	return json.Unmarshal(response.Result, result)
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
	if client := u.subscriptions.client.Load(); client != nil {
		client.Close()
	}
	u.calls.closeIdleConnections()
}

// convertUpstreamError returns a *callError only for an error reply of the upstream.
func convertUpstreamError(err error) error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[gethrpc.Error](err); ok {
		converted := &callError{Code: coded.ErrorCode(), Message: coded.Error()}
		if withData, ok := errors.AsType[gethrpc.DataError](err); ok && withData.ErrorData() != nil {
			converted.Data, _ = json.Marshal(withData.ErrorData()) // It was decoded from JSON.
		}
		return converted
	}
	return convertTransportError(err)
}

// convertTransportError removes the URL from err.
func convertTransportError(err error) error {
	if _, ok := errors.AsType[statusError](err); ok {
		return err
	}
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		err = urlErr.Err
	}
	return fmt.Errorf("%w: %w", errUpstreamUnavailable, err)
}

// lazyClient connects on first use. After that, go-ethereum's client reconnects by itself.
type lazyClient struct {
	url    string
	client atomic.Pointer[gethrpc.Client]
}

func (l *lazyClient) getClient(ctx context.Context) (*gethrpc.Client, error) {
	if l.client.Load() == nil {
		client, err := gethrpc.DialContext(ctx, l.url)
		if err != nil {
			return nil, err
		}
		if !l.client.CompareAndSwap(nil, client) {
			client.Close()
		}
	}
	return l.client.Load(), nil
}
