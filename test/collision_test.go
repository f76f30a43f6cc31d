//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// The results of buildTransfer for the nonces of a pair have the same fingerprint. A birthday search has found them.
var collidingNonces = [2][2]uint64{{4631188, 27624253}, {12578349, 29823925}}

// buildTransfer returns a transaction whose signature recovers an arbitrary sender.
func buildTransfer(nonce uint64, recipient common.Address) *types.Transaction {
	return types.NewTx(&types.LegacyTx{
		Nonce: nonce, To: &recipient, Gas: 21_000, V: big.NewInt(27), R: crypto.S256().Params().Gx, S: big.NewInt(1),
	})
}

// buildTransferChain returns blockCount blocks with transfers. Each of those logs its recipient as a topic.
func buildTransferChain(t *testing.T, blockCount int64, transfers map[int64]types.Transactions) []ledger.Block {
	var blocks []ledger.Block
	var parentHash ledger.Hash
	for number := range blockCount {
		var receipts types.Receipts
		for offset, transfer := range transfers[number] {
			receipt := &types.Receipt{Status: 1, CumulativeGasUsed: 21_000 * uint64(offset+1)}
			receipt.Logs = []*types.Log{{Topics: []common.Hash{common.BytesToHash(transfer.To()[:])}}}
			receipt.Bloom = types.CreateBloom(receipt)
			receipts = append(receipts, receipt)
		}
		header := &types.Header{
			ParentHash: parentHash,
			Number:     big.NewInt(number),
			Difficulty: big.NewInt(eratest.Difficulty),
			GasUsed:    21_000 * uint64(len(receipts)),
		}
		block := types.NewBlock(header, &types.Body{Transactions: transfers[number]}, receipts, trie.NewStackTrie(nil))
		encoded, err := ledger.EncodeBlock(block, receipts)
		requireNoError(t, err)
		blocks = append(blocks, encoded)
		parentHash = block.Hash()
	}
	return blocks
}

// Blocks 0 to 255 are a stored run, and the others have only their own runs.
func TestCollidingFingerprintsOnADevnet(t *testing.T) {
	t.Parallel()
	var colliding [2][2]*types.Transaction
	for pairIndex, nonces := range collidingNonces {
		recipient := common.Address{7}
		pair := [2]*types.Transaction{buildTransfer(nonces[0], recipient), buildTransfer(nonces[1], recipient)}
		if index.ComputeFingerprint(pair[0].Hash().Bytes()) != index.ComputeFingerprint(pair[1].Hash().Bytes()) {
			t.Fatalf("the transactions with nonces %v do not collide", nonces)
		}
		colliding[pairIndex] = pair
	}
	addresses := indextest.CollidingAddresses
	absentHash := colliding[1][1].Hash()
	blocks := buildTransferChain(t, 260, map[int64]types.Transactions{
		3:   {buildTransfer(1, addresses[0]), buildTransfer(2, addresses[1]), colliding[0][0]},
		9:   {buildTransfer(3, addresses[0]), colliding[1][0]},
		255: {buildTransfer(4, addresses[1])},
		256: {buildTransfer(5, addresses[0])},
		258: {colliding[0][1], buildTransfer(6, addresses[1]), buildTransfer(7, addresses[0])},
	})
	directory := t.TempDir()
	eratest.WriteArchive(t, directory, era.FormatEra1, blocks)
	mesh := harness.StartDevnet(t, "--nodes", "8", "--source", "era:"+directory, "--index-from", "0")
	scan := indextest.ScanBlocks(t, blocks...)
	requestResult := func(result any, method, format string, arguments ...any) {
		reply := rpctest.PostRequest(t, mesh.LoadManifest(t).RPCURL, rpctest.FormatCall(method, format, arguments...))
		var response struct{ Result json.RawMessage }
		if json.Unmarshal([]byte(reply), &response) != nil || json.Unmarshal(response.Result, result) != nil {
			t.Fatalf("%s gives %s", method, reply)
		}
	}

	for hash, expected := range scan.Hashes {
		var receipt *types.Receipt
		requestResult(&receipt, "eth_getTransactionReceipt", "%q", hash)
		if receipt == nil || receipt.TxHash != hash || receipt.BlockNumber.Uint64() != expected.BlockNumber ||
			uint64(receipt.TransactionIndex) != expected.TransactionIndex {
			t.Errorf("receipt of %v is %+v, expected position %v", hash, receipt, expected)
		}
	}
	absent := harness.Run(t, "get", "transaction", "--network", mesh.NetworkFile, absentHash.Hex())
	assertFailure(t, absent, 3, "no signed block has the transaction")

	histories := map[common.Address][]ledger.Hash{}
	for _, address := range addresses {
		var logs []types.Log
		requestResult(&logs, "eth_getLogs", `{"fromBlock":"0x0","topics":[%q]}`, common.BytesToHash(address[:]))
		var positions []index.Position
		var lines strings.Builder
		for _, log := range logs {
			positions = append(positions, scan.Hashes[log.TxHash])
			histories[address] = append(histories[address], log.TxHash)
			fmt.Fprintf(&lines, `{"block_number":%d,"transaction_index":%d,"transaction_hash":"%v"}`+"\n",
				log.BlockNumber, log.TxIndex, log.TxHash)
		}
		if fmt.Sprint(positions) != fmt.Sprint(scan.Addresses[address]) {
			t.Errorf("logs of %v are at %v, expected %v", address, positions, scan.Addresses[address])
		}
		history := harness.MustRun(t, "history", address.Hex(), "--network", mesh.NetworkFile, "--range", "0-", "--json")
		if history.Stdout != lines.String() {
			t.Errorf("history of %v is\n%sexpected\n%s", address, history.Stdout, &lines)
		}
	}

	t.Run("SDK", func(t *testing.T) {
		prepareSDK(t)
		expected, err := json.Marshal(map[string]any{
			"histories": histories, "positions": scan.Hashes, "absentHash": absentHash,
		})
		requireNoError(t, err)
		runSDKTests(t, "collisions.test.ts", mesh, "NUVOLA_EXPECTED="+string(expected))
	})
}
