package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// scriptedHints is an http.RoundTripper whose response body is the function's result.
type scriptedHints func() string

func (s scriptedHints) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(s()))}, nil
}

func createHintedHandler(t *testing.T, fetcher Fetcher, reply scriptedHints) http.Handler {
	hints, err := NewHintSource("http://hints.test/secret")
	testmesh.RequireNoError(t, err)
	hints.client.Transport = reply
	return createHandler(t, fetcher, Options{Hints: hints})
}

func formatHint(number, index uint64) string {
	return fmt.Sprintf(`{"result":{"blockNumber":"%#x","transactionIndex":"%#x","status":"0x1"}}`, number, index)
}

func callHandler(handler http.Handler, method, format string, values ...any) string {
	return strings.TrimSpace(
		serveRequest(handler, createRequest(rpctest.FormatCall(method, format, values...))).Body.String(),
	)
}

func listTransactionHashes(t *testing.T, block ledger.Block) (hashes []ledger.Hash) {
	body, err := ledger.DecodeBody(block.Body)
	testmesh.RequireNoError(t, err)
	for _, transaction := range body.Transactions {
		hashes = append(hashes, transaction.Hash())
	}
	return hashes
}

// orderBlobBaseFees rewrites a fee history of the geth at url as if geth had processed its blocks in ascending order.
// Geth writes each entry twice, concurrently: as the fee of its block, and as the prediction of the block before.
// These differ at a fork, so each block's fee is taken from a history of that block alone.
func orderBlobBaseFees(t *testing.T, url, reply string) string {
	type feeReply struct {
		Result struct {
			OldestBlock       hexutil.Uint64
			BaseFeePerBlobGas []string
		}
	}
	var whole, single feeReply
	testmesh.RequireNoError(t, json.Unmarshal([]byte(reply), &whole))
	fees := whole.Result.BaseFeePerBlobGas
	formatFees := func() string { return `"baseFeePerBlobGas":["` + strings.Join(fees, `","`) + `"]` }
	unordered := formatFees()
	for index := range len(fees) - 1 {
		call := rpctest.FormatCall("eth_feeHistory", "1,%q,[]", whole.Result.OldestBlock+hexutil.Uint64(index))
		testmesh.RequireNoError(t, json.Unmarshal([]byte(rpctest.PostRequest(t, url, call)), &single))
		fees[index] = single.Result.BaseFeePerBlobGas[0]
	}
	return strings.Replace(reply, unordered, formatFees(), 1)
}

func TestHintedTransactionsAndFeesEqualGeth(t *testing.T) {
	node := testgeth.StartNode(t)
	config, err := ethjson.LoadChainConfig(testgeth.GetGenesisPath(t))
	testmesh.RequireNoError(t, err)
	hints, err := NewHintSource(node.URL)
	testmesh.RequireNoError(t, err)
	blocks := rpctest.ReadTestChain(t, node)
	handler := createHandler(t, rpctest.NewFetcher(blocks), Options{ChainConfig: config, Hints: hints})
	compareCall := func(method, format string, values ...any) {
		t.Helper()
		expected := rpctest.PostRequest(t, node.URL, rpctest.FormatCall(method, format, values...))
		if method == "eth_feeHistory" {
			expected = orderBlobBaseFees(t, node.URL, expected)
		}
		if actual := callHandler(handler, method, format, values...); actual != expected {
			t.Errorf("%s%v\n  actual %.3000s\nexpected %.3000s", method, values, actual, expected)
		}
	}
	for _, block := range blocks {
		for _, hash := range listTransactionHashes(t, block) {
			for _, method := range []string{"eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getRawTransactionByHash"} {
				compareCall(method, "%q", hash)
			}
		}
	}
	compareCall("eth_blobBaseFee", "")
	for _, parameters := range []string{
		`"0x0","latest",[]`, `"0x2","earliest",[]`, `9,"0x5",[]`, `"0x8","0x1a",[]`, `"0x1000","0x2e",[]`, `"0x1","0x3d",[]`, `"-1","latest",[]`,
	} {
		compareCall("eth_feeHistory", "%s", parameters)
	}
	// Nothing confirms the last entry of the blob schedule.
	expected, _, _ := strings.Cut(
		rpctest.PostRequest(t, node.URL, rpctest.FormatCall("eth_feeHistory", `99,"latest",[]`)),
		`,"baseFeePerBlobGas"`,
	)
	testmesh.RequireEqual(
		t,
		"history up to the head",
		callHandler(handler, "eth_feeHistory", `99,"latest"`),
		expected+"}}",
	)
	if reply := callHandler(handler, "eth_feeHistory", `1,"latest",[50]`); !strings.Contains(reply, `"code":-32602`) {
		t.Errorf("the reply with percentiles is %s, expected code -32602", reply)
	}
}

func TestEveryMainnetItemFormatsAsItsBlock(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		fetcher, payload := rpctest.NewFetcher([]ledger.Block{block}), content.EncodeBlockPayload(block)
		price, err := ethjson.FindBlobGasPrice(t.Context(), fetcher, block, nil, nil)
		testmesh.RequireNoError(t, err)
		receipts, err := ethjson.FormatReceipts(block, price)
		testmesh.RequireNoError(t, err)
		decoded, err := ethjson.DecodeBlock(block)
		testmesh.RequireNoError(t, err)
		for index, expectedReceipt := range receipts {
			piece := &content.Piece{Hash: decoded.Hash(), Block: ledger.Block{Header: block.Header}}
			piece.Item, err = content.BuildItem(block.Header, payload, uint64(index), ledger.MaxPieceSize)
			testmesh.RequireNoError(t, err)
			transaction, err := ethjson.FormatItemTransaction(piece)
			testmesh.RequireNoError(t, err)
			piece, err = ethjson.CompleteItem(t.Context(), fetcher, piece)
			testmesh.RequireNoError(t, err)
			receipt, err := ethjson.FormatItemReceipt(t.Context(), fetcher, piece, nil, nil)
			testmesh.RequireNoError(t, err)
			actual, _ := json.Marshal([]any{transaction, receipt})
			expected, _ := json.Marshal([]any{ethjson.FormatTransaction(decoded, index), expectedReceipt})
			testmesh.RequireEqual(
				t,
				fmt.Sprintf("item %d of block %d", index, decoded.Number()),
				string(actual),
				string(expected),
			)
		}
	}
}

func TestReceiptFetchesOnlyWhatItsProofsLack(t *testing.T) {
	plans := testmesh.PlanTransfers(5, 10)
	plans[3].LogSize, plans[4].GasLimit = 0, 200_000
	block := testmesh.NewItemBlock(t, 0, plans)
	for index, expected := range []string{"[item]", "[item]", "[item receipts]", "[item]", "[item block]"} {
		var kinds []content.Kind
		fetcher := rpctest.NewFetcher([]ledger.Block{block})
		fetcher.InterceptFetch = func(_ context.Context, kind content.Kind, _ content.Reference) error {
			kinds = append(kinds, kind)
			return nil
		}
		handler := createHintedHandler(t, fetcher, func() string { return formatHint(0, uint64(index)) })
		if reply := callHandler(
			handler,
			"eth_getTransactionReceipt",
			"%q",
			listTransactionHashes(t, block)[index],
		); !strings.Contains(
			reply,
			`"gasUsed":"0x5208"`,
		) {
			t.Errorf("receipt %d is %.300s, expected 21,000 gas", index, reply)
		}
		testmesh.RequireEqual(t, fmt.Sprint("fetches for receipt ", index), fmt.Sprintf("%v", kinds), expected)
	}
}

func TestFalseOrMissingHintIsAnError(t *testing.T) {
	blocks := []ledger.Block{
		testmesh.NewItemBlock(t, 0, testmesh.PlanTransfers(5, 10)),
		testmesh.NewItemBlock(t, 1, testmesh.PlanTransfers(5, 10)),
	}
	fetcher, hash := rpctest.NewFetcher(blocks), listTransactionHashes(t, blocks[0])[3]
	for reply, expected := range map[string]string{
		formatHint(0, 4): "not at the given position", formatHint(1, 3): "not at the given position",
		formatHint(0, 5): "not at the given position", formatHint(0, 1<<64-1): "not at the given position",
		formatHint(2, 3): "not yet available", `{"result":{"blockNumber":null}}`: "pending",
		`{"result":null}`: "does not know", `{}`: "does not know", `{"error":{"code":-32005,"message":"secret"}}`: "error code -32005",
		`<html>`: "is no transaction", `{"result":{"blockNumber":-1}}`: "is no transaction",
		`{"result":{"input":"` + strings.Repeat("0", maxHintSize) + `"}}`: "is no transaction",
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := createHintedHandler(t, fetcher, func() string { return reply })
			for _, method := range []string{"eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getRawTransactionByHash"} {
				actual := callHandler(handler, method, "%q", hash)
				if !strings.Contains(actual, `"code":-32603`) || !strings.Contains(actual, expected) ||
					strings.Contains(actual, "secret") {
					t.Errorf(
						"%s with the hint %.100s is %.300s, expected code -32603 with %q",
						method,
						reply,
						actual,
						expected,
					)
				}
			}
		})
	}
	honest := createHintedHandler(t, fetcher, func() string { return formatHint(0, 3) })
	if reply := callHandler(
		honest,
		"eth_getTransactionReceipt",
		"%q",
		hash,
	); !strings.Contains(
		reply,
		`"status":"0x0"`,
	) {
		t.Errorf("the receipt is %.900s, expected the verified failure", reply)
	}
}

func TestCallWaitsForATransactionOnItsWay(t *testing.T) {
	block := testmesh.NewItemBlock(t, 0, testmesh.PlanTransfers(1, 10))
	synctest.Test(t, func(t *testing.T) {
		fetcher, start := rpctest.NewFetcher([]ledger.Block{block}), time.Now()
		fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
			if time.Since(start) < 12*time.Second {
				return client.ErrNotYetAvailable
			}
			return nil
		}
		handler := createHintedHandler(t, fetcher, func() string {
			if time.Since(start) < 3*time.Second {
				return `{"result":{}}`
			}
			return formatHint(0, 0)
		})
		for _, expected := range []struct {
			text    string
			elapsed time.Duration
		}{{`"code":-32603`, maxHintWait}, {`"transactionIndex":"0x0"`, 12 * time.Second}} {
			reply := callHandler(handler, "eth_getTransactionReceipt", "%q", listTransactionHashes(t, block)[0])
			if !strings.Contains(reply, expected.text) || time.Since(start) != expected.elapsed {
				t.Errorf("the reply after %v is %.200s, expected %v", time.Since(start), reply, expected)
			}
		}
	})
}

func TestHintSourceHidesItsURLAndFollowsNoRedirect(t *testing.T) {
	requestCount := 0
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount++
		http.Redirect(writer, request, "/other", http.StatusTemporaryRedirect)
	}))
	hints, err := NewHintSource(strings.Replace(server.URL, "//", "//user:secret@", 1) + "/secret")
	testmesh.RequireNoError(t, err)
	for range 2 {
		_, err = hints.FindPosition(t.Context(), ledger.Hash{})
		testmesh.RequireError(t, err, ErrNoHint)
		testmesh.RequireEqual(
			t,
			"presence of the secret in "+err.Error(),
			strings.Contains(err.Error(), "secret"),
			false,
		)
		server.Close()
	}
	testmesh.RequireEqual(t, "request count", requestCount, 1)
}
