package rpc

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestServedBlockIsNullOnlyOnceReplaced(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3})
	fetcher := rpctest.NewFetcher(blocks)
	fetcher.FinalCount = 2
	handler := createHandler(t, fetcher, Options{})
	byHash, byNumber := rpctest.FormatCall("eth_getHeaderByHash", "%q", ledger.HashHeader(blocks[2].Header)), rpctest.FormatCall("eth_getHeaderByNumber", `"0x2"`)
	assertReplies := func(expected string, calls ...string) {
		t.Helper()
		for _, call := range calls {
			if reply := serveRequest(handler, createRequest(call)).Body.String(); !strings.Contains(reply, expected) {
				t.Errorf("%s = %.200s, expected %s", call, reply, expected)
			}
		}
	}
	assertReplies(`"number":"0x2"`, byHash, byNumber)
	*fetcher = *rpctest.NewFetcher(blocks[:2])
	assertReplies(`"code":-32603`, byHash, byNumber)
	assertReplies(`"result":null`, rpctest.FormatCall("eth_getHeaderByNumber", `"0x3"`))
	*fetcher = *rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3, ParentHash: ledger.Hash{1}}))
	assertReplies(`"result":null`, byHash)
}

func TestRequireCanonicalChecksPendingBlockByNumber(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 2})
	fetcher := rpctest.NewFetcher(blocks)
	fetcher.FinalCount = 1
	fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
		if _, isByHash := reference.Hash(); !isByHash {
			return client.ErrUnavailable
		}
		return nil
	}
	for number, expected := range []string{`"result":[{`, `"code":-32603`} {
		hash := ledger.HashHeader(blocks[number].Header)
		assertReply(t, fetcher, "eth_getBlockReceipts", fmt.Sprintf(`{"blockHash":%q,"requireCanonical":true}`, hash), expected)
		assertReply(t, fetcher, "eth_getBlockReceipts", fmt.Sprintf("%q", hash), `"result":[{`)
	}
}
