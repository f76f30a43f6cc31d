package ethrpc

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func openSource(t *testing.T, url string, confirmations *uint64) *Source {
	t.Helper()
	opened, err := Open(t.Context(), url, Options{Confirmations: confirmations})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	return opened
}

// assertTestChain compares every block above genesis with the imported file.
func assertTestChain(t *testing.T, opened *Source) {
	t.Helper()
	_, hashes, err := opened.ReadHashes(t.Context(), 0, testgeth.BlockCount)
	if err != nil {
		t.Fatal(err)
	}
	stream := rlp.NewStream(bytes.NewReader(testfixture.ReadFile(t, "execution-apis", "chain.rlp")), 0)
	for number, hash := range hashes {
		block, err := opened.ReadBlock(t.Context(), uint64(number))
		if err != nil || ledger.HashHeader(block.Header) != hash {
			t.Fatalf("block %d: hash differs, error = %v", number, err)
		}
		if number == 0 {
			continue
		}
		var imported types.Block
		if err := stream.Decode(&imported); err != nil {
			t.Fatal(err)
		}
		body, _ := rlp.EncodeToBytes(imported.Body())
		if err := ledger.VerifyReceipts(imported.Header(), block.Receipts); err != nil || imported.Hash() != hash || !reflect.DeepEqual(body, block.Body) {
			t.Fatalf("block %d differs from chain.rlp, error = %v", number, err)
		}
	}
}

func TestGethWithDebugAPI(t *testing.T) {
	t.Parallel()
	url := testgeth.StartNode(t).URL
	opened := openSource(t, url, new(uint64(0)))
	if !opened.hasDebugAPI || !opened.hasHeaderMethod {
		t.Error("the optional methods were not detected")
	}
	assertTestChain(t, opened)
	if _, err := opened.ReadBlock(t.Context(), testgeth.BlockCount); err == nil || !strings.Contains(err.Error(), errNullResult.Error()) {
		t.Errorf("block above the head: error = %v", err)
	}
	parent, hashes, err := opened.ReadHashes(t.Context(), 0, testgeth.BlockCount)
	if err != nil {
		t.Fatal(err)
	}
	finalHashes := append([]ledger.Hash{parent}, hashes...)
	for confirmations, finalCount := range map[uint64]uint64{0: 61, 1: 60, 60: 1, 61: 0, 1 << 63: 0} {
		extent, err := openSource(t, url, &confirmations).GetExtent(t.Context())
		if err != nil || extent != (source.Extent{BlockCount: testgeth.BlockCount, FinalCount: finalCount, FinalHash: finalHashes[finalCount]}) {
			t.Errorf("%d confirmations: extent = %+v, %v", confirmations, extent, err)
		}
	}
	if _, err := Open(t.Context(), url, Options{}); err == nil || !strings.Contains(err.Error(), "--confirmations") {
		t.Errorf("no finalized block: error = %v", err)
	}
}

func TestGethWithStandardMethodsAndSmallBatches(t *testing.T) {
	t.Parallel()
	node := testgeth.StartNode(t, "--http.api", "eth", "--rpc.batch-request-limit", "7", "--rpc.batch-response-max-size", "5000")
	opened := openSource(t, node.URL, new(uint64(0)))
	if opened.hasDebugAPI || !opened.hasBlockReceipts {
		t.Error("expected eth_getBlockReceipts without the debug API")
	}
	opened.hasHeaderMethod = false
	assertTestChain(t, opened)
}
