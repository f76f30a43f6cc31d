package ethrpc

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestExtremeFieldValuesThroughEthAPI(t *testing.T) {
	t.Parallel()
	node, blockCount := testgeth.StartExtremeNode(t)
	for name, url := range map[string]string{
		"geth":                node.URL,
		"no raw transactions": node.StartProxy(t, testgeth.Dialect{RefuseCall: testgeth.RefuseMethods(-32601, "eth_getRaw")}),
		"Nethermind reduces yParity": node.StartProxy(t, testgeth.Dialect{RewriteObject: func(object testgeth.Object) {
			if parity, ok := object["yParity"].(string); ok {
				object["yParity"] = hexutil.Uint64(hexutil.MustDecodeUint64(parity) % 2)
			}
		}}),
	} {
		t.Run(name, func(t *testing.T) {
			opened := openSource(t, url, new(uint64(0)))
			var block ledger.Block
			var err error
			for number := range blockCount {
				if block, err = opened.ReadBlock(t.Context(), number); err != nil {
					t.Fatal(err)
				}
			}
			if body, err := ledger.DecodeBody(block.Body); err != nil || body.Transactions[0].SetCodeAuthorizations()[1].V != 27 {
				t.Errorf("the last block has no yParity of 27, error = %v", err)
			}
		})
	}
}

// rewriteJSON returns a dialect that can be read only as JSON, and that applies
// rewrite to each object with the field markerName.
func rewriteJSON(markerName string, rewrite func(testgeth.Object)) testgeth.Dialect {
	return testgeth.Dialect{RefuseCall: testgeth.RefuseMethods(-32601, "debug_", "eth_getRaw"), RewriteObject: func(object testgeth.Object) {
		if object[markerName] != nil {
			rewrite(object)
		}
	}}
}

// readSmallBlocks returns the test chain without block 2, whose receipts are 21 MB of
// JSON. The tests in geth_test.go read that block.
func readSmallBlocks(t *testing.T, url string) (blocks []ledger.Block) {
	const largeBlockNumber = 2
	opened := openSource(t, url, new(uint64(0)))
	_, hashes, err := opened.ReadHashes(t.Context(), 0, testgeth.BlockCount)
	if err != nil {
		t.Fatal(err)
	}
	for number, hash := range hashes {
		if number == largeBlockNumber {
			continue
		}
		block, err := opened.ReadBlock(t.Context(), uint64(number))
		if err != nil || ledger.HashHeader(block.Header) != hash {
			t.Fatalf("block %d: hash differs, error = %v", number, err)
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func TestEveryDialectYieldsTheSameChain(t *testing.T) {
	t.Parallel()
	node := testgeth.StartNode(t)
	dialects := map[string]testgeth.Dialect{
		"Besu wraps typed raw receipts": {
			RewriteRawReceipt: testgeth.WrapTypedReceipt, RefuseCall: testgeth.RefuseMethods(-32604, "eth_getBlockReceipts", "eth_getTransaction", "eth_getHeader"),
		},
		"Besu limits batches":              {MaxBatchSize: 5, BatchErrorCode: -32005},
		"Erigon limits batches":            {MaxBatchSize: 5, BatchErrorCode: -32000},
		"reth limits batches":              {MaxBatchSize: 1, BatchErrorCode: -32011},
		"Nethermind disables a module":     {RefuseCall: testgeth.RefuseMethods(-32600, "debug_")},
		"only raw receipts lack roots":     {RewriteRawReceipt: testgeth.DialectWithoutStateRoots.RewriteRawReceipt},
		"Besu has a v other than yParity":  rewriteJSON("yParity", func(o testgeth.Object) { o["v"] = "0x25" }),
		"Erigon has v in place of yParity": rewriteJSON("yParity", func(o testgeth.Object) { o["v"] = o["yParity"]; delete(o, "yParity") }),
		"Erigon has a 1-byte root":         rewriteJSON("status", func(o testgeth.Object) { o["root"] = "0x1a" }),
		"Nethermind pads signatures":       rewriteJSON("r", func(o testgeth.Object) { o["r"] = fmt.Sprintf("0x%064s", o["r"].(string)[2:]) }),
		"zero root beside a status":        rewriteJSON("status", func(o testgeth.Object) { o["root"] = ledger.Hash{} }),
		"null root beside a status":        rewriteJSON("status", func(o testgeth.Object) { o["root"] = nil }),
		"status beside a root":             rewriteJSON("root", func(o testgeth.Object) { o["status"] = "0x1" }),
		"null status beside a root":        rewriteJSON("root", func(o testgeth.Object) { o["status"] = nil }),
		"receipt without a type":           rewriteJSON("logs", func(o testgeth.Object) { delete(o, "type") }),
	}
	for _, code := range []int{-32002, -32005, -32007, -32008, -32009, -32016, -32017, -32603, 429, -31999} {
		dialects[fmt.Sprint("occasional error ", code)] = testgeth.Dialect{RefuseCall: testgeth.RefusePeriodically(code, 60)}
	}
	expected := readSmallBlocks(t, node.URL)
	for name, dialect := range dialects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !reflect.DeepEqual(readSmallBlocks(t, node.StartProxy(t, dialect)), expected) {
				t.Error("the blocks differ from geth's")
			}
		})
	}
	t.Run("missing state roots are named", func(t *testing.T) {
		const byzantiumNumber = 9
		opened := openSource(t, node.StartProxy(t, testgeth.DialectWithoutStateRoots), new(uint64(0)))
		if _, err := opened.ReadBlock(t.Context(), byzantiumNumber-1); err == nil || !strings.Contains(err.Error(), "before Byzantium") || !strings.Contains(err.Error(), "era1") {
			t.Errorf("error = %v, expected the cause and era1 files", err)
		}
		if _, err := opened.ReadBlock(t.Context(), byzantiumNumber); err != nil {
			t.Error(err)
		}
	})
}

func TestPrunedReceiptsDifferFromPrunedBodies(t *testing.T) {
	t.Parallel()
	node := testgeth.StartNode(t)
	receiptMethods := []string{"debug_getRawReceipts", "eth_getBlockReceipts", "eth_getTransactionReceipt"}
	for hasBodies, methods := range map[bool][]string{
		true:  receiptMethods,
		false: append([]string{"debug_getRawBlock"}, receiptMethods...),
	} {
		opened := openSource(t, node.StartProxy(t, testgeth.Dialect{
			RefuseCall: testgeth.RefuseMethods(codePruned, methods...),
		}), new(uint64(0)))
		opened.hasDebugAPI = true
		_, err := opened.ReadBlock(t.Context(), 1)
		if !errors.Is(err, source.ErrPruned) || errors.Is(err, source.ErrReceiptsPruned) != hasBodies {
			t.Errorf("refused methods %v: error is %v, expected ErrReceiptsPruned %t", methods, err, hasBodies)
		}
	}
}
