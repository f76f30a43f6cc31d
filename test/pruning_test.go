//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// startProxy runs "nuvola rpc" on a free port of the devnet's own RPC address.
func startProxy(t *testing.T, mesh *harness.Devnet, flags ...string) (*harness.Command, string) {
	host, _, err := net.SplitHostPort(strings.TrimPrefix(mesh.LoadManifest(t).RPCURL, "http://"))
	requireNoError(t, err)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	requireNoError(t, err)
	address := listener.Addr().String()
	requireNoError(t, listener.Close())
	command := harness.Start(t, append([]string{"rpc", "--network", mesh.NetworkFile, "--listen", address}, flags...)...)
	harness.WaitUntil(t, "the endpoint listens", func() bool {
		if command.HasExited() {
			t.Fatalf("the endpoint exited: %s", command.Wait(t).Stderr)
		}
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return command, "http://" + address
}

// The signers stop at the mesh's last block, and an unknown hash needs a checkpoint under 46 s old.
// So the test does not run in parallel, and starts the mesh as late as possible.
func TestPrunedGethGivesRecordedReplies(t *testing.T) {
	// geth keeps the blocks from 40 on, and the mesh has those below 50.
	const oldestBlock, meshBlockCount = 40, "50"
	geth, genesisPath := testgeth.InitPrunableNode(t)
	// While geth builds its log index, each log query waits for about a second.
	const disableLogIndex = "--history.logs.disable"
	geth.Start(t, disableLogIndex)
	rpctest.WaitForIndex(t, geth.URL)

	requests := rpctest.BuildTransactionRequests(t, geth.URL)
	var hashes []string
	for number := range testgeth.BlockCount {
		var block struct{ Result struct{ Hash string } }
		request := rpctest.FormatCall("eth_getBlockByNumber", `"%#x",true`, number)
		requireNoError(t, json.Unmarshal([]byte(rpctest.PostRequest(t, geth.URL, request)), &block))
		hashes = append(hashes, block.Result.Hash)
		requests = append(requests, request, rpctest.FormatCall("eth_getBlockByHash", "%q,false", hashes[number]),
			rpctest.FormatCall("eth_getBlockReceipts", `"%#x"`, number), rpctest.FormatCall("debug_getRawReceipts", "%q", hashes[number]),
			rpctest.FormatCall("eth_getLogs", `{"blockHash":%q}`, hashes[number]),
			rpctest.FormatCall("eth_getLogs", `{"fromBlock":"%#x","toBlock":"%#x"}`, number, number+12))
	}
	requests = append(requests, "["+strings.Join(requests[len(requests)-200:], ",")+"]",
		rpctest.FormatCall("eth_getLogs", `{"fromBlock":"earliest","toBlock":"0x100"}`), rpctest.FormatCall("eth_getBlockByNumber", `"earliest",false`),
		rpctest.FormatCall("eth_getBlockByNumber", `"latest",false`), rpctest.FormatCall("eth_getBalance", `"0x%040x","latest"`, 0))
	recorded := map[string]string{}
	for _, request := range requests {
		if recorded[request] = rpctest.PostRequest(t, geth.URL, request); strings.Contains(recorded[request], `"error"`) {
			t.Fatalf("request %.300s failed before pruning: %.300s", request, recorded[request])
		}
	}

	mesh := harness.StartDevnet(t, "--nodes", "12", "--source", "rpc:"+geth.URL, "--confirmations", "0", "--blocks", meshBlockCount, "--chain-config", genesisPath)
	geth.Shutdown(t)
	geth.RunCommand(t, "prune-history", "--history.chain", fmt.Sprintf("%d:%s", oldestBlock, hashes[oldestBlock]))
	geth.Start(t, disableLogIndex)
	rpctest.WaitForIndex(t, geth.URL)
	var prunedCount, nullCount int
	for request, expected := range recorded {
		if actual := rpctest.PostRequest(t, geth.URL, request); actual != expected {
			prunedCount += strings.Count(actual, `"code":4444`)
			nullCount += strings.Count(actual, `"result":null`)
		}
	}
	t.Logf("for %d requests, the pruned geth gives %d errors 4444 and %d wrong nulls", len(recorded), prunedCount, nullCount)
	if prunedCount == 0 || nullCount == 0 {
		t.Fatal("geth was not pruned")
	}

	// The second endpoint opens the index of the first, which was killed.
	dataDirectory := t.TempDir()
	for _, mode := range []string{"--prefer-upstream=false", "--prefer-upstream"} {
		command, url := startProxy(t, mesh, "--upstream", geth.URL, "--index-transactions", "--data-dir", dataDirectory, mode)
		rpctest.WaitForIndex(t, url)
		socket := rpctest.DialSocket(t, url)
		for request, expected := range recorded {
			for _, actual := range []string{rpctest.PostRequest(t, url, request), socket.SendRequest(t, request)} {
				if actual != expected {
					t.Fatalf("%s: request %.300s\n  actual %.600s\nexpected %.600s", mode, request, actual, expected)
				}
			}
		}
		command.Signal(syscall.SIGKILL)
		command.Wait(t)
	}
}
