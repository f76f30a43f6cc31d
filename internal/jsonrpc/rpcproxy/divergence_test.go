package rpcproxy

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const rateLimitReply = `!{"code":-32005,"message":"rate limit exceeded"}`

var emptyResultPattern = regexp.MustCompile(`"result":(null|"0x"|\[\])`)

// startLoadBalancer returns the URL of an upstream at which each bit of schedule selects the server of one request.
func startLoadBalancer(t *testing.T, servers [2]replyTable, schedule *atomic.Uint32) string {
	return startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		servers[schedule.Swap(schedule.Load()/2)%2].ServeHTTP(writer, request)
	}))
}

func TestLaggingServerBehindLoadBalancerHidesNoTransaction(t *testing.T) {
	fetcher, hash := createFetcher(t)
	const capabilities = `{"tx":{"oldestBlock":"0x0"}}`
	for _, laggingResult := range []string{"null", `{"blockNumber":null}`} {
		servers := [2]replyTable{
			{"": "null", "eth_capabilities": capabilities, "eth_blockNumber": `"0x1"`, "eth_getTransactionByHash": laggingResult},
			{"": "null", "eth_capabilities": capabilities, "eth_blockNumber": `"0x9"`, "eth_getTransactionByHash": `{"blockNumber":"0x3"}`},
		}
		var schedule atomic.Uint32
		url := startEndpoint(t, fetcher, Options{URL: startLoadBalancer(t, servers, &schedule)}, rpc.Options{})
		for bits := range uint32(32) {
			schedule.Store(bits)
			if reply := postCall(t, url, "eth_getTransactionReceipt", "%q", hash); !strings.Contains(reply, `"blockNumber":"0x3"`) {
				assertContains(t, reply, "has not reached blocks 2-9")
			}
		}
	}
}

func TestUpstreamThatContradictsFinalBlockIsNotUsed(t *testing.T) {
	fetcher, hash := createFetcher(t)
	diverged := replyTable{
		"": "[]", "eth_blockNumber": `"0xf"`, "eth_getBlockByNumber": "{}", "eth_getTransactionByHash": "null", "eth_capabilities": `{"tx":{"oldestBlock":"0x0"}}`,
		`eth_getHeaderByNumber["0x9"`: fmt.Sprintf(`{"hash":%q}`, ledger.Hash{1}),
	}
	repaired := maps.Clone(diverged)
	repaired[`eth_getHeaderByNumber["0x9"`] = fmt.Sprintf(`{"hash":%q}`, getBlockHash(t, fetcher, 9))
	var replies atomic.Pointer[replyTable]
	replies.Store(&diverged)
	_, url, _ := startMonitoredEndpoint(t, fetcher, startUpstream(t, serveCalls(func(call []byte) []byte { return replies.Load().formatReply(call) })))
	waitUntil(t, "the chains are compared", func() bool { return strings.Contains(postCall(t, url, "eth_blockNumber", ""), "its block 9 has hash") })
	assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", hash), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0xa","toBlock":"0xb"}`), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_getBlockReceipts", `"0xa"`), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_getBlockReceipts", `"0x3"`), hash.Hex())
	replies.Store(&repaired)
	waitUntil(t, "the upstream is used again", func() bool { return strings.Contains(postCall(t, url, "eth_blockNumber", ""), `"0xf"`) })
}

func TestUpstreamThatContradictsFinalBlockAtItsHeadIsNotUsed(t *testing.T) {
	fetcher, _ := createFetcher(t)
	var replies atomic.Pointer[replyTable]
	proxy, err := New(fetcher, Options{URL: startUpstream(t, serveCalls(func(call []byte) []byte { return replies.Load().formatReply(call) }))})
	requireNoError(t, err)
	defer proxy.upstream.closeConnections()
	for _, step := range []struct {
		header      string
		isAvailable bool
	}{
		{fmt.Sprintf(`{"hash":%q}`, ledger.Hash{1}), false},
		{"null", false},
		{rateLimitReply, false},
		{fmt.Sprintf(`{"hash":%q}`, getBlockHash(t, fetcher, 6)), true},
	} {
		replies.Store(&replyTable{"": "null", "eth_blockNumber": `"0x6"`, `eth_getHeaderByNumber["0x6"`: step.header})
		if err := proxy.compareChains(t.Context()); errors.Is(err, errOtherChain) {
			t.Fatal(err)
		}
		if err := proxy.upstream.callMethod(t.Context(), new(ignoredValue), "eth_getBalance"); (err == nil) != step.isAvailable {
			t.Errorf("after header %s, a call gives error %v, expected availability %t", step.header, err, step.isAvailable)
		}
	}
}

func TestLaggingServerBehindLoadBalancerGivesNoIncompleteResult(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10}) // Each has one transaction with one log.
	current, logs := createChainReplies(t, blocks)
	const minedTransaction, oldBlock = `{"blockNumber":"0x3"}`, `{"number":"0x1"}`
	maps.Copy(current, replyTable{
		"eth_getTransactionBy": minedTransaction, `eth_getBlockByNumber["0x3"`: fmt.Sprintf(`{"transactions":[%q]}`, logs[3].TxHash),
		`eth_getBlockByNumber["finalized"`: `{"number":"0x9"}`, `eth_getBlockByNumber["earliest"`: oldBlock,
	})
	servers := [2]replyTable{current, {
		"": "null", "eth_blockNumber": `"0x1"`, "eth_getTransactionByHash": `{"blockNumber":null}`,
		`eth_getBlockByNumber["finalized"`: oldBlock, `eth_getBlockByNumber["earliest"`: oldBlock,
	}}
	var schedule atomic.Uint32
	url := startEndpoint(t, rpctest.NewFetcher(blocks), Options{URL: startLoadBalancer(t, servers, &schedule), PreferUpstream: true}, rpc.Options{})
	for _, test := range []struct{ method, parameters, expected string }{
		{"eth_getLogs", `{"fromBlock":"0x1","toBlock":"finalized"}`, encodeJSON(t, logs[1:])},
		{"eth_getTransactionByBlockNumberAndIndex", `"0x3","0x0"`, `"blockNumber":"0x3"`},
		{"eth_getTransactionByHash", fmt.Sprintf("%q", logs[3].TxHash), `"blockNumber":"0x3"`},
	} {
		for bits := range uint32(32) {
			schedule.Store(bits)
			reply := postCall(t, url, test.method, "%s", test.parameters)
			if !strings.Contains(reply, test.expected) && (bits == 0 || !strings.Contains(reply, "has not reached blocks 2-9")) {
				t.Errorf("%s with schedule %05b gives %.200s, expected %.200s", test.method, bits, reply, test.expected)
				break
			}
		}
	}
}

func TestFailedCheckAcceptsNoReplacedBlock(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10})
	postToUpstream := func(replies replyTable, method, parameters string) string {
		url := startEndpoint(t, rpctest.NewFetcher(blocks), Options{URL: startUpstream(t, replies), PreferUpstream: true}, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x1","toBlock":"0x1"}`), `"result"`) // It fetches the checkpoint.
		return postCall(t, url, method, "%s", parameters)
	}
	stalled := replyTable{
		"eth_blockNumber": rateLimitReply, `eth_getBlockByNumber["earliest"`: `{"number":"0x0"}`,
		"eth_getBlockByNumber": fmt.Sprintf(`{"number":"0x6","hash":%q}`, ledger.Hash{1}),
	}
	for _, parameters := range []string{`"latest",false`, `"0x6",false`} {
		assertContains(t, postToUpstream(stalled, "eth_getBlockByNumber", parameters), ledger.HashHeader(blocks[6].Header).Hex())
	}
	unknownTag := replyTable{"": rateLimitReply, "eth_blockNumber": `"0x6"`, "eth_getBlockReceipts": "[]"}
	assertContains(t, postToUpstream(unknownTag, "eth_getBlockReceipts", `"latest"`), `"error"`)
	unknownBranch := replyTable{"": rateLimitReply, "eth_blockNumber": `"0xa"`, "eth_getLogs": "[]", `eth_getBlockByNumber["0xa"`: "{}"}
	assertContains(t, postToUpstream(unknownBranch, "eth_getLogs", `{"fromBlock":"0x1","toBlock":"0xa"}`), "not shown to contain")
}

func TestLaggingServerBehindLoadBalancerHidesNoTaggedBlock(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 11}) // The mesh lacks the last one.
	current, logs := createChainReplies(t, blocks)
	const headPrefix = `eth_getBlockByNumber["0xa"`
	head := strings.Replace(current[headPrefix], "{", fmt.Sprintf(`{"transactions":[%q],`, logs[10].TxHash), 1)
	maps.Copy(current, replyTable{
		headPrefix: head, "eth_getBlockByNumber": head, "eth_getBlockTransactionCountByNumber": `"0x1"`, "eth_getTransactionBy": `{"blockNumber":"0xa"}`,
		"debug_getRawBlock": `"0x01"`, "debug_getRawReceipts": `["0x01"]`, "eth_getLogs": encodeJSON(t, logs[10:]),
	})
	errorCount := 0
	// The lagging server has no "safe" or "finalized" block.
	for _, test := range []struct{ tag, laggingHead string }{{"latest", "0x1"}, {"latest", "0x9"}, {"safe", "0x1"}, {"finalized", "0x1"}} {
		lagging := replyTable{
			"": "null", "debug_getRawBlock": `"0x"`, "eth_getLogs": "[]", "eth_blockNumber": fmt.Sprintf("%q", test.laggingHead),
			`eth_getBlockByNumber["latest"`: fmt.Sprintf(`{"number":%q}`, test.laggingHead),
		}
		var schedule atomic.Uint32
		url := startEndpoint(t, rpctest.NewFetcher(blocks[:10]), Options{URL: startLoadBalancer(t, [2]replyTable{current, lagging}, &schedule)}, rpc.Options{})
		for _, request := range []struct{ method, parameterFormat string }{
			{"eth_getLogs", `{"fromBlock":%[1]q,"toBlock":%[1]q}`},
			{"eth_getBlockByNumber", "%q,false"},
			{"eth_getBlockTransactionCountByNumber", "%q"},
			{"eth_getTransactionByBlockNumberAndIndex", `%q,"0x0"`},
			{"debug_getRawBlock", "%q"},
			{"debug_getRawReceipts", "%q"},
		} {
			for bits := range uint32(128) {
				schedule.Store(bits)
				reply := postCall(t, url, request.method, request.parameterFormat, test.tag)
				if emptyResultPattern.MatchString(reply) || bits == 0 && strings.Contains(reply, `"error"`) {
					t.Errorf("%s with %+v and schedule %07b gives %.200s, expected a non-empty result", request.method, test, bits, reply)
					break
				}
				if strings.Contains(reply, `"error"`) && test.laggingHead == "0x9" {
					errorCount++
				}
			}
		}
	}
	knownissue.ExpectFailure(t, "F267", func(t testing.TB) {
		if errorCount > 0 {
			t.Errorf("%d calls failed beside a server that lags by 1 block, expected 0", errorCount)
		}
	})
}
