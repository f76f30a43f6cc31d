package rpc

import (
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"github.com/nuvola-mesh/nuvola/internal/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// With lowExcess, the reserve price of EIP-7918 applies under both schedules of createBlobChain, so they give equal headers.
const highExcess, lowExcess = 300_000_000, 80_000_000

// createBlobChain returns two blocks under mainnet's BPO2, the blob gas price of the second, and a config that lacks that fork.
func createBlobChain(t *testing.T, excess uint64) (blocks []ledger.Block, price *big.Int, outdated *params.ChainConfig) {
	config, parentHash := params.MainnetChainConfig, ledger.Hash{}
	for number := range int64(2) {
		header := &types.Header{
			ParentHash: parentHash, Number: big.NewInt(number), Time: *config.BPO2Time, BaseFee: big.NewInt(params.GWei),
			BlobGasUsed: new(uint64(params.BlobTxBlobGasPerBlob)), ExcessBlobGas: new(excess), ParentBeaconRoot: &ledger.Hash{},
		}
		receipts, transaction := types.Receipts{{Type: types.BlobTxType}}, types.NewTx(&types.BlobTx{ChainID: uint256.NewInt(1), BlobHashes: []ledger.Hash{{1}}})
		block := types.NewBlock(header, &types.Body{Transactions: types.Transactions{transaction}, Withdrawals: types.Withdrawals{}}, receipts, trie.NewStackTrie(nil))
		encoded, err := ledger.EncodeBlock(block, receipts)
		testmesh.RequireNoError(t, err)
		blocks, parentHash = append(blocks, encoded), block.Hash()
		price, excess = eip4844.CalcBlobFee(config, header), eip4844.CalcExcessBlobGas(config, header, header.Time)
	}
	outdated = new(*config)
	outdated.BPO2Time = nil
	return blocks, price, outdated
}

func TestBlobGasPriceIsOmittedIfHeadersContradictConfig(t *testing.T) {
	blocks, price, outdated := createBlobChain(t, highExcess)
	assertReply(t, rpctest.NewFetcher(blocks), "eth_getBlockReceipts", `"0x1"`, fmt.Sprintf(`"blobGasPrice":"%#x"`, price))
	handler := createHandler(t, rpctest.NewFetcher(blocks), Options{ChainConfig: outdated})
	reply := serveRequest(handler, createRequest(rpctest.FormatCall("eth_getBlockReceipts", `"0x1"`))).Body.String()
	if !strings.Contains(reply, "blobGasUsed") || strings.Contains(reply, "blobGasPrice") {
		t.Errorf("got %.200s, expected receipts without blobGasPrice", reply)
	}
}

func TestBlobGasPriceAfterForkThatHeadersDoNotShow(t *testing.T) {
	blocks, expected, outdated := createBlobChain(t, lowExcess)
	findPrice := func(config *params.ChainConfig, fork *ethjson.Fork) *big.Int {
		price, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks), blocks[1], config, fork)
		testmesh.RequireNoError(t, err)
		return price
	}
	fork := &ethjson.Fork{ActivationTime: *params.MainnetChainConfig.BPO2Time, BlobSchedule: params.DefaultBPO2BlobConfig}
	if current, contradicted := findPrice(nil, fork), findPrice(outdated, fork); current.String() != expected.String() || contradicted != nil {
		t.Errorf("with the upstream's fork, the prices are %v and %v, expected %v and none", current, contradicted, expected)
	}
	price := findPrice(outdated, nil)
	knownissue.ExpectFailure(t, "F27", func(t testing.TB) {
		if price != nil && price.Cmp(expected) != 0 {
			t.Errorf("without an upstream, the price is %v, expected %v or none", price, expected)
		}
	})
}
