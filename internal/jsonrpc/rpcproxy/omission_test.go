package rpcproxy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestUpstreamThatStalledOnReplacedBranchHidesNoCommittedBlock(t *testing.T) {
	fetcher := createHalfFinalFetcher(t)
	replaced := fmt.Sprintf(`{"number":"0x7","hash":%q}`, ledger.Hash{1})
	upstreamURL := startUpstream(t, replyTable{"eth_blockNumber": `"0x7"`, "eth_getBlockByNumber": replaced, "eth_getLogs": "[]"})
	for _, preferUpstream := range []bool{false, true} {
		url := startEndpoint(t, fetcher, Options{URL: upstreamURL, PreferUpstream: preferUpstream}, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x3","toBlock":"0x7"}`), `"blockNumber":"0x3"`, `"blockNumber":"0x7"`)
		assertContains(t, postCall(t, url, "eth_getBlockByNumber", `"0x7",false`), getBlockHash(t, fetcher, 7).Hex())
	}
}

func TestTagOfStalledUpstreamGivesNoReplacedBlock(t *testing.T) {
	fetcher, replaced := createHalfFinalFetcher(t), fmt.Sprintf(`{"number":"0x7","hash":%q}`, ledger.Hash{1})
	upstreamURL := startUpstream(t, replyTable{"eth_blockNumber": `"0x7"`, "eth_getBlockByNumber": replaced, "eth_getLogs": "[]"})
	// The upstream's head is below the last committed block, at it, and among the unconfirmed blocks.
	for _, pendingCount := range []uint16{5, 3, 2} {
		checkpoint := &commitment.Checkpoint{Size: 5, PendingCount: pendingCount}
		for checkpoint.BlockCount() < 10 {
			checkpoint.Unconfirmed = append(checkpoint.Unconfirmed, getBlockHash(t, fetcher, checkpoint.BlockCount()))
		}
		fetcher.checkpoint.Store(checkpoint)
		url := startEndpoint(t, fetcher, Options{URL: upstreamURL}, rpc.Options{})
		for _, selector := range []string{"0x7", "latest", "safe"} {
			assertContains(t, postCall(t, url, "eth_getBlockByNumber", "%q,false", selector), getBlockHash(t, fetcher, 7).Hex())
		}
		if reply := postCall(t, url, "eth_getLogs", `{"fromBlock":"0x7","toBlock":"0x7"}`); strings.Contains(reply, `"result":[]`) {
			t.Errorf("with %d pending blocks, got %s, expected the log of the signed block or an error", pendingCount, reply)
		}
	}
}

func TestStalledUpstreamGivesNoLogsOfBlocksThatTheMeshDoesNotServe(t *testing.T) {
	fetcher := createHalfFinalFetcher(t)
	fetcher.checkpoint.Store(&commitment.Checkpoint{Size: 10, PendingCount: 5}) // The latest block is 9.
	replaced := fmt.Sprintf(`{"number":"0xc","hash":%q}`, ledger.Hash{1})
	url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{"eth_blockNumber": `"0xc"`, "eth_getBlockByNumber": replaced, "eth_getLogs": "[]"})}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0xb","toBlock":"0xc"}`), "may be on a replaced branch")
}

func TestLogsAreNotJoinedAcrossForks(t *testing.T) {
	fetcher, _ := createFetcher(t)
	url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{
		"eth_blockNumber": `"0xf"`, "eth_getBlockByNumber": fmt.Sprintf(`{"hash":%q}`, ledger.Hash{1}), "eth_getLogs": "[]",
	})}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x3","toBlock":"0xf"}`), "final block 9")
}

func TestBlockBelowBoundaryIsNeverNull(t *testing.T) {
	fetcher := createHalfFinalFetcher(t)
	fetcher.checkpoint.Store(&commitment.Checkpoint{Size: 12}) // The latest block is 9.
	url := startEndpoint(t, fetcher, Options{URL: startUpstream(t, replyTable{})}, rpc.Options{})
	assertContains(t, postCall(t, url, "eth_getBlockByNumber", `"0xb",false`), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_getTransactionByBlockNumberAndIndex", `"0xb","0x0"`), `"code":-32603`)
	assertContains(t, postCall(t, url, "eth_getTransactionByBlockNumberAndIndex", `"0x3","0x9"`), `"result":null`)
}

func TestTransactionIsNotAbsentWhileCommittedBlocksAreUnplaced(t *testing.T) {
	fetcher := new(checkpointFetcher)
	fetcher.Fetcher, _ = createFetcher(t)
	fetcher.checkpoint.Store(&commitment.Checkpoint{Size: 10, PendingCount: 2}) // The latest block is 9.
	index := startIndex(t, fetcher)
	waitUntil(t, "the final blocks are indexed", func() bool {
		state, _ := index.GetState()
		return state.BlockCount == 10
	})
	handler, err := rpc.NewHandler(fetcher, rpc.Options{Index: index})
	requireNoError(t, err)
	assertContains(t, postCall(t, startUpstream(t, handler), "eth_getTransactionByHash", "%q", ledger.Hash{1}), "blocks 10-11 are not indexed")
}

func TestUpstreamOfOtherChainIsRefusedWithoutGenesisBlock(t *testing.T) {
	fetcher, _ := createFetcher(t)
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if reference == content.ByNumber(0) {
			return client.ErrUnavailable
		}
		return nil
	}
	for hash, expected := range map[ledger.Hash]error{getBlockHash(t, fetcher, 9): nil, {1}: errOtherChain} {
		proxy, err := New(fetcher, Options{URL: startUpstream(t, replyTable{`eth_getHeaderByNumber["0x9"`: fmt.Sprintf(`{"hash":%q}`, hash)})})
		requireNoError(t, err)
		requireNoError(t, proxy.refreshMesh(t.Context()))
		if err := proxy.compareChains(t.Context()); !errors.Is(err, expected) {
			t.Errorf("an upstream with hash %s gave %v, expected %v", hash, err, expected)
		}
		proxy.upstream.closeConnections()
	}
}

func TestUpstreamOfOtherChainIsRefusedByServedBlock(t *testing.T) {
	t.Parallel()
	fetcher, _ := createFetcher(t)
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if reference != content.ByNumber(5) {
			return client.ErrUnavailable
		}
		return nil
	}
	_, url, runError := startMonitoredEndpoint(t, fetcher, startUpstream(t, replyTable{"eth_getHeaderByNumber": fmt.Sprintf(`{"hash":%q}`, ledger.Hash{1})}))
	assertContains(t, postCall(t, url, "eth_getHeaderByNumber", `"0x5"`), `"number":"0x5"`)
	if err := <-runError; !errors.Is(err, errOtherChain) {
		t.Errorf("Run returned %v, expected %v", err, errOtherChain)
	}
}
