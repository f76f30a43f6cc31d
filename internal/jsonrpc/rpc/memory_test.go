package rpc

import (
	"bytes"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// createLogFetcher returns a chain with one block for each of dataSizes, whose one log has that size.
func createLogFetcher(t *testing.T, dataSizes ...int) *rpctest.Fetcher {
	var blocks []ledger.Block
	var parentHash ledger.Hash
	for number, dataSize := range dataSizes {
		receipts := types.Receipts{{Logs: []*types.Log{{Data: make([]byte, dataSize)}}}}
		receipts[0].Bloom = types.CreateBloom(receipts[0])
		block := types.NewBlock(&types.Header{ParentHash: parentHash, Number: big.NewInt(int64(number))},
			&types.Body{Transactions: types.Transactions{types.NewTx(&types.LegacyTx{})}}, receipts, trie.NewStackTrie(nil))
		encoded, err := ledger.EncodeBlock(block, receipts)
		if err != nil {
			t.Fatal(err)
		}
		blocks, parentHash = append(blocks, encoded), block.Hash()
	}
	return rpctest.NewFetcher(blocks)
}

// slowReader waits a second before it reads a reply, and compares it with expected.
type slowReader struct {
	http.ResponseWriter
	expected     []byte
	hasStarted   bool
	waitingCount *atomic.Int64
	// peerCount is the number of replies that were waiting together with this one, itself included.
	peerCount int64
}

func (r *slowReader) Write(data []byte) (int, error) {
	if !r.hasStarted {
		r.hasStarted, r.peerCount = true, r.waitingCount.Add(1)
		time.Sleep(time.Second)
		r.waitingCount.Add(-1)
	}
	r.expected = bytes.TrimPrefix(r.expected, data)
	return len(data), nil
}

func TestLargeRepliesShareOneMemoryBound(t *testing.T) {
	const requestCount, maxHeldSize = 24, 110_000_000
	fetcher := createLogFetcher(t, append([]int{3_000_000}, slices.Repeat([]int{100_000}, 30)...)...)
	for name, call := range map[string]string{
		"logs":         rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x1"}`),
		"receipts":     rpctest.FormatCall("eth_getBlockReceipts", `"0x0"`),
		"raw receipts": rpctest.FormatCall("debug_getRawReceipts", `"0x0"`),
		"batch":        "[" + strings.Join(slices.Repeat([]string{rpctest.FormatCall("eth_getBlockReceipts", `"0x1"`)}, 30), ",") + "]",
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := createHandler(t, fetcher, Options{})
			expected := serveRequest(handler, createRequest(call)).Body.Bytes()
			if requestCount*len(expected) < maxHeldSize {
				t.Fatalf("%s: the reply is too small: %.200s", name, expected)
			}
			var waitingCount atomic.Int64
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(func() {
					reader := &slowReader{ResponseWriter: httptest.NewRecorder(), expected: expected, waitingCount: &waitingCount}
					handler.ServeHTTP(reader, createRequest(call))
					if heldSize := int(reader.peerCount) * len(expected); heldSize > maxHeldSize || len(reader.expected) > 0 {
						t.Errorf("%s: %d bytes of replies were held at once, and %d bytes of this one are wrong", name, heldSize, len(reader.expected))
					}
				})
			}
			requests.Wait()
		})
	}
}

func TestMeshRepliesOfOneBatchShareSizeLimit(t *testing.T) {
	fetcher := createLogFetcher(t, append([]int{4_000_000}, slices.Repeat([]int{500_000}, 8)...)...)
	for _, call := range []string{rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x1"}`), rpctest.FormatCall("debug_getRawReceipts", `"0x0"`)} {
		synctest.Test(t, func(t *testing.T) {
			fetcher.InterceptFetch = delayFetch(time.Second) // All calls start before one ends.
			reply := serveRequest(createHandler(t, fetcher, Options{}), createRequest("["+strings.Join(slices.Repeat([]string{call}, maxConcurrentFetches), ",")+"]")).Body.Bytes()
			if len(reply) > maxResponseSize || !bytes.Contains(reply, []byte(`"code":-32005`)) || !bytes.Contains(reply, []byte(`"result"`)) {
				t.Errorf("%s: the reply has %d bytes, expected results up to the limit and code -32005", call, len(reply))
			}
		})
	}
}
