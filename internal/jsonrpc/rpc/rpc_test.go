package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var _ Fetcher = (*client.Client)(nil)

func createHandler(t *testing.T, fetcher Fetcher, options Options) http.Handler {
	handler, err := NewHandler(fetcher, options)
	if err != nil {
		t.Fatal(err)
	}
	return handler
}

func createFetcher(t *testing.T) *rpctest.Fetcher {
	return rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10}))
}

func createRequest(body string) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1:8545", strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	return request
}

func serveRequest(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

func assertReply(t *testing.T, fetcher Fetcher, method, parameters, expected string) {
	t.Helper()
	reply := serveRequest(createHandler(t, fetcher, Options{}), createRequest(rpctest.FormatCall(method, "%s", parameters))).Body.String()
	if !strings.Contains(reply, expected) {
		t.Errorf("%s(%s) = %.300s, expected %s", method, parameters, reply, expected)
	}
}

func TestRepliesEqualGeth(t *testing.T) {
	node := testgeth.StartNode(t)
	config, err := ethjson.LoadChainConfig(testgeth.GetGenesisPath(t))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(createHandler(t, rpctest.NewFetcher(rpctest.ReadTestChain(t, node)), Options{ChainConfig: config}))
	defer server.Close()
	rpctest.RunCases(t, server.URL)
	rpctest.CompareWithGeth(t, server.URL, node.URL)
}

func TestTimeoutIsAnError(t *testing.T) {
	hash := fmt.Sprintf("%q", common.Hash{1})
	synctest.Test(t, func(t *testing.T) {
		fetcher := createFetcher(t)
		fetcher.InterceptFetch = func(ctx context.Context, _ content.Kind, _ content.Reference) error {
			if _, hasDeadline := ctx.Deadline(); hasDeadline {
				t.Error("the fetch has a deadline, expected the client's progress timeout")
			}
			time.Sleep(client.DefaultTimeout)
			return client.ErrUnavailable
		}
		for selectorKind, selected := range map[string]string{"Number": `"0x1"`, "Hash": hash} {
			for method, extraParameters := range map[string]string{
				"eth_getHeaderBy*": "", "eth_getBlockBy*": ",true", "eth_getBlockTransactionCountBy*": "", "eth_getUncleCountByBlock*": "",
				"eth_getTransactionByBlock*AndIndex": `,"0x0"`, "eth_getUncleByBlock*AndIndex": `,"0x0"`,
				"eth_getBlockReceipts": "", "debug_getRawHeader": "", "debug_getRawBlock": "", "debug_getRawReceipts": "",
			} {
				assertReply(t, fetcher, strings.Replace(method, "*", selectorKind, 1), selected+extraParameters, `"code":-32603`)
			}
		}
		assertReply(t, fetcher, "eth_blockNumber", "", `"code":-32603`)
		assertReply(t, fetcher, "eth_getLogs", "{}", `"code":-32603`)
		assertReply(t, fetcher, "eth_getLogs", `{"blockHash":`+hash+`}`, `"code":-32603`)
	})
}

func TestBlockBelowHeadIsNeverNull(t *testing.T) {
	for _, failure := range []error{client.ErrNotYetAvailable, client.ErrNotFound} {
		fetcher := createFetcher(t)
		fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
			if reference == content.ByNumber(3) {
				return failure
			}
			return nil
		}
		assertReply(t, fetcher, "eth_getBlockByNumber", `"0x3",false`, `"code":-32603`)
		assertReply(t, fetcher, "eth_getLogs", `{"fromBlock":"0x0"}`, `"code":-32603`)
		assertReply(t, fetcher, "eth_getBlockByNumber", `"0xa",false`, `"result":null`)
	}
}

func TestBlockTags(t *testing.T) {
	fetcher := createFetcher(t)
	fetcher.FinalCount = 5
	for tag, expected := range map[string]string{
		"earliest": `"number":"0x0"`, "finalized": `"number":"0x4"`, "safe": `"number":"0x4"`, "latest": `"number":"0x9"`, "pending": "not available",
	} {
		assertReply(t, fetcher, "eth_getBlockByNumber", `"`+tag+`",false`, expected)
	}
	assertReply(t, fetcher, "eth_getLogs", `{"fromBlock":"finalized","toBlock":"safe"}`, `"blockNumber":"0x4"`)
	fetcher.FinalCount = 0
	assertReply(t, fetcher, "eth_getBlockByNumber", `"finalized",false`, "finalized block not found")
}

func TestChainIDWithoutConfig(t *testing.T) {
	assertReply(t, createFetcher(t), "eth_chainId", "", "--chain-config")
	reader, err := era.Open(testfixture.GetPath(t, "era1", "mainnet-00000-5ec1ffb8.era1"))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	genesis, err := reader.ReadBlock(0)
	if err != nil {
		t.Fatal(err)
	}
	assertReply(t, rpctest.NewFetcher([]ledger.Block{genesis}), "eth_chainId", "", `"result":"0x1"`)
}

func TestUnsupportedMethodsNameTheReason(t *testing.T) {
	assertReply(t, nil, "eth_getBalance", `"0x00","latest"`, "needs account state")
	assertReply(t, nil, "eth_call", `{}`, "needs account state")
	assertReply(t, nil, "eth_getTransactionReceipt", `"0x00"`, "needs a transaction index")
	assertReply(t, nil, "eth_sendRawTransaction", `"0x00"`, "needs a transaction pool")
}

func TestLogsFetchOnlyBloomMatches(t *testing.T) {
	fetcher := createFetcher(t)
	fetcher.InterceptFetch = func(_ context.Context, kind content.Kind, _ content.Reference) error {
		if kind != content.KindHeader {
			return client.ErrNotFound
		}
		return nil
	}
	assertReply(t, fetcher, "eth_getLogs", fmt.Sprintf(`{"fromBlock":"0x0","address":%q}`, common.Address{1}), `"result":[]`)
	assertReply(t, fetcher, "eth_getLogs", fmt.Sprintf(`{"fromBlock":"0x0","address":%q}`, common.Address{}), `"code":-32603`)
}

func TestLogsNeverMixForks(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3})
	blocks[2] = eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3, ParentHash: common.Hash{1}})[2]
	assertReply(t, rpctest.NewFetcher(blocks), "eth_getLogs", `{"fromBlock":"0x0"}`, "reorganized at block 2")
}

func TestLogLimits(t *testing.T) {
	if err := CheckLogRangeSize(1, maxLogRange); err != nil {
		t.Errorf("range at the limit: %v", err)
	}
	if err := CheckLogRangeSize(0, maxLogRange); err == nil || !strings.Contains(err.Error(), "10000 blocks") {
		t.Errorf("range above the limit: error = %v", err)
	}
	query := &logQuery{responseSize: maxResponseSize - len("[{}]"), logsByNumber: map[uint64][]byte{}, account: new(memoryAccount)}
	query.account.replySize.Store(int64(query.responseSize))
	if query.addLogs(0, []byte("[{}]")) != nil || query.addLogs(1, []byte("[{}]")) == nil {
		t.Error("expected only the second log to exceed the response size")
	}
}

func TestBatchRunsConcurrentlyAndKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetcher := createFetcher(t)
		fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
			time.Sleep(time.Second)
			return nil
		}
		calls := make([]string, 2*maxConcurrentFetches)
		for i := range calls {
			calls[i] = rpctest.FormatCall("eth_getHeaderByNumber", `"%#x"`, i%10)
		}
		start := time.Now()
		response := serveRequest(createHandler(t, fetcher, Options{}), createRequest("["+strings.Join(calls, ",")+"]"))
		var replies []struct{ Result *types.Header }
		if err := json.Unmarshal(response.Body.Bytes(), &replies); err != nil || len(replies) != len(calls) || time.Since(start) != 2*time.Second {
			t.Fatalf("%d replies after %v of simulated time, error = %v", len(replies), time.Since(start), err)
		}
		for i, reply := range replies {
			if reply.Result.Number.Int64() != int64(i%10) {
				t.Errorf("reply %d has number %d", i, reply.Result.Number)
			}
		}
	})
}

func TestBatchStopsAtResponseSizeLimit(t *testing.T) {
	var callCount atomic.Int64
	largeReply := make([]byte, maxResponseSize/50)
	handler := batchHandler{http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		callCount.Add(1)
		_, _ = writer.Write(largeReply)
	})}
	calls := make([]json.RawMessage, 100)
	for i := range calls {
		calls[i] = fmt.Appendf(nil, `{"id":%d}`, i)
	}
	last := handler.executeCalls(createRequest(""), calls)[99].String()
	if callCount.Load() > 50+maxConcurrentFetches || !strings.Contains(last, `"id":99,"error":{"code":-32005`) {
		t.Errorf("%d calls ran, the last reply is %.100q", callCount.Load(), last)
	}
}

func TestAccessControl(t *testing.T) {
	configured := Options{AllowedHosts: []string{"Node.test"}, AllowedOrigins: []string{"https://app.test/"}}
	for _, test := range []struct {
		options      Options
		host, origin string
		expected     int
	}{
		{Options{}, "LOCALHOST:8545", "", 200},
		{Options{}, "[::1]:8545", "", 200},
		{Options{}, "node.test:8545", "", 403},
		{Options{}, "127.0.0.1.node.test", "", 403},
		{Options{}, "localhost", "https://app.test", 403},
		{Options{}, "localhost", "null", 403},
		{configured, "node.test:8545", "https://app.test", 200},
		{configured, "node.test:8545", "http://app.test", 403},
	} {
		request := createRequest(rpctest.FormatCall("web3_clientVersion", ""))
		request.Host = test.host
		request.Header.Set("Origin", test.origin)
		response := serveRequest(createHandler(t, nil, test.options), request)
		allowsOrigin := response.Header().Get("Access-Control-Allow-Origin") != ""
		if response.Code != test.expected || allowsOrigin != (test.origin != "" && test.expected == 200) {
			t.Errorf("host %q, origin %q: status %d, headers %v", test.host, test.origin, response.Code, response.Header())
		}
	}
}

func TestInvalidHTTPRequests(t *testing.T) {
	plainText := createRequest("[{},{}]")
	plainText.Header.Set("Content-Type", "text/plain")
	for expected, request := range map[int]*http.Request{
		http.StatusUnsupportedMediaType:  plainText,
		http.StatusRequestEntityTooLarge: createRequest(strings.Repeat(" ", maxRequestSize+1)),
	} {
		if actual := serveRequest(createHandler(t, nil, Options{}), request).Code; actual != expected {
			t.Errorf("status = %d, expected %d", actual, expected)
		}
	}
}

// FuzzLogFilter checks that the bloom never excludes a matching log.
func FuzzLogFilter(f *testing.F) {
	log := &types.Log{Address: common.Address{1}, Topics: []common.Hash{{2}, {3}}}
	bloom := types.CreateBloom(&types.Receipt{Logs: []*types.Log{log}})
	f.Add(fmt.Sprintf(`{"address":[%q],"topics":[null,[%q]],"fromBlock":"0x1"}`, log.Address, log.Topics[1]))
	f.Fuzz(func(t *testing.T, text string) {
		var filter logFilter
		if json.Unmarshal([]byte(text), &filter) == nil && filter.MatchLog(log) && !filter.MatchBloom(&bloom) {
			t.Fatal("the filter matches the log but not its bloom")
		}
	})
}

func TestRawTransactionByPositionNeedsNoIndex(t *testing.T) {
	block := testmesh.NewItemBlock(t, 0, testmesh.PlanTransfers(1, 0))
	expected := fmt.Sprintf(`"result":"%#x"`, testmesh.ListItems(t, block)[0].Transaction)
	fetcher := rpctest.NewFetcher([]ledger.Block{block})
	assertReply(t, fetcher, "eth_getRawTransactionByBlockNumberAndIndex", `"0x0","0x0"`, expected)
	assertReply(t, fetcher, "eth_getRawTransactionByBlockHashAndIndex", fmt.Sprintf(`%q,"0x0"`, ledger.HashHeader(block.Header)), expected)
}
