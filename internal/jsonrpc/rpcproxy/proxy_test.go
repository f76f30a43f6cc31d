package rpcproxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/txindex"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var webSocketFlags = []string{"--ws", "--ws.addr", "127.0.0.1", "--ws.port", "0"}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startEndpoint(t testing.TB, fetcher rpc.Fetcher, proxyOptions Options, options rpc.Options) string {
	if proxyOptions.Methods == nil {
		proxyOptions.Methods = []string{DefaultMethods}
	}
	proxy, err := New(fetcher, proxyOptions)
	requireNoError(t, err)
	t.Cleanup(proxy.upstream.closeConnections)
	options.Proxy = proxy
	handler, err := rpc.NewHandler(fetcher, options)
	requireNoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func startIndex(t *testing.T, fetcher rpc.Fetcher) *txindex.Index {
	index, err := txindex.Open(filepath.Join(t.TempDir(), "index"))
	requireNoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { index.FollowMesh(t.Context(), fetcher, slog.New(slog.DiscardHandler)) })
	t.Cleanup(func() {
		group.Wait()
		requireNoError(t, index.Close())
	})
	return index
}

// startMock returns an upstream that answers with results[method], or "forwarded".
func startMock(t *testing.T, results map[string]string) *httptest.Server {
	server := httptest.NewServer(serveCalls(func(body []byte) []byte {
		parsed, _, _ := parseMessage(body)
		result, ok := results[parsed.Method]
		if !ok {
			result = `"forwarded ` + parsed.Method + `"`
		}
		return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"result":%s}`, parsed.ID, result)
	}))
	t.Cleanup(server.Close)
	return server
}

// createFetcher returns 10 blocks, and the hash of the transaction in block 3.
func createFetcher(t *testing.T) (*rpctest.Fetcher, ledger.Hash) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10})
	body, err := ledger.DecodeBody(blocks[3].Body)
	requireNoError(t, err)
	return rpctest.NewFetcher(blocks), body.Transactions[0].Hash()
}

func assertContains(t *testing.T, reply string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(reply, text) {
			t.Errorf("got %.600s, expected %s", reply, text)
		}
	}
}

func postCall(t testing.TB, url, method, format string, values ...any) string {
	return rpctest.PostRequest(t, url, rpctest.FormatCall(method, format, values...))
}

func TestRepliesEqualGethAcrossBoundary(t *testing.T) {
	t.Parallel()
	geth := testgeth.StartNode(t)
	config, err := ethjson.LoadChainConfig(testgeth.GetGenesisPath(t))
	requireNoError(t, err)
	fetcher := rpctest.NewFetcher(rpctest.ReadTestChain(t, geth)[:50])
	url := startEndpoint(t, fetcher, Options{URL: geth.URL}, rpc.Options{ChainConfig: config})
	rpctest.WaitForIndex(t, url)
	rpctest.CompareWithGeth(t, url, geth.URL)
	for _, request := range rpctest.BuildTransactionRequests(t, geth.URL) {
		assertContains(t, rpctest.PostRequest(t, url, request), rpctest.PostRequest(t, geth.URL, request))
	}
}

func TestAllowList(t *testing.T) {
	fetcher, _ := createFetcher(t)
	mock := startMock(t, nil)
	for methods, expected := range map[string]string{
		"default":                   "eth_call eth_sendRawTransaction",
		"eth_call":                  "eth_call",
		"eth_*,personal_*":          "eth_call eth_sendRawTransaction eth_accounts",
		"Default, admin_*,eth_sign": "eth_call eth_sendRawTransaction eth_sign admin_peers",
	} {
		url := startEndpoint(t, fetcher, Options{URL: mock.URL, Methods: strings.Split(methods, ",")}, rpc.Options{})
		socket := rpctest.DialSocket(t, url)
		for method := range strings.FieldsSeq(`eth_call eth_sendRawTransaction eth_accounts eth_sign eth_signTransaction eth_signTypedData_v4
			eth_sendTransaction eth_SendTransaction eth_resend admin_peers personal_sign engine_newPayloadV4 debug_setHead miner_setExtra`) {
			request := rpctest.FormatCall(method, "")
			for _, reply := range []string{rpctest.PostRequest(t, url, request), rpctest.PostRequest(t, url, "["+request+","+request+"]"), socket.SendRequest(t, request)} {
				if strings.Contains(reply, "forwarded") != strings.Contains(expected+" ", method+" ") {
					t.Errorf("with %q, %s gave %s", methods, method, reply)
				}
			}
		}
		assertContains(t, rpctest.PostRequest(t, url, `{"jsonrpc":"2.0","id":1,"method":"admin_peers","METHOD":"eth_call"}`), "forwarded eth_call")
	}
}

func TestFinalHistoryNeverComesFromUpstream(t *testing.T) {
	fetcher, hash := createFetcher(t)
	var isMeshDown atomic.Bool
	fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
		if isMeshDown.Load() {
			return client.ErrUnavailable
		}
		return nil
	}
	mock := startMock(t, map[string]string{"eth_getTransactionByHash": `{"blockNumber":"0x3","nonce":"0x99"}`})
	url := startEndpoint(t, fetcher, Options{URL: mock.URL}, rpc.Options{}) + "?source"
	assertContains(t, postCall(t, url, "eth_getBlockByNumber", `"0x9",false`), `"number":"0x9"`, `"source":"mesh"`)
	assertContains(t, postCall(t, url, "eth_getBlockByNumber", `"0xa",false`), "forwarded", `"source":"upstream"`)
	assertContains(t, postCall(t, url, "eth_getTransactionByHash", "%q", hash), `"nonce":"0x3"`, `"source":"mesh"`)
	assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", ledger.Hash{1}), "the verified block does not contain it")
	for expected, numbers := range map[source][2]int{sourceMesh: {1, 2}, sourceMixed: {1, 10}, sourceUpstream: {10, 11}} {
		batch := "[" + rpctest.FormatCall("debug_getRawHeader", `"%#x"`, numbers[0]) + "," + rpctest.FormatCall("debug_getRawHeader", `"%#x"`, numbers[1]) + "]"
		response, err := http.Post(url, "application/json", strings.NewReader(batch))
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		assertContains(t, response.Header.Get(sourceHeader), string(expected))
	}
	isMeshDown.Store(true)
	assertContains(t, postCall(t, url, "eth_getBlockByNumber", `"0x9",false`), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_getTransactionByHash", "%q", hash), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_gasPrice", ""), "forwarded")
}

func TestAbsenceNeedsCompleteIndexAndUpstream(t *testing.T) {
	fetcher, hash := createFetcher(t)
	index := startIndex(t, fetcher)
	startPruned := func(oldestBlock string, index *txindex.Index) (*httptest.Server, string) {
		mock := startMock(t, map[string]string{"eth_getTransactionByHash": "null", "eth_capabilities": `{"tx":{"oldestBlock":"` + oldestBlock + `"}}`})
		return mock, startEndpoint(t, fetcher, Options{URL: mock.URL + "/SECRET"}, rpc.Options{Index: index})
	}
	mock, url := startPruned("0xa", index)
	rpctest.WaitForIndex(t, url)
	mock.Close()
	assertContains(t, postCall(t, url, "eth_getTransactionByHash", "%q", hash), `"blockNumber":"0x3"`)
	for _, reply := range []string{postCall(t, url, "eth_getTransactionByHash", "%q", ledger.Hash{1}), postCall(t, url, "eth_getBlockByHash", "%q,false", ledger.Hash{1})} {
		if assertContains(t, reply, `"code":-32603`); strings.Contains(reply, "SECRET") {
			t.Errorf("%s contains the URL's path", reply)
		}
	}
	_, url = startPruned("0xb", index)
	assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", ledger.Hash{1}), "blocks 10-10 are not indexed")
	_, url = startPruned("0xa", nil)
	assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", hash), "--index-transactions")
}

func TestUpstreamOfOtherChainIsRefused(t *testing.T) {
	fetcher, hash := createFetcher(t)
	for _, method := range []string{"eth_getHeaderByNumber", "eth_getBlockByNumber"} {
		proxy, err := New(fetcher, Options{URL: startMock(t, map[string]string{method: fmt.Sprintf(`{"hash":%q}`, hash)}).URL})
		requireNoError(t, err)
		if err := proxy.Run(t.Context()); !errors.Is(err, errOtherChain) {
			t.Errorf("got error %v, expected %v", err, errOtherChain)
		}
	}
}

func TestInvalidOptions(t *testing.T) {
	for _, options := range []Options{{}, {URL: "127.0.0.1:8545"}, {URL: "@" + t.TempDir()}, {URL: "http://127.0.0.1", Methods: []string{"*"}}} {
		if _, err := New(nil, options); err == nil {
			t.Errorf("New accepted %+v", options)
		}
	}
}

func TestWebSocketChecksOrigin(t *testing.T) {
	url := startEndpoint(t, nil, Options{URL: startMock(t, nil).URL}, rpc.Options{})
	_, response, err := websocket.DefaultDialer.Dial(strings.Replace(url, "http", "ws", 1), http.Header{"Origin": {"https://example.org"}})
	if response == nil || response.StatusCode != http.StatusForbidden {
		t.Fatalf("got %v, %v, expected status 403", response, err)
	}
	requireNoError(t, response.Body.Close())
}

func TestSubscriptionsRelayGethEvents(t *testing.T) {
	t.Parallel()
	geth, _ := testgeth.StartExtremeNode(t, webSocketFlags...)
	url := startEndpoint(t, nil, Options{URL: strings.Replace(geth.URL, "http", "ws", 1)}, rpc.Options{})
	socket, subscribe := rpctest.DialSocket(t, url+"?source"), rpctest.FormatCall("eth_subscribe", `"newHeads"`)
	assertContains(t, rpctest.PostRequest(t, url, subscribe), "notifications not supported")
	const revertingCall = `{"data":"0x60015ffd"}`
	assertContains(t, postCall(t, url, "eth_call", revertingCall), `"data":"0x00"`, postCall(t, geth.URL, "eth_call", revertingCall))
	var subscriptions [2]struct{ Result string }
	requireNoError(t, json.Unmarshal([]byte(socket.SendRequest(t, "["+subscribe+","+subscribe+"]")), &subscriptions))
	unsubscribe := rpctest.FormatCall("eth_unsubscribe", "%q", subscriptions[0].Result)
	assertContains(t, rpctest.DialSocket(t, url).SendRequest(t, unsubscribe), "subscription not found")
	assertContains(t, socket.SendRequest(t, unsubscribe), `"result":true`)

	var accounts struct{ Result [1]string }
	requireNoError(t, json.Unmarshal([]byte(postCall(t, geth.URL, "eth_accounts", "")), &accounts))
	assertContains(t, postCall(t, geth.URL, "eth_sendTransaction", `{"from":%[1]q,"to":%[1]q}`, accounts.Result[0]), `"result"`)
	event, err := socket.ReadText()
	requireNoError(t, err)
	assertContains(t, event, `"subscription":"`+subscriptions[1].Result+`"`, `"parentHash"`, `"source":"upstream"`)
	geth.Stop()
	if event, err := socket.ReadText(); !websocket.IsUnexpectedCloseError(err) {
		t.Errorf("got %s, %v after the upstream stopped, expected a disconnect", event, err)
	}
}

func TestWebSocketUpstreamReconnects(t *testing.T) {
	var current atomic.Pointer[gethrpc.Server]
	mock := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current.Load().WebsocketHandler(nil).ServeHTTP(writer, request)
	}))
	defer mock.Close()
	url := startEndpoint(t, nil, Options{URL: strings.Replace(mock.URL, "http", "ws", 1), Methods: []string{"rpc_modules"}}, rpc.Options{})
	// go-ethereum's client leaves a call that it sends during a disconnect to its timeout.
	caller, err := gethrpc.DialOptions(t.Context(), url, gethrpc.WithHTTPClient(&http.Client{Timeout: time.Second}))
	requireNoError(t, err)
	defer caller.Close()
	for range 3 {
		current.Store(gethrpc.NewServer())
		// Calls fail until the client has seen the disconnect.
		for deadline := time.Now().Add(time.Minute); caller.Call(nil, "rpc_modules") != nil; {
			if time.Now().After(deadline) {
				t.Fatal("the endpoint did not reconnect")
			}
		}
		current.Load().Stop()
	}
}

func BenchmarkForwardedCall(b *testing.B) {
	geth := testgeth.StartNode(b)
	url := startEndpoint(b, nil, Options{URL: geth.URL}, rpc.Options{})
	for name, target := range map[string]string{"direct": geth.URL, "proxy": url} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				postCall(b, target, "eth_blockNumber", "")
			}
		})
	}
}
