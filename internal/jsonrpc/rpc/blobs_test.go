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
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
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

func TestBlobGasPriceIsOmittedIfHeadersContradictConfig(t *testing.T) {
	blocks, price, outdated := createBlobChain(t, recentTime, highExcess)
	assertReply(t, rpctest.NewFetcher(blocks), "eth_getBlockReceipts", `"0x1"`, fmt.Sprintf(`"blobGasPrice":"%#x"`, price))
	handler := createHandler(t, rpctest.NewFetcher(blocks), Options{ChainConfig: outdated})
	reply := serveRequest(handler, createRequest(rpctest.FormatCall("eth_getBlockReceipts", `"0x1"`))).Body.String()
	if !strings.Contains(reply, "blobGasUsed") || strings.Contains(reply, "blobGasPrice") {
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
		"descendant":         {5, nil, price},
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
	blocks, unforkedPrice, _ := createBlobChain(t, recentTime, highExcess)
	forked, schedule, entry := *params.MainnetChainConfig, *params.MainnetChainConfig.BlobScheduleConfig, *params.DefaultBPO2BlobConfig
	entry.UpdateFraction, schedule.BPO3, forked.BlobScheduleConfig, forked.BPO3Time = 13_000_000, &entry, &schedule, new(uint64(recentTime))
	findPrice := func(config *params.ChainConfig, currentFork *ethjson.Fork) *big.Int {
		price, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks), blocks[1], config, currentFork)
		testmesh.RequireNoError(t, err)
		return price
	}
	expected := findPrice(&forked, nil)
	if expected == nil || expected.Cmp(unforkedPrice) >= 0 {
		t.Fatalf("the price under the fork is %v, expected the same blocks to be valid with a price below %v", expected, unforkedPrice)
	}
	assertCorrectOrOmitted := func(t testing.TB, price *big.Int) {
		if price != nil && price.Cmp(expected) != 0 {
			t.Errorf("the price is %v, expected %v or none", price, expected)
		}
	}
	assertCorrectOrOmitted(t, findPrice(params.MainnetChainConfig, &ethjson.Fork{ActivationTime: recentTime, BlobSchedule: &entry, HeadTime: recentTime}))
	priceWithoutUpstream := findPrice(params.MainnetChainConfig, nil)
	knownissue.ExpectFailure(t, "F27", func(t testing.TB) { assertCorrectOrOmitted(t, priceWithoutUpstream) })
}

func TestUnavailableHeaderNeitherFailsNorDelaysReceipts(t *testing.T) {
	blocks, _, _ := createBlobChain(t, recentTime, lowExcess, 7, 7)
	for _, unavailable := range []content.Reference{content.ByNumber(3), content.ByHash(ledger.HashHeader(blocks[0].Header))} {
		synctest.Test(t, func(t *testing.T) {
			fetcher, startTime := rpctest.NewFetcher(blocks), time.Now()
			fetcher.InterceptFetch = func(ctx context.Context, _ content.Kind, reference content.Reference) error {
				if reference != unavailable {
					return nil
				}
				timing.Sleep(ctx, client.DefaultTimeout)
				return client.ErrUnavailable
			}
			reply := serveRequest(createHandler(t, fetcher, Options{}), createRequest(rpctest.FormatCall("eth_getBlockReceipts", `"0x1"`))).Body.String()
			if elapsed := time.Since(startTime); elapsed > time.Second || !strings.Contains(reply, "blobGasUsed") || strings.Contains(reply, "blobGasPrice") {
				t.Errorf("without header %v, got %.200s after %v, expected receipts without blobGasPrice within 1 s", unavailable, reply, elapsed)
			}
		})
	}
}

func TestCorrectScheduleGivesBlobGasPriceWithoutEvidence(t *testing.T) {
	assertPrice := func(reporter testing.TB, blockTime uint64) {
		blocks, expected, outdated := createBlobChain(t, blockTime, lowExcess)
		if price, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks), blocks[1], outdated, nil); price != nil || err != nil {
			t.Errorf("the outdated config gives %v, %v, expected no price", price, err)
		}
		if price, err := ethjson.FindBlobGasPrice(t.Context(), rpctest.NewFetcher(blocks), blocks[1], nil, nil); price.String() != expected.String() {
			reporter.Errorf("got %v, %v, expected %v", price, err, expected)
		}
	}
	assertPrice(t, *params.MainnetChainConfig.BPO2Time)
	knownissue.ExpectFailure(t, "F27", func(t testing.TB) { assertPrice(t, recentTime) })
}
