//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/mobile"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// expectedItem is a transaction whose logIndex needs other receipts, as JSON from its whole block.
type expectedItem struct {
	number, index, count       uint64
	hash, transaction, receipt string
	logs                       []struct{ Address string }
}

// findItem returns the last transaction with logs in the first block from number on that has one past index 1.
func findItem(t *testing.T, origin *synthetic.Source, number uint64) expectedItem {
	for ; ; number++ {
		block, err := origin.ReadFinalBlock(t.Context(), number, synthetic.AllParts)
		requireNoError(t, err)
		decoded, err := ethjson.DecodeBlock(block)
		requireNoError(t, err)
		receipts, err := ethjson.FormatReceipts(block, nil)
		requireNoError(t, err)
		for index, receipt := range slices.Backward(receipts) {
			item := expectedItem{
				number:      number,
				index:       uint64(index),
				count:       uint64(len(receipts)),
				hash:        decoded.Transactions()[index].Hash().Hex(),
				transaction: encodeJSON(t, ethjson.FormatTransaction(decoded, index)),
				receipt:     encodeJSON(t, receipt),
			}
			if requireNoError(
				t,
				json.Unmarshal([]byte(encodeJSON(t, receipt["logs"])), &item.logs),
			); index > 1 &&
				len(item.logs) > 0 {
				return item
			}
		}
	}
}

func encodeJSON(t *testing.T, value any) string {
	encoded, err := json.Marshal(value)
	requireNoError(t, err)
	return string(encoded)
}

// normalizeJSON sorts the keys of text, and removes its white space.
func normalizeJSON(t *testing.T, text string) string {
	var value any
	requireNoError(t, json.Unmarshal([]byte(text), &value))
	return encodeJSON(t, value)
}

// startHintEndpoint knows items, and reports each as pending until origin has its block.
func startHintEndpoint(t *testing.T, origin *synthetic.Source, items ...expectedItem) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		extent, _ := origin.GetExtent(request.Context())
		result := "null"
		for _, item := range items {
			if !strings.Contains(string(body), item.hash) {
				continue
			}
			if result = item.transaction; item.number >= extent.BlockCount {
				result = `{"blockNumber":null}`
			}
		}
		_, _ = fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":%s}`, result)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestItemsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(
		t,
		strings.Fields("--nodes 10 --blocks 20 --block-size 40kB --live-block-size 20kB --block-interval 1s")...)
	sourceConfig, err := devnet.LoadSourceConfig(mesh.Directory)
	requireNoError(t, err)
	origin, err := synthetic.Open(sourceConfig.BuildSyntheticConfig())
	requireNoError(t, err)
	defer origin.Close()
	item := findItem(t, origin, 15)

	t.Run("get", func(t *testing.T) { checkGetItem(t, mesh, item, startHintEndpoint(t, origin, item)) })
	t.Run("mobile", func(t *testing.T) { checkMobileItems(t, mesh, item) })
	t.Run("viem and ethers", func(t *testing.T) {
		prepareSDK(t)
		extent, err := origin.GetExtent(t.Context())
		requireNoError(t, err)
		pending := findItem(t, origin, extent.BlockCount+6)
		_, url := startProxy(
			t,
			mesh,
			"--hint-url",
			startHintEndpoint(t, origin, pending),
			"--chain-config",
			writeSyntheticChainConfig(t),
		)
		runSDKTests(t, "hints.test.ts", mesh, "NUVOLA_HINTED_RPC_URL="+url, "NUVOLA_RECEIPT="+pending.receipt)
	})
}

func writeSyntheticChainConfig(t *testing.T) string {
	path := t.TempDir() + "/config.json"
	requireNoError(t, os.WriteFile(path, []byte(encodeJSON(t, synthetic.NewChainConfig())), 0o644))
	return path
}

func checkGetItem(t *testing.T, mesh *harness.Devnet, item expectedItem, hintURL string) {
	runGet := func(arguments string) harness.Result {
		return harness.Run(t, append([]string{"get", "--network", mesh.NetworkFile}, strings.Fields(arguments)...)...)
	}
	position := fmt.Sprintf("--block %d --index %#x", item.number, item.index)
	for kind, expected := range map[string]string{"transaction": item.transaction, "receipt": item.receipt} {
		for _, arguments := range []string{position, item.hash + " " + position, item.hash + " --hint-url " + hintURL} {
			if result := runGet(
				kind + " " + arguments,
			); result.ExitCode != 0 ||
				normalizeJSON(t, result.Stdout) != normalizeJSON(t, expected) {
				t.Errorf("get %s %s gave %+.500v, expected %.500s", kind, arguments, result, expected)
			}
		}
	}
	for arguments, expected := range map[string]struct {
		exitCode int
		text     string
	}{
		fmt.Sprintf("--block %d --index %d", item.number, item.count):  {3, "no transaction at this index"},
		fmt.Sprintf("%s --block %d --index 0", item.hash, item.number): {4, "not at the given position"},
		item.hash + " --block 1000000 --index 0":                       {4, "not yet available"},
		fmt.Sprintf("%#064x --hint-url %s", 1, hintURL):                {4, "does not know"},
		item.hash:                {4, "no field transaction_index"},
		"--block 1":              {2, "--block and --index"},
		"--block 1 --index last": {2, `--index is "last"`},
		"17 " + position:         {2, "transaction hash"},
	} {
		if result := runGet(
			"receipt " + arguments,
		); result.ExitCode != expected.exitCode || result.Stdout != "" ||
			!strings.Contains(result.Stderr, expected.text) {
			t.Errorf("get receipt %s gave %+.500v, expected %+v", arguments, result, expected)
		}
	}
}

func checkMobileItems(t *testing.T, mesh *harness.Devnet, item expectedItem) {
	networkJSON, err := os.ReadFile(mesh.NetworkFile)
	requireNoError(t, err)
	wallet, err := mobile.NewClient(string(networkJSON), nil)
	requireNoError(t, err)
	defer wallet.Close()
	piece, err := wallet.FetchItem(item.hash, fmt.Sprint(item.number), int64(item.index))
	requireNoError(t, err)
	for expected, formatJSON := range map[string]func() (string, error){item.transaction: piece.FormatTransaction, item.receipt: piece.FormatReceipt} {
		if actual, err := formatJSON(); actual != expected {
			t.Errorf("got %.300s with error %v, expected %.300s", actual, err, expected)
		}
	}
	status, err := piece.GetStatus()
	if status != mobile.StatusSucceeded ||
		!strings.Contains(item.receipt, fmt.Sprintf(`"gasUsed":"%v"`, hexutil.Uint64(piece.GetGasUsed()))) {
		t.Errorf(
			"status is %d with error %v, and gas %d, expected those of %.600s",
			status,
			err,
			piece.GetGasUsed(),
			item.receipt,
		)
	}
	if _, err := wallet.FetchItem(
		item.hash,
		fmt.Sprint(item.number),
		0,
	); err == nil ||
		mobile.GetErrorCode(err.Error()) != mobile.CodeWrongPosition {
		t.Errorf("the error for a false position is %v, expected code %s", err, mobile.CodeWrongPosition)
	}

	pieces, err := wallet.OpenRange("body", 3, 5)
	requireNoError(t, err)
	for expected := int64(3); expected <= 7; expected++ {
		if piece, err := pieces.Next(); err != nil || (piece == nil) != (expected > 5) ||
			piece != nil && (piece.GetNumber() != expected || piece.GetBody() == nil) {
			t.Fatalf("got %v with error %v in place of block %d", piece, err, expected)
		}
	}
	pieces, err = wallet.OpenRange("header", 0, 19)
	requireNoError(t, err)
	pieces.Cancel()
	if _, err := pieces.Next(); err == nil || mobile.GetErrorCode(err.Error()) != mobile.CodeCanceled {
		t.Errorf("the error of a canceled range is %v, expected code %s", err, mobile.CodeCanceled)
	}

	scan, err := wallet.OpenLogScan(fmt.Sprintf(`{"address":%q}`, item.logs[0].Address), 0, 19)
	requireNoError(t, err)
	var logs []string
	for blockLogs, err := scan.Next(); blockLogs != "" || err != nil; blockLogs, err = scan.Next() {
		requireNoError(t, err)
		logs = append(logs, strings.Trim(blockLogs, "[]"))
	}
	expected := rpctest.PostRequest(
		t,
		mesh.LoadManifest(t).RPCURL,
		rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x0","toBlock":"0x13","address":%q}`, item.logs[0].Address),
	)
	if len(logs) == 0 || !strings.HasSuffix(expected, `"result":[`+strings.Join(logs, ",")+"]}") {
		t.Errorf("the logs are %.500s, expected %.500s", logs, expected)
	}
}
