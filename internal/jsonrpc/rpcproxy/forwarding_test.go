package rpcproxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestEarliestIsBlockZeroInForwardedCalls(t *testing.T) {
	url := startEndpoint(t, nil, Options{URL: startUpstream(t, replyTable{
		`eth_getBalance["0x1","0x0"]`: "1", `eth_call[{},{"blockNumber":"0x0"}]`: "1", `eth_feeHistory["0x1","0x0",[]]`: "1",
	})}, rpc.Options{})
	for method, parameters := range map[string]string{"eth_getBalance": `"0x1", "earliest"`, "eth_call": `{},{"blockNumber": "earliest"}`, "eth_feeHistory": `"0x1","earliest",[]`} {
		assertContains(t, postCall(t, url, method, "%s", parameters), `"result":1`)
	}
}

func TestLogCriteriaStartAtOldestBlockOfPrunedUpstream(t *testing.T) {
	fetcher, _ := createFetcher(t)
	socket := rpctest.DialSocket(t, startEndpoint(t, fetcher, Options{URL: "ws://" + startDualUpstream(t, replyTable{
		"": `!{"code":4444,"message":"pruned history unavailable"}`, `eth_getBlockByNumber["earliest"`: `{"number":"0x8"}`,
		`eth_subscribe["logs",{"fromBlock":"0x8","toBlock":"latest","topics":[]}]`: `"0x1"`, `eth_newFilter[{"fromBlock":"0x8","toBlock":"0x8"}]`: `"0x2"`,
	}.serveMessage)}, rpc.Options{}))
	assertContains(t, socket.SendRequest(t, rpctest.FormatCall("eth_subscribe", `"logs",{"fromBlock":"0x0","topics":[]}`)), `"result":"0x`)
	assertContains(t, socket.SendRequest(t, rpctest.FormatCall("eth_newFilter", `{"fromBlock":"0x1","toBlock":"0x2"}`)), `"result":"0x2"`)
	assertContains(t, socket.SendRequest(t, rpctest.FormatCall("eth_getFilterLogs", `"0x2"`)), `"blockNumber":"0x1"`, `"blockNumber":"0x2"`)
}

func TestErrorWithHTTPStatusKeepsItsCode(t *testing.T) {
	const failure = `{"code":3,"message":"execution reverted","data":"0x01"}`
	url := startEndpoint(t, nil, Options{URL: startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		replyTable{"eth_call": "!" + failure, "eth_gasPrice": `"0x1"`}.ServeHTTP(writer, request)
	}))}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_call", ""), failure)
	assertContains(t, postCall(t, url, "eth_gasPrice", ""), "HTTP status 400")
}

func TestUpstreamFileInUTF16(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(startMock(t, nil).URL + "\r\n")
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "url.txt")
	requireNoError(t, os.WriteFile(path, []byte(encoded), 0o600))
	assertContains(t, postCall(t, startEndpoint(t, nil, Options{URL: "@" + path}, rpc.Options{}), "eth_call", ""), "forwarded")
}

func TestCapitalizedMethodIsRefused(t *testing.T) {
	_, err := parseAllowList([]string{"txpool_Status"})
	assertContains(t, fmt.Sprint(err), "case-sensitive")
}

// startMonitoredEndpoint also runs the proxy, for up to a minute. Its result arrives on runError.
func startMonitoredEndpoint(t *testing.T, fetcher rpc.Fetcher, upstreamURL string) (proxy *Proxy, url string, runError chan error) {
	proxy, err := New(fetcher, Options{URL: upstreamURL, Methods: []string{DefaultMethods}})
	requireNoError(t, err)
	handler, err := rpc.NewHandler(fetcher, rpc.Options{Proxy: proxy})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	runError = make(chan error, 1)
	go func() { runError <- proxy.Run(ctx) }()
	return proxy, startUpstream(t, handler), runError
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestUpstreamThatRestartsOnOtherChainIsRefused(t *testing.T) {
	t.Parallel()
	fetcher, _ := createFetcher(t)
	var genesisHash atomic.Value
	genesisHash.Store(getBlockHash(t, fetcher, 0))
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		replyTable{"eth_chainId": `"0x1"`, `eth_getHeaderByNumber["0x0"`: fmt.Sprintf(`{"hash":%q}`, genesisHash.Load())}.ServeHTTP(writer, request)
	}))
	defer upstream.Close()
	proxy, url, runError := startMonitoredEndpoint(t, fetcher, upstream.URL)
	waitUntil(t, "the genesis check passes", func() bool { return proxy.upstream.checkedDialCount.Load() > 0 })
	genesisHash.Store(ledger.Hash{1})
	upstream.CloseClientConnections()
	for range 10 {
		assertContains(t, postCall(t, url, "eth_chainId", ""), `"code":-32603`)
	}
	if err := <-runError; !errors.Is(err, errOtherChain) {
		t.Errorf("Run returned %v, expected %v", err, errOtherChain)
	}
}

func TestCurrentForkComesFromUpstream(t *testing.T) {
	fetcher, _ := createFetcher(t)
	proxy, _, _ := startMonitoredEndpoint(t, fetcher, startUpstream(t, replyTable{"eth_config": `{"current":{"activationTime":7,"blobSchedule":{"baseFeeUpdateFraction":9}}}`}))
	waitUntil(t, "the fork is known", func() bool { return proxy.GetCurrentFork() != nil })
	if fork := proxy.GetCurrentFork(); fork.ActivationTime != 7 || fork.BlobSchedule.UpdateFraction != 9 {
		t.Errorf("the fork is %+v, expected time 7 and fraction 9", fork)
	}
}

func TestMeshAnswersWhileUpstreamIsPaused(t *testing.T) {
	t.Parallel()
	fetcher, _ := createFetcher(t)
	resumed := make(chan struct{})
	resumeUpstream := sync.OnceFunc(func() { close(resumed) })
	defer resumeUpstream()
	_, url, _ := startMonitoredEndpoint(t, fetcher, startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		<-resumed
		replyTable{"debug_getRawHeader": `"0x01"`}.ServeHTTP(writer, request)
	})))
	timer := time.AfterFunc(40*time.Second, resumeUpstream)
	if assertContains(t, postCall(t, url, "eth_getHeaderByHash", "%q", getBlockHash(t, fetcher, 3)), `"number":"0x3"`); !timer.Stop() {
		t.Error("the call waited for the upstream")
	}
	resumeUpstream()
	waitUntil(t, "the upstream is used again", func() bool {
		return postCall(t, url, "debug_getRawHeader", `"0xa"`) == `{"jsonrpc":"2.0","id":1,"result":"0x01"}`
	})
}
