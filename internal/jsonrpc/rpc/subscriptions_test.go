package rpc

import (
	"context"
	"iter"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

// singleHeadFetcher gives each subscription one head.
type singleHeadFetcher struct{ *rpctest.Fetcher }

func (f singleHeadFetcher) SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		yield(f.Fetch(ctx, content.KindHeader, content.Latest()))
		<-ctx.Done()
	}
}

func TestSubscriptionsPassBlockedCallUpToLimit(t *testing.T) {
	fetcher := createFetcher(t)
	fetcher.InterceptFetch = func(ctx context.Context, kind content.Kind, _ content.Reference) error {
		if kind == content.KindBody {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	server := httptest.NewServer(createHandler(t, singleHeadFetcher{fetcher}, Options{}))
	defer server.Close()
	socket, subscribe := rpctest.DialSocket(t, server.URL), rpctest.FormatCall("eth_subscribe", `"newHeads"`)
	if err := socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": 2, "method": "eth_getBlockByNumber", "params": []any{"0x1", false}}); err != nil {
		t.Fatal(err)
	}
	for range maxSubscriptionCount {
		reply := socket.SendRequest(t, subscribe)
		if event, err := socket.ReadText(); !strings.Contains(reply, `"result":"0x`) || !strings.Contains(event, `"number":"0x9"`) {
			t.Fatalf("got reply %s, then %s, %v; expected an ID, then block 9", reply, event, err)
		}
	}
	if reply := socket.SendRequest(t, subscribe); !strings.Contains(reply, `"code":-32005`) {
		t.Errorf("got %s, expected code -32005", reply)
	}
}

// silentFetcher has subscriptions without heads.
type silentFetcher struct{ *rpctest.Fetcher }

func (silentFetcher) SubscribeHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(func(*content.Piece, error) bool) { <-ctx.Done() }
}

func TestConnectionsShareSubscriptionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, subscribe := startPipeServer(t, silentFetcher{createFetcher(t)}), rpctest.FormatCall("eth_subscribe", `"newHeads"`)
		var last rpctest.Socket
		for index := range sharedSubscriptionCount {
			if index%(maxSubscriptionCount-1) == 0 {
				last = listener.dialSocket(t)
				last.SendRequest(t, subscribe)
			}
			last.SendRequest(t, subscribe)
		}
		socket := listener.dialSocket(t)
		assertSubscription := func(expected string) {
			t.Helper()
			if reply := socket.SendRequest(t, subscribe); !strings.Contains(reply, expected) {
				t.Errorf("got %s, expected %s", reply, expected)
			}
		}
		assertSubscription(`"result":"0x`)
		assertSubscription("the endpoint has too many subscriptions")
		_ = last.Close()
		synctest.Wait()
		assertSubscription(`"result":"0x`)
	})
}
