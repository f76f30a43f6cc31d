package rpc

import (
	"context"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// With lowExcess, the reserve price of EIP-7918 applies under both schedules of createBlobChain, so they give equal headers.
const highExcess, lowExcess = 300_000_000, 80_000_000

// recentTime is after the time up to which the built-in configs are known to be complete.
const recentTime = 1_800_000_000

// createBlobChain returns blocks under mainnet's BPO2, the blob gas price of block 1, and a config that lacks that fork.
// The first two have a base fee of 1 Gwei, and each of laterBaseFees adds a block.
func createBlobChain(t *testing.T, blockTime, excess uint64, laterBaseFees ...int64) (blocks []ledger.Block, price *big.Int, outdated *params.ChainConfig) {
	config, parentHash := params.MainnetChainConfig, ledger.Hash{}
	for number, baseFee := range append([]int64{params.GWei, params.GWei}, laterBaseFees...) {
		header := &types.Header{
			ParentHash: parentHash, Number: big.NewInt(int64(number)), Time: blockTime, BaseFee: big.NewInt(baseFee),
			BlobGasUsed: new(uint64(params.BlobTxBlobGasPerBlob)), ExcessBlobGas: new(excess), ParentBeaconRoot: &ledger.Hash{},
		}
		receipts, transaction := types.Receipts{{Type: types.BlobTxType}}, types.NewTx(&types.BlobTx{ChainID: uint256.NewInt(1), BlobHashes: []ledger.Hash{{1}}})
		block := types.NewBlock(header, &types.Body{Transactions: types.Transactions{transaction}, Withdrawals: types.Withdrawals{}}, receipts, trie.NewStackTrie(nil))
		encoded, err := ledger.EncodeBlock(block, receipts)
		testmesh.RequireNoError(t, err)
		blocks, parentHash = append(blocks, encoded), block.Hash()
		if excess = eip4844.CalcExcessBlobGas(config, header, header.Time); number == 1 {
			price = eip4844.CalcBlobFee(config, header)
		}
	}
	outdated = new(*config)
	outdated.BPO2Time = nil
	return blocks, price, outdated
}

// addLaterFork returns config with a fork at forkTime that changes only the update fraction.
func addLaterFork(config *params.ChainConfig, forkTime uint64) *params.ChainConfig {
	entry := *params.DefaultBPO2BlobConfig
	entry.UpdateFraction = 13_000_000
	extended := *config
	extended.BlobScheduleConfig = new(*config.BlobScheduleConfig)
	extended.BlobScheduleConfig.BPO3 = &entry
	extended.BPO3Time = &forkTime
	return &extended
}

func TestBlobGasPriceIsOmittedIfHeadersContradictConfig(t *testing.T) {
	blocks, price, outdated := createBlobChain(t, recentTime, highExcess)
	readReceipts := func(config *params.ChainConfig) string {
		handler := createHandler(t, rpctest.NewFetcher(blocks), Options{ChainConfig: addLaterFork(config, recentTime+1)})
		return serveRequest(handler, createRequest(rpctest.FormatCall("eth_getBlockReceipts", `"0x1"`))).Body.String()
	}
	if reply := readReceipts(params.MainnetChainConfig); !strings.Contains(reply, fmt.Sprintf(`"blobGasPrice":"%#x"`, price)) {
		t.Errorf("got %.200s, expected the price %#x", reply, price)
	}
	if reply := readReceipts(outdated); !strings.Contains(reply, "blobGasUsed") || strings.Contains(reply, "blobGasPrice") {
		t.Errorf("got %.200s, expected receipts without blobGasPrice", reply)
	}
}

func TestBlobGasPriceAfterForkThatHeadersDoNotShow(t *testing.T) {
	// The low base fee of block 3 ends the reserve price, so block 4 shows the target.
	blocks, price, outdated := createBlobChain(t, recentTime, lowExcess, params.GWei, 7, 7)
	forkTime := *params.MainnetChainConfig.BPO2Time
	for name, test := range map[string]struct {
		blockCount int
		fork       *ethjson.Fork
		expected   *big.Int
	}{
		"no evidence":        {4, nil, nil},
		"descendant":         {5, nil, nil},
		"upstream":           {2, &ethjson.Fork{ActivationTime: forkTime, BlobSchedule: params.DefaultBPO2BlobConfig, HeadTime: recentTime}, price},
		"upstream too early": {2, &ethjson.Fork{ActivationTime: *outdated.BPO1Time, BlobSchedule: params.DefaultBPO1BlobConfig, HeadTime: recentTime - 1}, nil},
	} {
		for config, expected := range map[*params.ChainConfig]*big.Int{params.MainnetChainConfig: test.expected, outdated: nil} {
			actual, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks[:test.blockCount]), blocks[1], config, test.fork)
			if err != nil || actual.String() != expected.String() {
				t.Errorf("%s, outdated config %t: got %v, %v; expected %v", name, config == outdated, actual, err, expected)
			}
		}
	}
}

func TestForkOfOnlyTheUpdateFractionGivesNoWrongBlobGasPrice(t *testing.T) {
	// The lower excess gives the minimum price under mainnet's fraction, but not under every other.
	for _, excess := range []uint64{highExcess, 5_000_000} {
		blocks, _, _ := createBlobChain(t, recentTime, excess)
		forked := addLaterFork(params.MainnetChainConfig, recentTime)
		reported := &ethjson.Fork{ActivationTime: recentTime, BlobSchedule: forked.BlobScheduleConfig.BPO3, HeadTime: recentTime}
		findPrice := func(config *params.ChainConfig, currentFork *ethjson.Fork) *big.Int {
			price, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks), blocks[1], config, currentFork)
			testmesh.RequireNoError(t, err)
			return price
		}
		header, err := ledger.DecodeHeader(blocks[1].Header)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "price under the fork", findPrice(forked, reported), eip4844.CalcBlobFee(forked, header))
		testmesh.RequireEqual(t, "price with an upstream", findPrice(params.MainnetChainConfig, reported), nil)
		testmesh.RequireEqual(t, "price without an upstream", findPrice(params.MainnetChainConfig, nil), nil)
	}
}

func TestUnavailableHeaderNeitherFailsNorDelaysReceipts(t *testing.T) {
	blocks, price, outdated := createBlobChain(t, recentTime, lowExcess)
	synctest.Test(t, func(t *testing.T) {
		fetcher := rpctest.NewFetcher(blocks)
		fetcher.InterceptFetch = func(ctx context.Context, _ content.Kind, reference content.Reference) error {
			if reference != content.ByHash(ledger.HashHeader(blocks[0].Header)) {
				return nil
			}
			timing.Sleep(ctx, client.DefaultTimeout)
			return client.ErrUnavailable
		}
		request := rpctest.FormatCall("eth_getBlockReceipts", `"0x1"`)
		for name, config := range map[string]*params.ChainConfig{
			"built-in":             nil,
			"with a later fork":    addLaterFork(params.MainnetChainConfig, recentTime+1),
			"without a prior fork": addLaterFork(outdated, recentTime+1),
		} {
			startTime := time.Now()
			handler := createHandler(t, fetcher, Options{ChainConfig: config})
			reply := serveRequest(handler, createRequest(request)).Body.String()
			if elapsed := time.Since(startTime); elapsed > time.Second ||
				!strings.Contains(reply, "blobGasUsed") || strings.Contains(reply, "blobGasPrice") {
				t.Errorf("config %s: got %.200s after %v, expected no blobGasPrice within 1 s", name, reply, elapsed)
			}
		}
		// An upstream proves the price only from the activation of its current fork on.
		for activationTime, expected := range map[uint64]*big.Int{recentTime: price, recentTime + 1: nil} {
			startTime := time.Now()
			fork := &ethjson.Fork{
				ActivationTime: activationTime, BlobSchedule: params.DefaultBPO2BlobConfig, HeadTime: recentTime + 1,
			}
			actual, err := ethjson.FindBlobGasPrice(t.Context(), fetcher, blocks[1], params.MainnetChainConfig, fork)
			elapsed := time.Since(startTime)
			if err != nil || actual.String() != expected.String() || elapsed > time.Second {
				t.Errorf("fork at %d: got %v, %v after %v; expected %v", activationTime, actual, err, elapsed, expected)
			}
		}
	})
}

func TestBlockOfABuiltInForkHasItsBlobGasPrice(t *testing.T) {
	blocks, expected, outdated := createBlobChain(t, *params.MainnetChainConfig.BPO2Time, lowExcess)
	for config, expected := range map[*params.ChainConfig]*big.Int{nil: expected, outdated: nil} {
		price, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks), blocks[1], config, nil)
		if err != nil || price.String() != expected.String() {
			t.Errorf("outdated config %t: got %v, %v; expected %v", config == outdated, price, err, expected)
		}
	}
}
