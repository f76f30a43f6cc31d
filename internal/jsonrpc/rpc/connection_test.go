package rpc

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

func delayFetch(delay time.Duration) func(context.Context, content.Kind, content.Reference) error {
	return func(ctx context.Context, _ content.Kind, _ content.Reference) error {
		timing.Sleep(ctx, delay)
		return ctx.Err()
	}
}

func TestRequestWithoutHostIsServed(t *testing.T) {
	request := createRequest(rpctest.FormatCall("eth_syncing", ""))
	request.Host = ""
	if reply := serveRequest(createHandler(t, nil, Options{}), request).Body.String(); !strings.Contains(reply, `"result":false`) {
		t.Errorf("got %s, expected a result", reply)
	}
}

// net/http cancels the context of a request when it reads the end of the connection.
func TestRequestContinuesBrieflyAfterHalfClose(t *testing.T) {
	for delay, expected := range map[time.Duration]string{time.Second: `"result":"0x9"`, time.Minute: "canceled"} {
		synctest.Test(t, func(t *testing.T) {
			fetcher := createFetcher(t)
			fetcher.InterceptFetch = delayFetch(delay)
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			request := createRequest(rpctest.FormatCall("eth_blockNumber", "")).WithContext(ctx)
			if reply := serveRequest(createHandler(t, fetcher, Options{}), request).Body.String(); !strings.Contains(reply, expected) {
				t.Errorf("a fetch of %v gave %s, expected %s", delay, reply, expected)
			}
		})
	}
}

func TestIdleWebSocketReceivesPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, pingCount := startPipeServer(t, createFetcher(t)).dialSocket(t), 0
		socket.SetPingHandler(func(string) error {
			pingCount++
			return nil
		})
		if _, err := socket.ReadText(); pingCount < 3 {
			t.Errorf("got %d pings in 2 minutes, and then %v; expected at least 3", pingCount, err)
		}
	})
}

func TestSubscriptionInBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, subscribe := startPipeServer(t, singleHeadFetcher{createFetcher(t)}).dialSocket(t), rpctest.FormatCall("eth_subscribe", `"newHeads"`)
		for _, calls := range []string{subscribe, rpctest.FormatCall("eth_syncing", "") + "," + subscribe} {
			reply := socket.SendRequest(t, "["+calls+"]")
			if event, err := socket.ReadText(); reply[0] != '[' || !strings.Contains(reply, `"result":"0x`) || !strings.Contains(event, `"number":"0x9"`) {
				t.Fatalf("got reply %s, then %s, %v; expected an ID, then block 9", reply, event, err)
			}
		}
	})
}

func TestLogSubscriptionWithoutUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply := startPipeServer(t, singleHeadFetcher{createFetcher(t)}).dialSocket(t).SendRequest(t, rpctest.FormatCall("eth_subscribe", `"logs",{}`))
		if !strings.Contains(reply, `"code":-32602`) || !strings.Contains(reply, "poll eth_getLogs") {
			t.Errorf("got %s, expected a refusal that names the alternative", reply)
		}
	})
}
