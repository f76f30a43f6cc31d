package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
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
	subscriptions *subscriptionClient
	lastID        atomic.Uint32
	dialer        countingDialer
	live          atomic.Pointer[livePeriod]
	// reference and the mesh's newest finalBlock are nil until they are known.
	reference, finalBlock atomic.Pointer[referenceBlock]
	divergence            atomic.Pointer[error]
	// checkedDialCount is the dialer's count at the start of the last checkChain that passed.
	checkedDialCount atomic.Uint64
}

func newUpstream(location string) (*upstream, error) {
	if path, isFile := strings.CutPrefix(strings.TrimSpace(location), "@"); isFile {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the upstream URL: %w", err)
		}
		if location, _, err = transform.String(unicode.BOMOverride(transform.Nop), string(data)); err != nil {
			return nil, fmt.Errorf("decode the upstream URL in %s: %w", path, err)
		}
	}
	parsed, err := url.Parse(strings.TrimSpace(location))
	webSocketSchemes := map[string]string{"http": "ws", "https": "wss", "ws": "ws", "wss": "wss"}
	if err != nil || parsed.Host == "" || webSocketSchemes[parsed.Scheme] == "" {
		return nil, errors.New("invalid upstream URL (not shown, since it may contain credentials): expected http[s]://HOST[:PORT][/PATH] or ws[s]://HOST[:PORT][/PATH]")
	}
	u := new(upstream)
	u.live.Store(newLivePeriod())
	u.calls = newHTTPTransport(parsed, &u.dialer)
	if parsed.Scheme == webSocketSchemes[parsed.Scheme] {
		u.calls = &socketPool{target: u.dialer.createSocketTarget(*parsed, socketReadTimeout)}
	}
	parsed.Scheme = webSocketSchemes[parsed.Scheme]
	u.subscriptions = &subscriptionClient{target: u.dialer.createSocketTarget(*parsed, subscriptionReadTimeout)}
	return u, nil
}

// callMethod returns a *callError for an error reply. The reply stays reserved for the request of ctx only if result is a *json.RawMessage.
func (u *upstream) callMethod(ctx context.Context, result any, method string, parameters ...any) error {
	if err := u.getDivergence(); err != nil {
		return err
	}
	err := u.exchangeCall(ctx, result, method, parameters...)
	if err == nil && isReadOnly(method) { // The reply to another method confirms an effect.
		return u.checkNewConnections(ctx)
	}
	return err
}

// upstreamResponse is the reply to one call.
type upstreamResponse struct {
	ID     json.Number
	Result json.RawMessage
	Error  *callError
}

func (r upstreamResponse) decodeResult(result any) error {
	switch rawResult, isRaw := result.(*json.RawMessage); {
	case r.Error != nil:
		return r.Error
	case r.Result == nil:
		return errors.New("the upstream's reply has neither a result nor an error")
	case isRaw:
		*rawResult = r.Result
		return nil
	}
	return json.Unmarshal(r.Result, result)
}

type upstreamRequest struct {
	Version    string      `json:"jsonrpc"`
	ID         json.Number `json:"id"`
	Method     string      `json:"method"`
	Parameters []any       `json:"params"`
}

func (u *upstream) createRequest(method string, parameters ...any) upstreamRequest {
	return upstreamRequest{"2.0", json.Number(fmt.Sprint(u.lastID.Add(1))), method, append([]any{}, parameters...)}
}

// exchangeCall is callMethod without the checks of the upstream's chain.
func (u *upstream) exchangeCall(ctx context.Context, result any, method string, parameters ...any) error {
	request, response := u.createRequest(method, parameters...), upstreamResponse{}
	err := u.exchangeJSON(ctx, request, func(data []byte) (isRetained bool, err error) {
		// An error about the request as a whole has no ID.
		if err = json.Unmarshal(data, &response); err == nil && response.ID != request.ID && response.Error == nil {
			err = fmt.Errorf("its reply has ID %.20q, expected %s", response.ID, request.ID)
		}
		_, isRaw := result.(*json.RawMessage)
		return isRaw || response.Error != nil, err
	})
	if err != nil {
		return err
	}
	return response.decodeResult(result)
}

// callBatch returns the responses to read-only requests, in their order. A load balancer gives a batch to one server.
func (u *upstream) callBatch(ctx context.Context, requests ...upstreamRequest) ([]upstreamResponse, error) {
	if err := u.getDivergence(); err != nil {
		return nil, err
	}
	var received []upstreamResponse
	err := u.exchangeJSON(ctx, requests, func(data []byte) (isRetained bool, err error) {
		if json.Unmarshal(data, &received) != nil {
			err = fmt.Errorf("its reply to a batch is %.200q, expected an array of responses", data)
		}
		return false, err
	})
	if err != nil {
		return nil, err
	}
	responses := make([]upstreamResponse, len(requests))
	for _, response := range received {
		if index := slices.IndexFunc(requests, func(request upstreamRequest) bool { return request.ID == response.ID }); index >= 0 {
			responses[index] = response
		}
	}
	return responses, u.checkNewConnections(ctx)
}

// oversizedReplyPrefix starts the error for a reply above the limits of package rpc.
const oversizedReplyPrefix = "the upstream's reply was refused: "

// exchangeJSON sends message, and applies rpc.ReadReply with decode to the reply.
func (u *upstream) exchangeJSON(ctx context.Context, message any, decode func([]byte) (isRetained bool, err error)) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := json.Marshal(message)
	if err != nil {
		return err
	}
	err = u.runUntilStall(ctx, func(ctx context.Context) error {
		return u.calls.exchangeMessages(ctx, request, func(body io.Reader) error { return rpc.ReadReply(ctx, body, decode) })
	})
	switch {
	case err == nil || errors.Is(err, errStalled):
		return err
	case errors.Is(err, rpc.ErrTooLarge):
		return &callError{Code: codeLimitExceeded, Message: oversizedReplyPrefix + err.Error()}
	}
	return convertTransportError(err)
}

func (u *upstream) closeConnections() {
	u.subscriptions.closeClient(u.subscriptions.client.Load())
	u.calls.closeIdleConnections()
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
