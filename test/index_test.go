//go:build unix

package test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/mobile"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// listByActivity returns the addresses of scan, busiest first.
func listByActivity(scan indextest.Scan) []common.Address {
	return slices.SortedFunc(maps.Keys(scan.Addresses), func(a, b common.Address) int {
		return cmp.Or(len(scan.Addresses[b])-len(scan.Addresses[a]), a.Cmp(b))
	})
}

// checkHistories compares "nuvola history" with scan, for its busiest, a median and its least active address.
func checkHistories(t *testing.T, mesh *harness.Devnet, scan indextest.Scan, blockRange string) {
	hashes := map[index.Position]ledger.Hash{}
	for hash, position := range scan.Hashes {
		hashes[position] = hash
	}
	addresses := listByActivity(scan)
	for _, address := range []common.Address{addresses[0], addresses[len(addresses)/2], addresses[len(addresses)-1], {1}} {
		var expected strings.Builder
		for _, position := range scan.Addresses[address] {
			fmt.Fprintf(&expected, `{"block_number":%d,"transaction_index":%d,"transaction_hash":"%v"}`+"\n",
				position.BlockNumber, position.TransactionIndex, hashes[position])
		}
		result := harness.MustRun(
			t,
			"history",
			address.Hex(),
			"--network",
			mesh.NetworkFile,
			"--range",
			blockRange,
			"--json",
		)
		if result.Stdout != expected.String() {
			t.Errorf("history of %v is\n%.1000s\nexpected\n%.1000s", address, result.Stdout, &expected)
		}
	}
}

// checkIndexAgainstGeth compares histories with a scan of geth's blocks, and every tenth transaction with geth's
// replies.
func checkIndexAgainstGeth(t *testing.T, mesh *harness.Devnet, blocks []ledger.Block, gethURL string) {
	scan := indextest.ScanBlocks(t, blocks...)
	checkHistories(t, mesh, scan, "0-")
	rpcURL := mesh.LoadManifest(t).RPCURL
	compareCall := func(call string) {
		actual := normalizeJSON(t, rpctest.PostRequest(t, rpcURL, call))
		if expected := normalizeJSON(t, rpctest.PostRequest(t, gethURL, call)); actual != expected {
			t.Errorf("%s gives %.600s, expected %.600s", call, actual, expected)
		}
	}
	hashes := slices.SortedFunc(maps.Keys(scan.Hashes), ledger.Hash.Cmp)
	for group := range slices.Chunk(append([]ledger.Hash{{1}}, hashes...), 10) {
		for _, method := range []string{"eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getRawTransactionByHash"} {
			compareCall(rpctest.FormatCall(method, "%q", group[0]))
		}
	}
	for _, address := range append(listByActivity(scan)[:6], common.Address{}) {
		topic := common.BytesToHash(address[:])
		compareCall(rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x0","address":%q}`, address))
		compareCall(rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x0","topics":[null,%q]}`, topic))
	}
}

func readBlocks(t *testing.T, origin source.Source, first, last uint64) (blocks []ledger.Block) {
	for number := first; number <= last; number++ {
		block, err := origin.ReadBlock(t.Context(), number)
		requireNoError(t, err)
		blocks = append(blocks, block)
	}
	return blocks
}

func TestIndexOfALiveLedger(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, strings.Fields(
		"--nodes 8 --blocks 40 --block-size 8kB --live-block-size 8kB --block-interval 1s --transfers --index-from 10",
	)...)
	origin := openSource(t, mesh)
	scan := indextest.ScanBlocks(t, readBlocks(t, origin, 10, 39)...)
	busiest := listByActivity(scan)[0]
	hash := slices.MinFunc(slices.Collect(maps.Keys(scan.Hashes)), ledger.Hash.Cmp)
	run := func(arguments ...string) harness.Result {
		return harness.Run(t, append(arguments, "--network", mesh.NetworkFile)...)
	}

	t.Run("commands", func(t *testing.T) {
		checkHistories(t, mesh, scan, "10-39")
		position := scan.Hashes[hash]
		expected := run(
			"get",
			"receipt",
			"--block",
			fmt.Sprint(position.BlockNumber),
			"--index",
			fmt.Sprint(position.TransactionIndex),
		)
		for _, hint := range [][]string{nil, {"--block", "1", "--index", "0"}} {
			if actual := run(
				append([]string{"get", "receipt", hash.Hex()}, hint...)...); actual.ExitCode != 0 ||
				actual.Stdout != expected.Stdout {
				t.Errorf("get receipt with hint %v gave %+.500v, expected %.500s", hint, actual, expected.Stdout)
			}
		}
		assertFailure(t, run("history", busiest.Hex(), "--range", "9-39"), 4, "the index at block 10")
		assertFailure(t, run("history", busiest.Hex(), "--range", "10-9999"), 3, "not yet available")
		assertFailure(t, run("history", "0x12"), 2, "40 hexadecimal digits")
		assertFailure(t, run("history", "0x5aAeb6035F3E94C9b9A09f33669435E7Ef1BeAed"), 2, "checksum")
		assertFailure(t, run("get", "transaction", ledger.Hash{1}.Hex()), 4, "covers no earlier block")
	})
	t.Run("mobile", func(t *testing.T) { checkMobileIndex(t, mesh, scan, busiest, hash) })
	t.Run("entry nodes", func(t *testing.T) {
		checkQueriesOverHTTP(t, mesh, scan, busiest, hash, index.Range{First: 10, End: 40})
	})
	t.Run("SDK", func(t *testing.T) {
		prepareSDK(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
		runSDKTests(t, "index.test.ts", mesh)
	})
	t.Run("subscription", func(t *testing.T) { checkSubscription(t, mesh, origin, busiest) })
}

func openSource(t *testing.T, mesh *harness.Devnet) source.Source {
	sourceConfig, err := devnet.LoadSourceConfig(mesh.Directory)
	requireNoError(t, err)
	origin, err := sourceConfig.Open(t.Context())
	requireNoError(t, err)
	t.Cleanup(func() { _ = origin.Close() })
	return origin
}

// checkQueriesOverHTTP compares a lookup and a history with scan, which is that of blocks.
func checkQueriesOverHTTP(
	t *testing.T, mesh *harness.Devnet, scan indextest.Scan, address common.Address, hash ledger.Hash, blocks index.Range,
) {
	config, err := network.Load(mesh.NetworkFile)
	requireNoError(t, err)
	wallet, err := client.New(&network.Config{
		ID: config.ID, SignerSets: config.SignerSets, Roots: config.Roots, Lease: config.Lease,
		EntryURLs: config.EntryURLs, TransactionIndex: config.TransactionIndex,
	}, client.Options{WrapSocket: func(socket client.Socket) client.Socket { return blockedSocket{socket} }})
	requireNoError(t, err)
	defer wallet.Close()
	piece, err := wallet.FindTransaction(t.Context(), hash)
	if requireNoError(t, err); piece.Number != scan.Hashes[hash].BlockNumber {
		t.Errorf("block is %d, expected %v", piece.Number, scan.Hashes[hash])
	}
	history, err := wallet.FetchHistory(t.Context(), address, blocks.First, content.ByNumber(blocks.End-1))
	requireNoError(t, err)
	var positions []index.Position
	for _, block := range history.Blocks {
		for _, listed := range block.Transactions {
			positions = append(positions, scan.Hashes[listed.Transaction.Hash()])
		}
	}
	if !slices.Equal(positions, scan.Addresses[address]) {
		t.Errorf("positions are %v, expected %v", positions, scan.Addresses[address])
	}
}

// checkSubscription follows the head until 4 blocks have been added, and compares the final ones with a scan.
func checkSubscription(t *testing.T, mesh *harness.Devnet, origin source.Source, address common.Address) {
	config, err := network.Load(mesh.NetworkFile)
	requireNoError(t, err)
	wallet, err := client.New(config, client.Options{Confirmations: new(uint64(0))})
	requireNoError(t, err)
	defer wallet.Close()
	extent, err := origin.GetExtent(t.Context())
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const first = 40
	var positions []index.Position
	for block, err := range wallet.SubscribeAddress(ctx, address, content.ByNumber(first)) {
		if err != nil {
			t.Log(err)
			continue
		}
		positions = slices.DeleteFunc(
			positions,
			func(position index.Position) bool { return position.BlockNumber >= block.Number },
		)
		for _, listed := range block.Transactions {
			positions = append(positions, index.Position{BlockNumber: block.Number, TransactionIndex: listed.Index})
		}
		if block.Number > extent.BlockCount+4 {
			break
		}
	}
	requireNoError(t, ctx.Err())
	last := extent.BlockCount - 1
	positions = slices.DeleteFunc(positions, func(position index.Position) bool { return position.BlockNumber > last })
	if expected := indextest.ScanBlocks(t, readBlocks(t, origin, first, last)...).Addresses[address]; !slices.Equal(
		positions,
		expected,
	) {
		t.Errorf("positions are %v, expected %v", positions, expected)
	}
}

// addressRecorder implements mobile.AddressListener.
type addressRecorder chan any

func (r addressRecorder) OnBlock(block *mobile.AddressBlock) { r.offerEvent(block) }
func (r addressRecorder) OnError(message string)             { r.offerEvent(message) }

func (r addressRecorder) offerEvent(event any) {
	select {
	case r <- event:
	default:
	}
}

func openMobileClient(t *testing.T, mesh *harness.Devnet) *mobile.Client {
	networkJSON, err := os.ReadFile(mesh.NetworkFile)
	requireNoError(t, err)
	wallet, err := mobile.NewClient(string(networkJSON), nil)
	requireNoError(t, err)
	t.Cleanup(func() { _ = wallet.Close() })
	return wallet
}

// checkMobileQueries compares a lookup, a wait and a history with scan, which is that of blocks.
func checkMobileQueries(
	t *testing.T, wallet *mobile.Client, scan indextest.Scan, address common.Address, hash ledger.Hash, blocks index.Range,
) {
	found, findErr := mobile.NewFindRequest(wallet, hash.Hex(), 30_000)
	awaited, waitErr := mobile.NewWaitRequest(wallet, hash.Hex(), 0, 30_000)
	requireNoError(t, cmp.Or(findErr, waitErr))
	for _, request := range []*mobile.Request{found, awaited} {
		piece, err := request.Fetch()
		if requireNoError(t, err); uint64(piece.GetNumber()) != scan.Hashes[hash].BlockNumber {
			t.Errorf("block is %d, expected %v", piece.GetNumber(), scan.Hashes[hash])
		}
	}
	history, err := wallet.FetchHistory(address.Hex(), int64(blocks.First), fmt.Sprint(blocks.End-1))
	requireNoError(t, err)
	var positions []index.Position
	for blockOffset := range history.CountBlocks() {
		block := history.GetBlock(blockOffset)
		for offset := range block.CountTransactions() {
			positions = append(positions, scan.Hashes[common.HexToHash(block.GetTransaction(offset).Hash)])
		}
	}
	if !slices.Equal(positions, scan.Addresses[address]) {
		t.Errorf("positions are %v, expected %v", positions, scan.Addresses[address])
	}
}

func checkMobileIndex(t *testing.T, mesh *harness.Devnet, scan indextest.Scan, address common.Address, hash ledger.Hash) {
	wallet := openMobileClient(t, mesh)
	checkMobileQueries(t, wallet, scan, address, hash, index.Range{First: 10, End: 40})
	for first, expected := range map[string]string{"9": mobile.CodeOutsideIndex, "38": "38"} {
		events := make(addressRecorder, 1)
		subscription, err := wallet.SubscribeAddress(address.Hex(), first, events)
		requireNoError(t, err)
		event := <-events
		subscription.Cancel()
		if block, isBlock := event.(*mobile.AddressBlock); isBlock {
			event = block.GetNumber()
		}
		if !strings.HasPrefix(fmt.Sprint(event), expected) {
			t.Errorf("the first event from block %s is %v, expected %s", first, event, expected)
		}
	}
}

// blockedSocket drops everything that it sends.
type blockedSocket struct{ client.Socket }

func (blockedSocket) WriteSegments([]byte, int, netip.AddrPort) error { return nil }
