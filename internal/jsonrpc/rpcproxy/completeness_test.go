package rpcproxy

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func encodeJSON(t *testing.T, value any) string {
	encoded, err := json.Marshal(value)
	requireNoError(t, err)
	return string(encoded)
}

func formatReceiptsPrefix(block ledger.Block) string {
	return fmt.Sprintf("eth_getBlockReceipts[%q", ledger.HashHeader(block.Header))
}

// createChainReplies returns an upstream with the headers and receipts of blocks, and their logs.
func createChainReplies(t *testing.T, blocks []ledger.Block) (replies replyTable, logs []*types.Log) {
	replies = replyTable{"eth_blockNumber": fmt.Sprintf(`"%#x"`, len(blocks)-1)}
	for number, block := range blocks {
		header, err := ethjson.FormatHeader(block)
		requireNoError(t, err)
		receipts, err := ethjson.FormatReceipts(block, nil)
		requireNoError(t, err)
		blockLogs, err := ethjson.DecodeLogs(block)
		requireNoError(t, err)
		replies[fmt.Sprintf(`eth_getBlockByNumber["%#x"`, number)] = encodeJSON(t, header)
		replies[fmt.Sprintf("eth_getBlockByHash[%q", ledger.HashHeader(block.Header))] = encodeJSON(t, header)
		replies[formatReceiptsPrefix(block)] = encodeJSON(t, receipts)
		logs = append(logs, blockLogs...)
	}
	return replies, logs
}

func TestUncommittedLogsNeedUpstreamLogIndex(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 16}) // Each has one log.
	chainReplies, logs := createChainReplies(t, blocks)
	queryLogs := func(filter string, result []*types.Log, overrides replyTable) string {
		replies := maps.Clone(chainReplies)
		replies["eth_getLogs"] = encodeJSON(t, result)
		maps.Copy(replies, overrides)
		return postCall(t, startEndpoint(t, rpctest.NewFetcher(blocks[:10]), Options{URL: startUpstream(t, replies)}, rpc.Options{}), "eth_getLogs", "%s", filter)
	}
	const byRange, failureCode = `{"fromBlock":"0xa","toBlock":"0xf"}`, `"code":-32603`
	assertContains(t, queryLogs(byRange, logs[10:], nil), `"result":`+encodeJSON(t, logs[10:]))
	assertContains(t, queryLogs(byRange, logs[:0], nil), failureCode, "logs of blocks 10-15")
	assertContains(t, queryLogs(byRange, logs[9:], nil), failureCode, "replaced")
	for number := 10; number < len(blocks); number++ {
		remaining, receiptsPrefix := slices.Concat(logs[10:number], logs[number+1:]), formatReceiptsPrefix(blocks[number])
		byHash := fmt.Sprintf(`{"blockHash":%q}`, logs[number].BlockHash)
		assertContains(t, queryLogs(byHash, logs[number:number+1], nil), `"logIndex"`)
		for _, receipts := range []string{chainReplies[receiptsPrefix], "null", "[]", `[{"status":"0x1","logs":[]}]`, `!{"code":4444,"message":"pruned"}`} {
			assertContains(t, queryLogs(byRange, remaining, replyTable{receiptsPrefix: receipts}), failureCode, fmt.Sprintf("block %d: ", number))
			assertContains(t, queryLogs(byHash, logs[:0], replyTable{receiptsPrefix: receipts}), failureCode)
		}
	}
	// A block whose bloom excludes the filter needs no receipts.
	byAddress := fmt.Sprintf(`{"fromBlock":"0xa","toBlock":"0xf","address":%q}`, common.Address{1})
	assertContains(t, queryLogs(byAddress, logs[:0], replyTable{formatReceiptsPrefix(blocks[12]): "null"}), `"result":[]`)
}

func TestUpstreamThatOmitsOneLogOfABlockIsRefused(t *testing.T) {
	t.Parallel()
	chain := startTestChain(t)
	upstreamURL := startRewriter(t, chain.url, func(call message, result json.RawMessage) json.RawMessage {
		var logs []json.RawMessage
		if call.Method == "eth_getLogs" && json.Unmarshal(result, &logs) == nil && len(logs) > 1 {
			return json.RawMessage(encodeJSON(t, logs[1:]))
		}
		return result
	})
	url, refusalCount := startEndpoint(t, rpctest.NewFetcher(chain.blocks[:1]), Options{URL: upstreamURL}, chain.options), 0
	for _, block := range chain.blocks[1:] {
		logs, err := ethjson.DecodeLogs(block)
		requireNoError(t, err)
		expected := `"result":[`
		if len(logs) > 1 {
			expected, refusalCount = `"code":-32603`, refusalCount+1
		}
		assertContains(t, postCall(t, url, "eth_getLogs", `{"blockHash":%q}`, ledger.HashHeader(block.Header)), expected)
	}
	if refusalCount == 0 {
		t.Error("the test chain has no block with several logs")
	}
}

func TestLongLogRangeSuggestsItsFirstPart(t *testing.T) {
	t.Parallel()
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10_003})
	options := Options{URL: startUpstream(t, replyTable{"eth_blockNumber": `"0x2712"`}), PreferUpstream: true}
	// The excess is in the upstream's part of the range, and then in the mesh's.
	var url string
	for _, meshCount := range []int{2, len(blocks)} {
		url = startEndpoint(t, rpctest.NewFetcher(blocks[:meshCount]), options, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x1","toBlock":"0x2712"}`), `"code":-32602`, "Try with this block range [0x1, 0x2710]")
	}
	assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x1","toBlock":"0x2710","address":%q}`, common.Address{1}), `"result":[]`)
}

func TestLogCheckReadsHeadersInBatches(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 256})
	replies, _ := createChainReplies(t, blocks)
	replies["eth_getLogs"] = "[]"
	for _, refusesBatches := range []bool{false, true} {
		var requestCount atomic.Int64
		url := startEndpoint(t, rpctest.NewFetcher(blocks[:1]), Options{URL: startUpstream(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1); refusesBatches && request.ContentLength > 1000 {
				writer.WriteHeader(http.StatusRequestEntityTooLarge)
				return
			}
			replies.ServeHTTP(writer, request)
		}))}, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":"0x1","toBlock":"0xff","address":%q}`, common.Address{1}), `"result":[]`)
		if !refusesBatches && requestCount.Load() > 5 {
			t.Errorf("255 blocks took %d requests, expected the head, the logs and 3 batches", requestCount.Load())
		}
	}
}
