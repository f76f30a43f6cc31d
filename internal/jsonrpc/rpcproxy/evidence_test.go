package rpcproxy

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// replyTable maps a prefix of a call's method and parameters to its result, or to "!" and its error. The longest prefix applies.
type replyTable map[string]string

func (r replyTable) formatReply(request []byte) []byte {
	call, _, _ := parseMessage(request)
	reply, matchLength := `!{"code":-32601,"message":"unknown method"}`, -1
	for prefix, candidate := range r {
		if strings.HasPrefix(call.Method+string(call.Params), prefix) && len(prefix) > matchLength {
			reply, matchLength = candidate, len(prefix)
		}
	}
	if failure, isError := strings.CutPrefix(reply, "!"); isError {
		return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"error":%s}`, call.ID, failure)
	}
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"result":%s}`, call.ID, reply)
}

func (r replyTable) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	serveCalls(r.formatReply)(writer, request)
}

// serveCalls applies formatReply to a call, or to each call of a batch.
func serveCalls(formatReply func(call []byte) []byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var batch []json.RawMessage
		if json.Unmarshal(body, &batch) != nil {
			_, _ = writer.Write(formatReply(body))
			return
		}
		for i, call := range batch {
			batch[i] = formatReply(call)
		}
		slices.Reverse(batch) // JSON-RPC allows any order.
		_ = json.NewEncoder(writer).Encode(batch)
	}
}

func startUpstream(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func getBlockHash(t *testing.T, fetcher rpc.Fetcher, number uint64) ledger.Hash {
	piece, err := fetcher.Fetch(t.Context(), content.KindHeader, content.ByNumber(number))
	requireNoError(t, err)
	return piece.Hash
}

// checkpointFetcher has a checkpoint that a test can replace.
type checkpointFetcher struct {
	*rpctest.Fetcher
	checkpoint atomic.Pointer[commitment.Checkpoint]
}

func (f *checkpointFetcher) FetchCheckpoint(context.Context) (*commitment.Checkpoint, error) {
	return f.checkpoint.Load(), nil
}

// createHalfFinalFetcher returns 5 final and 5 pending blocks.
func createHalfFinalFetcher(t *testing.T) *checkpointFetcher {
	fetcher := new(checkpointFetcher)
	fetcher.Fetcher, _ = createFetcher(t)
	fetcher.FinalCount = 5
	fetcher.checkpoint.Store(&commitment.Checkpoint{Size: 5, PendingCount: 5})
	return fetcher
}

func TestAbsenceNeedsRecentHeadOrFreshCheckpoint(t *testing.T) {
	fetcher, _ := createFetcher(t)
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if reference.IsLatest() {
			return client.ErrUnavailable
		}
		return nil
	}
	for headAge, expected := range map[time.Duration]string{0: `"result":`, time.Hour: `"code":-32603`} {
		url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{
			"": "null", "eth_blockNumber": `"0x9"`, "eth_capabilities": `{"tx":{"oldestBlock":"0x0"}}`,
			`eth_getBlockByNumber["0x9"`: fmt.Sprintf(`{"timestamp":"%#x"}`, time.Now().Add(-headAge).Unix()),
		})}, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getBlockByNumber", `"0xa",false`), expected)
		assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", ledger.Hash{1}), expected)
		assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x0"}`), expected)
	}
}

func TestLaggingUpstreamHidesNoCommittedBlock(t *testing.T) {
	fetcher := createHalfFinalFetcher(t)
	current := fetcher.checkpoint.Swap(&commitment.Checkpoint{Size: 3})
	url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{
		"": "null", "eth_blockNumber": `"0x2"`, `eth_getBlockByNumber["latest"`: `{"number":"0x2"}`, `eth_getBlockByNumber["finalized"`: `{"number":"0x1"}`,
	})}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_getHeaderByNumber", `"0x7"`), `"result":null`)
	fetcher.checkpoint.Store(current)
	assertContains(t, postCall(t, url, "eth_getHeaderByNumber", `"0x7"`), `"number":"0x7"`)
	assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x0"}`), `"blockNumber":"0x9"`)
	assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x0","toBlock":"finalized"}`), `"blockNumber":"0x4"`)
}

func TestLogsOfCommittedBlocksComeFromMesh(t *testing.T) {
	fetcher := createHalfFinalFetcher(t)
	// This upstream passes every probe, but omits the logs of the queried contract.
	upstreamURL := startUpstream(t, replyTable{
		"eth_blockNumber": `"0x9"`, "eth_getLogs": `[{"blockNumber":"0x0"}]`, "eth_getBlockByHash": `{"number":"0x9"}`,
		"eth_getBlockByNumber": fmt.Sprintf(`{"hash":%q}`, getBlockHash(t, fetcher, 9)),
	})
	for _, preferUpstream := range []bool{false, true} {
		url := startEndpoint(t, fetcher, Options{URL: upstreamURL, PreferUpstream: preferUpstream}, rpc.Options{})
		for filter, expected := range map[string]int{`{"fromBlock":"0x0","toBlock":"0x9"}`: 10, fmt.Sprintf(`{"blockHash":%q}`, getBlockHash(t, fetcher, 9)): 1} {
			if reply := postCall(t, url, "eth_getLogs", "%s", filter); strings.Count(reply, "logIndex") != expected {
				t.Errorf("preferUpstream %t, filter %s: got %.200s, expected %d logs", preferUpstream, filter, reply, expected)
			}
		}
	}
}

func TestBlockThatUpstreamReplacedIsNotCanonical(t *testing.T) {
	fetcher := createHalfFinalFetcher(t)
	url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{
		"eth_blockNumber": `"0xa"`, "eth_getBlockByHash": `{"number":"0x7"}`, "eth_getBlockByNumber": fmt.Sprintf(`{"hash":%q}`, ledger.Hash{1}),
		`eth_getBlockByNumber["0x4"`: fmt.Sprintf(`{"hash":%q}`, getBlockHash(t, fetcher, 4)),
		"eth_getBlockReceipts":       `!{"code":-32000,"message":"hash is not currently canonical"}`, "eth_getLogs": "[]",
	})}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_getBlockReceipts", `{"blockHash":%q,"requireCanonical":true}`, getBlockHash(t, fetcher, 7)), "not currently canonical")
	var response struct{ Result []json.RawMessage }
	requireNoError(t, json.Unmarshal([]byte(postCall(t, url, "eth_getLogs", `{"fromBlock":"0x0"}`)), &response))
	if len(response.Result) != 5 {
		t.Errorf("got %d logs, expected only those of the 5 final blocks", len(response.Result))
	}
}

func TestUnreportedTransactionIndexIsProbed(t *testing.T) {
	fetcher, _ := createFetcher(t)
	for location, expected := range map[string]string{`{"blockNumber":"0xb"}`: "blocks 0-9 ", "null": "blocks 0-15 "} {
		url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{
			"eth_blockNumber": `"0xf"`, "eth_getBlockByNumber": "{}", `eth_getBlockByNumber["0xb"`: fmt.Sprintf(`{"transactions":[%q]}`, ledger.Hash{2}),
			"eth_getTransactionByHash": "null", fmt.Sprintf("eth_getTransactionByHash[%q", ledger.Hash{2}): location,
		})}, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", ledger.Hash{1}), expected)
	}
}

func TestUpstreamServesNonFinalBlocksBeforeMeshIsReached(t *testing.T) {
	fetcher, _ := createFetcher(t)
	url := startEndpoint(t, unreachableFetcher{fetcher}, Options{URL: startUpstream(t, replyTable{
		"": `"forwarded"`, `eth_getBlockByNumber["finalized"`: `{"number":"0x9"}`, "eth_getTransactionByHash": `{"blockNumber":"0xa"}`,
	})}, rpc.Options{}) + "?source"
	assertContains(t, postCall(t, url, "eth_getHeaderByNumber", `"0xa"`), "forwarded")
	assertContains(t, postCall(t, url, "eth_getTransactionReceipt", "%q", ledger.Hash{1}), "forwarded")
	assertContains(t, postCall(t, url, "eth_getHeaderByNumber", `"0x9"`), `"source":"mesh"`)
}
