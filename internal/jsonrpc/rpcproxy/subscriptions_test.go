package rpcproxy

import (
	"context"
	"encoding/json"
	"iter"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

func (r replyTable) serveMessage(connection *websocket.Conn, request []byte) {
	_ = connection.WriteMessage(websocket.TextMessage, r.formatReply(request))
}

var subscribeCall = rpctest.FormatCall("eth_subscribe", `"newHeads"`)

func TestSubscriptionSendsDecodedPassword(t *testing.T) {
	address := startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, password, _ := request.BasicAuth(); password == "a/b" {
			writer.WriteHeader(http.StatusTeapot)
		}
	}))
	socket := rpctest.DialSocket(t, startEndpoint(t, nil, Options{URL: strings.Replace(address, "//", "//user:a%2Fb@", 1)}, rpc.Options{}))
	assertContains(t, socket.SendRequest(t, subscribeCall), "subscriptions need WebSocket", "HTTP status 418")
}

func TestSubscriptionWaitsForRestartingUpstream(t *testing.T) {
	t.Parallel()
	target, err := url.Parse("http://" + startDualUpstream(t, replyTable{"": `"0x1"`}.serveMessage))
	requireNoError(t, err)
	var attemptCount atomic.Int32
	address := startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if attemptCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	socket := rpctest.DialSocket(t, startEndpoint(t, nil, Options{URL: strings.Replace(address, "//", "//user:secret@", 1)}, rpc.Options{}))
	assertContains(t, socket.SendRequest(t, subscribeCall), `"result":"0x`)
}

func TestDisconnectDuringSubscribeEndsUpstreamSubscription(t *testing.T) {
	t.Parallel()
	var socket atomic.Pointer[websocket.Conn]
	var hasUnsubscribed atomic.Bool
	address := startDualUpstream(t, func(connection *websocket.Conn, request []byte) {
		if strings.Contains(string(request), "eth_unsubscribe") {
			hasUnsubscribed.Store(true)
		} else { // The endpoint closes its side after it has canceled the connection's calls.
			_ = socket.Load().UnderlyingConn().(*net.TCPConn).CloseWrite()
			_, _, _ = socket.Load().ReadMessage()
		}
		replyTable{"": `"0x1"`}.serveMessage(connection, request)
	})
	socket.Store(rpctest.DialSocket(t, startEndpoint(t, nil, Options{URL: "ws://" + address}, rpc.Options{})).Conn)
	requireNoError(t, socket.Load().WriteMessage(websocket.TextMessage, []byte(subscribeCall)))
	waitUntil(t, "the upstream receives eth_unsubscribe", hasUnsubscribed.Load)
}

type closeRecorder struct{ isClosed bool }

func (r *closeRecorder) Close() error {
	r.isClosed = true
	return nil
}

func TestBacklogClosesConnectionWithMostUnwrittenBytes(t *testing.T) {
	var backlog eventBacklog
	slow, fast := new(closeRecorder), new(closeRecorder)
	for range 30 {
		queue := backlog.addQueue(slow)
		backlog.pushEvent(queue, make(json.RawMessage, maxBacklogSize/32))
		backlog.peekEvent(t.Context(), queue)
	}
	backlog.pushEvent(backlog.addQueue(fast), make(json.RawMessage, maxBacklogSize/8))
	if !slow.isClosed || fast.isClosed || backlog.size != maxBacklogSize/8 {
		t.Errorf("closed: slow %t, fast %t; %d bytes remain", slow.isClosed, fast.isClosed, backlog.size)
	}
}

func TestSilentWebSocketFailsItsCalls(t *testing.T) {
	location, err := url.Parse("ws://" + startDualUpstream(t, func(*websocket.Conn, []byte) {}))
	requireNoError(t, err)
	target := new(countingDialer).createSocketTarget(*location, 100*time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), subscribeTimeout/2)
	defer cancel()
	callErr := (&socketPool{target: target}).exchangeMessages(ctx, []byte(subscribeCall), nil)
	_, subscribeErr := (&subscriptionClient{target: target}).startSubscription(make(chan json.RawMessage), nil)
	if callErr == nil || subscribeErr == nil || ctx.Err() != nil {
		t.Errorf("got errors %v and %v, expected both before the deadline", callErr, subscribeErr)
	}
}

// headFetcher gives each subscription one head.
type headFetcher struct{ *rpctest.Fetcher }

func (f headFetcher) SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		yield(f.Fetch(ctx, content.KindHeader, content.Latest()))
	}
}

func TestMeshServesHeadsIfSubscriptionsAreNotForwarded(t *testing.T) {
	fetcher, _ := createFetcher(t)
	options := Options{URL: startUpstream(t, replyTable{}), Methods: []string{"eth_call"}}
	socket := rpctest.DialSocket(t, startEndpoint(t, headFetcher{fetcher}, options, rpc.Options{}))
	var response struct{ Result string }
	requireNoError(t, json.Unmarshal([]byte(socket.SendRequest(t, subscribeCall)), &response))
	if response.Result == "" {
		t.Fatal("eth_subscribe gave no ID")
	}
	event, err := socket.ReadText()
	requireNoError(t, err)
	assertContains(t, event, `"number":"0x9"`)
	assertContains(t, socket.SendRequest(t, rpctest.FormatCall("eth_unsubscribe", "%q", response.Result)), `"result":true`)
}
