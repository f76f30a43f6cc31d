package rpcproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/txindex"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// testChain is a geth with the whole test chain.
type testChain struct {
	url     string
	blocks  []ledger.Block
	options rpc.Options
}

func startTestChain(t *testing.T) testChain {
	geth := testgeth.StartNode(t, "--history.logs.disable")
	rpctest.WaitForIndex(t, geth.URL)
	config, err := ethjson.LoadChainConfig(testgeth.GetGenesisPath(t))
	requireNoError(t, err)
	return testChain{geth.URL, rpctest.ReadTestChain(t, geth), rpc.Options{ChainConfig: config}}
}

func (c testChain) formatReceiptCall(t *testing.T, number int) string {
	body, err := ledger.DecodeBody(c.blocks[number].Body)
	requireNoError(t, err)
	return rpctest.FormatCall("eth_getTransactionReceipt", "%q", body.Transactions[0].Hash())
}

// listHistoryRequests adds each way to read the blocks, receipts and logs of every third block to requests.
func (c testChain) listHistoryRequests(requests ...string) []string {
	for number := 0; number < len(c.blocks); number += 3 {
		hash := ledger.HashHeader(c.blocks[number].Header)
		requests = append(requests,
			rpctest.FormatCall("eth_getBlockByNumber", `"%#x",false`, number), rpctest.FormatCall("eth_getUncleByBlockHashAndIndex", `%q,"0x9"`, hash),
			rpctest.FormatCall("eth_getBlockReceipts", `"%#x"`, number), rpctest.FormatCall("debug_getRawReceipts", "%q", hash),
			rpctest.FormatCall("eth_getLogs", `{"blockHash":%q}`, hash),
			rpctest.FormatCall("eth_getLogs", `{"fromBlock":"%#x","toBlock":"%#x"}`, number, min(number+12, len(c.blocks)-1)))
	}
	return requests
}

// compareHistory requires geth's replies from url for the result of listHistoryRequests.
func (c testChain) compareHistory(t *testing.T, url string, requests ...string) {
	t.Helper()
	for _, request := range c.listHistoryRequests(requests...) {
		if actual, expected := rpctest.PostRequest(t, url, request), rpctest.PostRequest(t, c.url, request); actual != expected {
			t.Errorf("request %s\n  actual %.200s\nexpected %.200s", request, actual, expected)
		}
	}
}

// startRewriter returns the URL of an upstream that passes the results of target through rewriteResult.
func startRewriter(t *testing.T, target string, rewriteResult func(call message, result json.RawMessage) json.RawMessage) string {
	server := httptest.NewServer(serveCalls(func(body []byte) []byte {
		call, _, _ := parseMessage(body)
		text := rpctest.PostRequest(t, target, string(body))
		var response struct{ Result json.RawMessage }
		requireNoError(t, json.Unmarshal([]byte(text), &response))
		if result := rewriteResult(call, response.Result); result != nil {
			text = fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,"result":%s}`, call.ID, result)
		}
		return []byte(text)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// pendingFetcher commits the whole test chain, of which only 20 blocks are final.
type pendingFetcher struct{ *rpctest.Fetcher }

func (pendingFetcher) FetchCheckpoint(context.Context) (*commitment.Checkpoint, error) {
	return &commitment.Checkpoint{Size: 20, PendingCount: testgeth.BlockCount - 20}, nil
}

func TestUpstreamBehindMeshGivesNoFalseAbsence(t *testing.T) {
	t.Parallel()
	chain, behind := startTestChain(t), testgeth.InitNode(t)
	var encoded bytes.Buffer
	for _, block := range chain.blocks[1:31] {
		decoded, err := ethjson.DecodeBlock(block)
		requireNoError(t, err)
		requireNoError(t, decoded.EncodeRLP(&encoded))
	}
	chainPath := filepath.Join(t.TempDir(), "chain.rlp")
	requireNoError(t, os.WriteFile(chainPath, encoded.Bytes(), 0o600))
	behind.RunCommand(t, "import", chainPath)
	behind.Start(t, "--history.logs.disable")
	rpctest.WaitForIndex(t, behind.URL)
	// This upstream has every unknown transaction in its pool, and gives no logs instead of an error beyond its head.
	lenientURL := startRewriter(t, behind.URL, func(call message, result json.RawMessage) json.RawMessage {
		if call.Method == "eth_getTransactionByHash" && string(result) == "null" {
			return json.RawMessage(`{"blockNumber":null}`)
		} else if call.Method == "eth_getLogs" && result == nil {
			return json.RawMessage("[]")
		}
		return result
	})

	fetcher, request := rpctest.NewFetcher(chain.blocks), chain.formatReceiptCall(t, 50)
	emptyIndex, err := txindex.Open(filepath.Join(t.TempDir(), "index"))
	requireNoError(t, err)
	defer emptyIndex.Close()
	indexed := rpc.Options{ChainConfig: chain.options.ChainConfig, Index: startIndex(t, fetcher)}
	rpctest.WaitForIndex(t, startEndpoint(t, fetcher, Options{URL: behind.URL}, indexed))
	for _, options := range []Options{{URL: behind.URL}, {URL: behind.URL, PreferUpstream: true}, {URL: lenientURL}} {
		assertContains(t, rpctest.PostRequest(t, startEndpoint(t, fetcher, options, rpc.Options{}), request), "has not reached blocks 31-60")
		assertContains(t, rpctest.PostRequest(t, startEndpoint(t, fetcher, options, rpc.Options{Index: emptyIndex}), request), "blocks 31-60 are not indexed")
		assertContains(t, rpctest.PostRequest(t, startEndpoint(t, fetcher, options, indexed), request), rpctest.PostRequest(t, chain.url, request))
		chain.compareHistory(t, startEndpoint(t, pendingFetcher{fetcher}, options, chain.options))
	}
}

// createFilter returns the ID of a new filter for all logs from block 1 on.
func createFilter(t *testing.T, url string) string {
	var response struct{ Result string }
	requireNoError(t, json.Unmarshal([]byte(postCall(t, url, "eth_newFilter", `{"fromBlock":"0x1"}`)), &response))
	return response.Result
}

func TestFilterTableEvictsBeyondItsSize(t *testing.T) {
	table, parameters := newFilterTable(), string(make([]byte, maxFilterTableSize/3))
	for _, id := range []string{"0x1", "0x2", "0x3", "0x3"} {
		table.setParameters(id, parameters)
	}
	if ids := table.parameters.Keys(); !slices.Equal(ids, []string{"0x2", "0x3"}) {
		t.Errorf("the table has the IDs %v, expected the last two", ids)
	}
}

func TestMeshSuppliesPrunedReceipts(t *testing.T) {
	t.Parallel()
	chain := startTestChain(t)
	var prunedCount atomic.Uint64
	isPruned := func(item json.RawMessage) bool {
		var fields struct{ BlockNumber hexutil.Uint64 }
		_ = json.Unmarshal(item, &fields) // A raw receipt has no number, and counts as pruned.
		return uint64(fields.BlockNumber) < prunedCount.Load()
	}
	upstreamURL := startRewriter(t, chain.url, func(call message, result json.RawMessage) json.RawMessage {
		var items []json.RawMessage
		if call.Method == "eth_getTransactionReceipt" && isPruned(result) {
			return json.RawMessage("null")
		} else if json.Unmarshal(result, &items) == nil {
			result, _ = json.Marshal(slices.DeleteFunc(items, isPruned))
		}
		return result
	})
	fetcher := rpctest.NewFetcher(chain.blocks)
	var isMeshDown atomic.Bool
	fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
		if isMeshDown.Load() {
			return client.ErrUnavailable
		}
		return nil
	}
	url := startEndpoint(t, fetcher, Options{URL: upstreamURL, PreferUpstream: true}, chain.options)
	requests := []string{
		chain.formatReceiptCall(t, 10), chain.formatReceiptCall(t, 50), rpctest.FormatCall("eth_getBlockReceipts", `"latest"`),
		rpctest.FormatCall("eth_getLogs", `{"fromBlock":"earliest"}`),
	}
	// The upstream prunes while the endpoint runs. Until then, only logs may need the mesh.
	isMeshDown.Store(true)
	for _, request := range chain.listHistoryRequests(requests...) {
		expected := rpctest.PostRequest(t, chain.url, request)
		if strings.Contains(request, "eth_getLogs") {
			expected = `"code":-32603`
		}
		assertContains(t, rpctest.PostRequest(t, url, request), expected)
	}
	isMeshDown.Store(false)
	for _, count := range []uint64{0, 40, testgeth.BlockCount} {
		prunedCount.Store(count)
		chain.compareHistory(t, url, append(requests, rpctest.FormatCall("eth_getLogs", "{}"))...)

		expected := postCall(t, chain.url, "eth_getFilterLogs", "%q", createFilter(t, chain.url))
		id := createFilter(t, url)
		assertContains(t, postCall(t, url, "eth_getFilterLogs", "%q", id), expected, `"logIndex"`)
		assertContains(t, postCall(t, url, "eth_uninstallFilter", "%q", id), `"result":true`)
		assertContains(t, postCall(t, url, "eth_getFilterLogs", "%q", id), "filter not found")
		assertContains(t, postCall(t, url, "eth_getFilterLogs", "%q", createFilter(t, upstreamURL)), "filter not found")
	}
	isMeshDown.Store(true)
	isolatedURL := startEndpoint(t, unreachableFetcher{fetcher}, Options{URL: upstreamURL, PreferUpstream: true}, chain.options)
	for _, request := range requests {
		assertContains(t, rpctest.PostRequest(t, url, request), `"code":-32603`)
		assertContains(t, rpctest.PostRequest(t, isolatedURL, request), `"code":-32603`)
	}
	prunedCount.Store(0)
	assertContains(t, rpctest.PostRequest(t, isolatedURL, requests[3]), `"code":-32603`)
	for _, request := range requests[:3] {
		assertContains(t, rpctest.PostRequest(t, isolatedURL, request), rpctest.PostRequest(t, chain.url, request))
	}
}

// unreachableFetcher has never received a checkpoint.
type unreachableFetcher struct{ *rpctest.Fetcher }

func (unreachableFetcher) FetchCheckpoint(context.Context) (*commitment.Checkpoint, error) {
	return nil, client.ErrUnavailable
}

func TestBlockThatUpstreamReturnedIsNeverNull(t *testing.T) {
	fetcher, otherHash := createFetcher(t)
	piece, err := fetcher.Fetch(t.Context(), content.KindHeader, content.ByNumber(3))
	requireNoError(t, err)
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if _, isHash := reference.Hash(); isHash {
			return client.ErrNotFound
		}
		return nil
	}
	url := startEndpoint(t, fetcher, Options{URL: startMock(t, map[string]string{"eth_getBlockByHash": `{"number":"0x3"}`}).URL}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_getBlockByHash", "%q,false", piece.Hash), `"code":-32603`)
	assertContains(t, postCall(t, url, "debug_getRawReceipts", "%q", piece.Hash), `"code":-32603`)
	// The upstream also keeps blocks that a reorganization replaced.
	assertContains(t, postCall(t, url, "eth_getBlockByHash", "%q,false", otherHash), `"result":null`)
}

func TestDisabledUpstreamIndexCoversNoBlock(t *testing.T) {
	fetcher, _ := createFetcher(t)
	mock := startMock(t, map[string]string{"eth_blockNumber": `"0xf"`, "eth_getTransactionByHash": "null", "eth_capabilities": `{"tx":{"disabled":true}}`})
	assertContains(t, postCall(t, startEndpoint(t, fetcher, Options{URL: mock.URL}, rpc.Options{}), "eth_getTransactionReceipt", "%q", ledger.Hash{1}), "blocks 0-15")
}
