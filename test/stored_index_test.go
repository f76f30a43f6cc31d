//go:build unix

package test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// The first 8 blocks are only in stored runs, and the last 8 only in their own.
func TestStoredRunsOfADevnet(t *testing.T) {
	t.Parallel()
	const blockCount = 520
	const arguments = "--nodes 8 --block-size 1500 --block-interval 0 --transfers --index-from 0 --blocks "
	mesh := harness.StartDevnet(t, strings.Fields(fmt.Sprint(arguments, blockCount))...)
	scan := indextest.ScanBlocks(t, readBlocks(t, openSource(t, mesh), 0, blockCount-1)...)
	addresses := listByActivity(scan)
	address := addresses[slices.IndexFunc(addresses, func(address common.Address) bool {
		positions := scan.Addresses[address]
		return len(positions) < 40 && positions[0].BlockNumber < blockCount-index.RecentBlockCount
	})]
	hashes := make([]string, len(scan.Addresses[address]))
	for hash, position := range scan.Hashes {
		if offset := slices.Index(scan.Addresses[address], position); offset >= 0 {
			hashes[offset] = hash.Hex()
		}
	}
	hash := common.HexToHash(hashes[0])
	position := scan.Hashes[hash]

	t.Run("commands", func(t *testing.T) {
		checkHistories(t, mesh, scan, "0-")
		byPosition := harness.MustRun(t, "get", "receipt", "--network", mesh.NetworkFile,
			"--block", fmt.Sprint(position.BlockNumber), "--index", fmt.Sprint(position.TransactionIndex))
		byHash := harness.MustRun(t, "get", "receipt", "--network", mesh.NetworkFile, hash.Hex())
		if byHash.Stdout != byPosition.Stdout {
			t.Errorf("receipt by hash is %.500s, expected %.500s", byHash.Stdout, byPosition.Stdout)
		}
		unknown := harness.Run(t, "get", "transaction", "--network", mesh.NetworkFile, ledger.Hash{1}.Hex())
		assertFailure(t, unknown, 3, "no signed block has the transaction")
	})
	t.Run("JSON-RPC", func(t *testing.T) {
		for queried, expected := range map[ledger.Hash]string{hash: hash.Hex(), {1}: `"result":null`} {
			call := rpctest.FormatCall("eth_getTransactionByHash", "%q", queried)
			reply := rpctest.PostRequest(t, mesh.LoadManifest(t).RPCURL, call)
			if !strings.Contains(reply, expected) || strings.Contains(reply, "error") {
				t.Errorf("%s gives %.500s, expected %s", call, reply, expected)
			}
		}
	})
	t.Run("mobile", func(t *testing.T) {
		checkMobileQueries(t, openMobileClient(t, mesh), scan, address, hash, index.Range{End: blockCount})
	})
	t.Run("entry nodes", func(t *testing.T) {
		checkQueriesOverHTTP(t, mesh, scan, address, hash, index.Range{End: blockCount})
	})
	t.Run("SDK", func(t *testing.T) {
		prepareSDK(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
		runSDKTests(t, "stored-runs.test.ts", mesh,
			"NUVOLA_ADDRESS="+strings.ToLower(address.Hex()), "NUVOLA_HASHES="+strings.Join(hashes, ","))
	})
}
