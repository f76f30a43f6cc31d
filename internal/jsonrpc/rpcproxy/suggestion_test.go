package rpcproxy

import (
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

func TestOversizedUpstreamLogsSuggestAPrefixOfTheQuery(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 16})
	const refusal = `!{"code":-32005,"message":"query returned more than 10000 results. Try with this block range [0xa, 0xb]."}`
	oversized := `["` + strings.Repeat("0", 100_000_000) + `"]`
	for _, test := range []struct{ result, first, expected string }{
		{refusal, "0x1", "results. Try with this block range [0x1, 0x9]."},
		{refusal, "0xa", "results. Try with this block range [0xa, 0xb]."},
		{oversized, "0xa", "Try with this block range [0xa, 0xc]."},
	} {
		replies, _ := createChainReplies(t, blocks)
		replies["eth_getLogs"] = test.result
		url := startEndpoint(t, rpctest.NewFetcher(blocks[:10]), Options{URL: startUpstream(t, replies)}, rpc.Options{})
		assertContains(t, postCall(t, url, "eth_getLogs", `{"fromBlock":%q,"toBlock":"0xf"}`, test.first), test.expected)
	}
}
