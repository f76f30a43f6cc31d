package client_test

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	itemCount = 400
	// These items need a transfer, and the segments of their block.
	mediumIndex, largeIndex = 200, 300
)

// startItemHolders starts 3 nodes that hold a block of 2 MB. editRequest, if set, sees their requests first.
func startItemHolders(
	t *testing.T,
	mesh *testmesh.Mesh,
	editRequest func(nodeIndex int, request *transport.Request),
) (*testmesh.Ledger, []content.Item) {
	plans := testmesh.PlanTransfers(itemCount, 100)
	for index := 0; index < itemCount; index += 8 {
		plans[index+4].DataSize = 20_000
	}
	plans[mediumIndex].LogSize, plans[largeIndex].LogSize = 40_000, 1_000_000
	history := testmesh.BuildLedger(
		t,
		mesh.Signers,
		1,
		1,
		func(int) ledger.Block { return testmesh.NewItemBlock(t, 0, plans) },
	)
	nodeCount := 0
	for _, holder := range mesh.StartNodes(3, func(config *node.Config) {
		nodeIndex := nodeCount
		if nodeCount++; editRequest == nil {
			return
		}
		config.WrapHandler = func(honest transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: honest.HandleStream, OnRequest: func(request *transport.Request) {
				editRequest(nodeIndex, request)
				honest.HandleRequest(request)
			}}
		}
	}) {
		holder.StoreRecordsBesideRepair(history.State, history.Records...)
	}
	return history, testmesh.ListItems(t, history.Blocks[0])
}

// requireItem returns the bytes that the fetch has received.
func requireItem(
	t *testing.T,
	reader *client.Client,
	reference content.Reference,
	index int,
	items []content.Item,
) int {
	t.Helper()
	initialSize := reader.GetStats().ReceivedBytes
	piece, err := reader.FetchItem(t.Context(), reference, uint64(index))
	testmesh.RequireNoError(t, err)
	testmesh.RequireItem(t, piece.Item, items[index])
	testmesh.RequireEqual(t, "size of the body and the receipts", len(piece.Body)+len(piece.Receipts), 0)
	return int(reader.GetStats().ReceivedBytes - initialSize)
}

func requireAbsentIndexes(t *testing.T, reader *client.Client) {
	t.Helper()
	for _, index := range []uint64{itemCount, ledger.MaxItemCount, math.MaxUint64} {
		_, err := reader.FetchItem(t.Context(), content.ByNumber(0), index)
		testmesh.RequireError(t, err, client.ErrNoSuchIndex)
	}
}

func TestItemsOfEverySizeCostTheirOwnBytes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, items := startItemHolders(t, mesh, nil)
		reader := newClient(t, mesh, client.Options{})
		requireAbsentIndexes(t, reader)
		for _, test := range []struct{ index, maxSize int }{
			{0, 15_000}, {127, 15_000}, {128, 15_000}, {itemCount - 1, 15_000},
			{mediumIndex, 100_000}, {mediumIndex + 1, 100_000}, {largeIndex, 1_300_000},
		} {
			for _, reference := range []content.Reference{content.ByNumber(0), content.ByHash(history.Hashes[0])} {
				if size := requireItem(t, reader, reference, test.index, items); size > test.maxSize {
					t.Errorf(
						"item %d of block %v took %d bytes, expected at most %d",
						test.index,
						reference,
						size,
						test.maxSize,
					)
				}
			}
		}
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
	})
}

// A holder has one session for each client and block, so these transfers replace each other's.
func TestConcurrentItemsOfOneBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, items := startItemHolders(t, mesh, nil)
		reader := newClient(t, mesh, client.Options{})
		var fetches sync.WaitGroup
		for index := 4; index < 200; index += 8 {
			fetches.Go(func() { requireItem(t, reader, content.ByNumber(0), index, items) })
		}
		piece, err := reader.Fetch(t.Context(), content.KindBlock, content.ByNumber(0))
		fetches.Wait()
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block", piece.Block, history.Blocks[0])
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
	})
}

// The item's own verification replaces the checksum of the record, which a holder therefore need not read whole.
func TestDamageOnDiskAffectsOnlyItsOwnItemsAndCausesNoRejection(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, items := startItemHolders(t, mesh, nil)
		for _, holder := range mesh.Nodes {
			paths, _ := filepath.Glob(
				filepath.Join(holder.Config.DataDirectory, "*", history.Records[0].ID().String()),
			)
			data, err := os.ReadFile(paths[0])
			testmesh.RequireNoError(t, err)
			data[bytes.Index(data, items[12].Transaction[1000:1020])] ^= 1
			testmesh.RequireNoError(t, os.WriteFile(paths[0], data, 0o600))
		}
		reader := newClient(t, mesh, client.Options{})
		requireItem(t, reader, content.ByNumber(0), 130, items)
		_, err := reader.FetchItem(t.Context(), content.ByNumber(0), 12)
		testmesh.RequireError(t, err, client.ErrUnavailable)
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
		testmesh.RequireEqual(t, "copies", testmesh.CountCopies(mesh.Nodes, history.Records[0]), []int{0})
	})
}

func TestItemFromHoldersThatKnowOnlyBlocks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, items := startItemHolders(t, mesh, func(_ int, request *transport.Request) {
			if get, isGet := request.Message.(*wire.Get); isGet {
				testmesh.RequireNoError(
					t,
					wire.Decode(wire.Encode(get)[1:], get),
				) // It leaves the fields as they were sent.
			}
		})
		reader := newClient(t, mesh, client.Options{})
		for _, index := range []int{0, 127, 128, itemCount - 1} {
			if size := requireItem(t, reader, content.ByNumber(0), index, items); size < 30_000 || size > 200_000 {
				t.Errorf("item %d took %d bytes, expected a few segments", index, size)
			}
		}
		requireAbsentIndexes(t, reader)
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
	})
}

func TestProofsOfAnotherIndexAreRejectedAndCounted(t *testing.T) {
	for name, falseIndex := range map[string]uint32{"inline": 1, "absence": itemCount, "transfer": mediumIndex} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			startItemHolders(t, mesh, func(_ int, request *transport.Request) {
				if get, isGet := request.Message.(*wire.Get); isGet && get.Kind == content.KindItem {
					get.Credit = falseIndex
				}
			})
			reader := newClient(t, mesh, client.Options{})
			_, err := reader.FetchItem(t.Context(), content.ByNumber(0), 17)
			testmesh.RequireError(t, err, client.ErrUnavailable)
			testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 3)
		})
	}
}

func TestWrongPositionGivesNoTransaction(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, items := startItemHolders(t, mesh, nil)
		reader, hash := newClient(t, mesh, client.Options{}), crypto.Keccak256Hash(items[7].Transaction)
		for index, expected := range map[uint64]error{7: nil, 8: client.ErrWrongPosition, itemCount: client.ErrWrongPosition} {
			piece, err := reader.FetchTransaction(t.Context(), hash, content.ByNumber(0), index)
			if testmesh.RequireError(t, err, expected); err == nil {
				testmesh.RequireItem(t, piece.Item, items[7])
			}
		}
	})
}

func TestItemsOverHTTPS(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, items := startItemHolders(t, mesh, nil)
		entries := startEntryNodesFor(mesh, history)
		entries.isUDPBlocked.Store(true)
		honestURLs, forgerURLs := mesh.Config.EntryURLs[:1], mesh.Config.EntryURLs[3:]
		mesh.Config.EntryURLs = honestURLs
		reader := entries.newClient(t, mesh)
		requireAbsentIndexes(t, reader)
		for index, maxSize := range map[int]int{0: 5_000, 128: 5_000, mediumIndex: 50_000, largeIndex: 1_050_000} {
			if size := requireItem(t, reader, content.ByHash(history.Hashes[0]), index, items); size > maxSize {
				t.Errorf("item %d took %d bytes, expected at most %d", index, size, maxSize)
			}
		}
		mesh.Config.EntryURLs = forgerURLs
		reader = entries.newClient(t, mesh)
		_, err := reader.FetchItem(t.Context(), content.ByNumber(0), 128)
		testmesh.RequireError(t, err, client.ErrUnavailable)
		testmesh.RequireEqual(t, "presence of rejections", reader.GetStats().RejectedCount > 0, true)
	})
}

func TestOneHonestHolderSufficesForAnItem(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, items := startItemHolders(t, mesh, func(nodeIndex int, request *transport.Request) {
			if get, isGet := request.Message.(*wire.Get); isGet && get.Kind == content.KindItem && nodeIndex > 0 {
				get.Credit = 1 // That item needs no transfer, so it arrives before the honest one.
			}
		})
		reader := newClient(t, mesh, client.Options{})
		requireItem(t, reader, content.ByNumber(0), mediumIndex+1, items)
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 2)
	})
}
