package rpc

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// indexedFetcher lists blocks 3 and 5 for every address, or fails with err.
type indexedFetcher struct {
	*rpctest.Fetcher
	err error
}

func (indexedFetcher) HasIndex() bool { return true }

func (indexedFetcher) FindTransaction(context.Context, ledger.Hash) (*content.Piece, error) {
	return nil, client.ErrUnavailable
}

func (f indexedFetcher) ListCandidateBlocks(
	context.Context, []common.Address, uint64, content.Reference,
) ([]client.CandidateBlock, error) {
	return []client.CandidateBlock{{Number: 3}, {Number: 5}}, f.err
}

func TestLogQueryReadsCandidatesOrElseScans(t *testing.T) {
	blocks := createLogFetcher(t, slices.Repeat([]int{1}, maxLogRange+2)...)
	var mutex sync.Mutex
	for name, test := range map[string]struct {
		indexErr         error
		lastBlock        uint64
		expectedLogCount int
		expectedError    string
	}{
		"long range":                   {nil, maxLogRange + 1, 2, ""},
		"outage":                       {client.ErrUnavailable, 8, 8, ""},
		"busy address":                 {client.ErrTooManyTransactions, 8, 8, ""},
		"outage in a long range":       {client.ErrUnavailable, maxLogRange + 1, 0, "unavailable"},
		"long range outside the index": {client.ErrOutsideIndex, maxLogRange + 1, 0, "range [0x1, 0x2710]"},
	} {
		blockCount := 0
		blocks.InterceptFetch = func(_ context.Context, kind content.Kind, _ content.Reference) error {
			mutex.Lock()
			defer mutex.Unlock()
			if kind == content.KindBlock {
				blockCount++
			}
			return nil
		}
		call := rpctest.FormatCall(
			"eth_getLogs", `{"fromBlock":"0x1","toBlock":"%#x","address":%q}`, test.lastBlock, common.Address{})
		handler := createHandler(t, indexedFetcher{blocks, test.indexErr}, Options{})
		reply := serveRequest(handler, createRequest(call)).Body.String()
		isExpected := strings.Count(reply, "logIndex") == test.expectedLogCount && blockCount == test.expectedLogCount
		if !isExpected || !strings.Contains(reply, test.expectedError) {
			t.Errorf("%s: read %d blocks, and the reply is %.300s", name, blockCount, reply)
		}
	}
}
