package rpcproxy

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestLaggingServerBehindLoadBalancerHidesNoTransaction(t *testing.T) {
	fetcher, hash := createFetcher(t)
	const capabilities = `{"tx":{"oldestBlock":"0x0"}}`
	for _, laggingResult := range []string{"null", `{"blockNumber":null}`} {
		servers := [2]replyTable{
			{"": "null", "eth_capabilities": capabilities, "eth_blockNumber": `"0x1"`, "eth_getTransactionByHash": laggingResult},
			{"": "null", "eth_capabilities": capabilities, "eth_blockNumber": `"0x9"`, "eth_getTransactionByHash": `{"blockNumber":"0x3"}`},
		}
		var schedule atomic.Uint32 // Each bit selects the server of one request.
		url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			servers[schedule.Swap(schedule.Load()/2)%2].ServeHTTP(writer, request)
		}))}, rpc.Options{})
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
