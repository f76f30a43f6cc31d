package client_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestIndexEqualsAScan(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 30
		m.publishIndexed(0, 40, 0)
		reader := newClient(t, mesh, client.Options{})
		colliding := indextest.CollidingAddresses
		for _, address := range []common.Address{frequentAddress, rareAddress, colliding[0], colliding[1], {9}} {
			m.requireHistory(reader, address, 0)
		}
		for _, number := range []int{0, 17, 39} {
			m.requireTransaction(reader, number, 2)
		}
		_, err := reader.FindTransaction(t.Context(), ledger.Hash{1})
		testmesh.RequireError(t, err, client.ErrTransactionNotFound)
		_, err = reader.FetchHistory(t.Context(), rareAddress, 0, content.ByNumber(40))
		testmesh.RequireError(t, err, client.ErrNotYetAvailable)
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
	})
}

func TestOneRequestCoversTheBlocksOfASlot(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.publishIndexed(0, 4*commitment.RunStride, 0)
		for _, holder := range mesh.Nodes {
			for number := range uint64(len(m.blocks)) {
				holder.Exchange(
					wire.NewGet(content.Key{Kind: content.KindBucket, Reference: content.ByNumber(number)}),
					new(wire.GetReply),
				)
			}
		}
		var oldestNumber atomic.Uint64
		oldestNumber.Store(uint64(len(m.blocks)))
		m.intercept = func(_ int, request *transport.Request, _ transport.Handler) bool {
			if get := request.Message.(*wire.Get); get.Hash == nil && get.Number < oldestNumber.Load() {
				oldestNumber.Store(get.Number)
			}
			return false
		}
		m.requireHistory(newClient(t, mesh, client.Options{}), rareAddress, 0)
		if expected := uint64(len(m.blocks) - commitment.RunStride); oldestNumber.Load() < expected {
			t.Errorf("a request named block %d, expected none below %d", oldestNumber.Load(), expected)
		}
	})
}

func TestRangeOutsideTheIndexIsUnavailable(t *testing.T) {
	for name, fromBlock := range map[string]uint64{"before its start": 590, "too old": 0} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startIndexedMesh(t, mesh, fromBlock)
			m.finalCount = 590
			m.publishIndexed(590, 10, 0)
			reader := newClient(t, mesh, client.Options{})
			m.requireHistory(reader, frequentAddress, 590)
			m.requireTransaction(reader, 591, 0)
			first := max(fromBlock, 600-index.RecentBlockCount) - 1
			startTime := time.Now()
			_, err := reader.FetchHistory(t.Context(), frequentAddress, first, content.Latest())
			testmesh.RequireError(t, err, client.ErrOutsideIndex)
			if elapsed := time.Since(startTime); elapsed > time.Second {
				t.Errorf("the refusal took %v", elapsed)
			}
			if _, err = reader.FindTransaction(t.Context(), ledger.Hash{1}); !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("error is %v, expected that the transaction is unavailable", err)
			}
			pin := &client.PinnedRoot{Size: 590, Root: commitment.ComputeRoot(m.hashes[:590])}
			_, err = newClient(t, mesh, client.Options{PinnedRoot: pin}).FindTransaction(t.Context(), ledger.Hash{1})
			testmesh.RequireError(t, err, client.ErrNoIndex)
		})
	}
}

func TestMissingRootGivesAnErrorUntilAPeerHasIt(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 20
		m.publishBlocks(0, 20, 0)
		m.publishRoots(0, 7, mesh.Nodes...)
		m.publishRoots(8, 20, mesh.Nodes...)
		reader := newClient(t, mesh, client.Options{})
		m.requireTransaction(reader, 3, 0)
		_, err := reader.FindTransaction(t.Context(), m.getHash(7, 0))
		testmesh.RequireError(t, err, client.ErrUnavailable)
		_, err = reader.FetchHistory(t.Context(), rareAddress, 0, content.ByNumber(19))
		testmesh.RequireError(t, err, client.ErrUnavailable)

		m.publishRoots(7, 8, mesh.Nodes[0])
		mesh.Nodes[1].Stop()
		mesh.Nodes[1].Start()
		mesh.Nodes[1].WaitUntilReady()
		blockCount := 20
		testmesh.WaitUntil(t, 2*time.Minute, "every node has all roots", func() bool {
			m.publishIndexed(blockCount, 1, 0)
			blockCount++
			time.Sleep(4 * time.Second)
			missingCount := 0
			for _, holder := range mesh.Nodes {
				var reply wire.Roots
				holder.Exchange(new(wire.ExchangeRoots), &reply)
				missingCount += len(reply.Missing.ListNumbers())
			}
			return missingCount == 0
		})
		m.requireHistory(reader, rareAddress, 0)
	})
}

// replyEditor changes the reply of an honest node.
type replyEditor struct {
	transport.Replier
	edit func(*wire.GetReply)
}

func (e replyEditor) Reply(message any) {
	if reply, isGetReply := message.(*wire.GetReply); isGetReply && reply.Availability == wire.AvailabilityHeld {
		e.edit(reply)
	}
	e.Replier.Reply(message)
}

// omitEntries answers with the proof of an empty run, under the signed root or under one with its trie root replaced.
func (m *indexedMesh) omitEntries(request *transport.Request, honest transport.Handler, replacesRoot bool) {
	query := content.DecodeBucketQuery(request.Message.(*wire.Get).GetItemIndex())
	edited := *request
	edited.Replier = replyEditor{request.Replier, func(reply *wire.GetReply) {
		number := reply.Envelope.Number
		root := indextest.SignRoot(m.signers, m.hashes[:number+1], indextest.BuildRun(m.t, number, m.blocks[number]))
		empty := index.NewRun(nil)
		if replacesRoot {
			root.TrieRoot = empty.GetRoot()
		}
		reply.Payload = content.EncodeBucketPayload(
			[]content.Bucket{content.ProveBucket(root, empty, query.GetPrefix())},
		)
		reply.Layout = cache.NewEntry(&record.Record{Payload: reply.Payload}).BuildLayout(content.KindBucket)
	}}
	honest.HandleRequest(&edited)
}

func TestFaultyNodesCannotShortenAHistory(t *testing.T) {
	for name, test := range map[string]struct {
		misbehave  func(*indexedMesh, *transport.Request, transport.Handler)
		isRejected bool
	}{
		"withheld buckets": {func(*indexedMesh, *transport.Request, transport.Handler) {}, false},
		"node of an earlier release": {func(_ *indexedMesh, request *transport.Request, honest transport.Handler) {
			request.Message.(*wire.Get).Kind = content.KindHeader
			honest.HandleRequest(request)
		}, false},
		"omitted entries": {func(m *indexedMesh, request *transport.Request, honest transport.Handler) {
			m.omitEntries(request, honest, false)
		}, true},
		"forged root": {func(m *indexedMesh, request *transport.Request, honest transport.Handler) {
			m.omitEntries(request, honest, true)
		}, true},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startIndexedMesh(t, mesh, 0)
			m.finalCount = 9
			m.publishIndexed(0, 9, 0)
			var honestIndex atomic.Int64
			m.intercept = func(nodeIndex int, request *transport.Request, honest transport.Handler) bool {
				if int64(nodeIndex) != honestIndex.Load() {
					test.misbehave(m, request, honest)
				}
				return int64(nodeIndex) != honestIndex.Load()
			}
			reader := newClient(t, mesh, client.Options{})
			m.requireHistory(reader, frequentAddress, 1)
			testmesh.RequireEqual(
				t,
				"whether a reply was rejected",
				reader.GetStats().RejectedCount > 0,
				test.isRejected,
			)

			honestIndex.Store(-1)
			_, err := newClient(
				t,
				mesh,
				client.Options{},
			).FetchHistory(t.Context(), frequentAddress, 1, content.ByNumber(8))
			testmesh.RequireError(t, err, client.ErrUnavailable)
			_, err = newClient(t, mesh, client.Options{}).FindTransaction(t.Context(), m.getHash(4, 0))
			testmesh.RequireError(t, err, client.ErrUnavailable)
		})
	}
}

func TestCachedBucketsOfReplacedBlocksAreNotUsed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 2
		m.publishIndexed(0, 9, 0)
		reader := newClient(t, mesh, client.Options{})
		orphanHash := m.getHash(5, 0)
		m.requireTransaction(reader, 5, 0)
		m.requireHistory(reader, frequentAddress, 0)
		replacement, _ := ledger.DecodeBody(buildIndexedBlock(t, 6, 1).Body)
		_, err := reader.FindTransaction(t.Context(), replacement.Transactions[0].Hash())
		testmesh.RequireError(t, err, client.ErrTransactionNotFound)

		m.publishIndexed(4, 5, 1)
		m.requireTransaction(reader, 6, 0)
		m.requireHistory(reader, frequentAddress, 0)
		_, err = reader.FindTransaction(t.Context(), orphanHash)
		testmesh.RequireError(t, err, client.ErrTransactionNotFound)
	})
}

func TestRootsOfRetiredSignersAreNotUsed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 5
		m.publishIndexed(0, 5, 0)
		reader := newClient(t, mesh, client.Options{})
		m.requireHistory(reader, rareAddress, 0)

		m.signers = m.signers.Rotate(2)
		mesh.PublishLease(m.signers.Network.Lease)
		m.publishIndexed(5, 1, 0)
		_, err := reader.FetchHistory(t.Context(), rareAddress, 0, content.ByNumber(5))
		testmesh.RequireError(t, err, client.ErrUnavailable)
		m.publishRoots(0, 5, mesh.Nodes...)
		m.requireHistory(reader, rareAddress, 0)
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
	})
}

func TestSubscriptionSkipsNoBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.publishIndexed(0, 4, 0)
		reader := newClient(t, mesh, client.Options{})
		blocks := make(chan *client.AddressBlock, 100)
		var errorCount atomic.Int64
		go func() {
			for block, err := range reader.SubscribeAddress(t.Context(), frequentAddress, content.ByNumber(2)) {
				if err != nil {
					errorCount.Add(1)
				} else {
					blocks <- block
				}
			}
		}()
		requireBlocks := func(numbers ...int) {
			t.Helper()
			time.Sleep(15 * time.Second)
			testmesh.RequireEqual(t, "block count", len(blocks), len(numbers))
			for _, number := range numbers {
				block := <-blocks
				testmesh.RequireEqual(t, "hash", block.Hash, m.hashes[number])
				testmesh.RequireEqual(t, "transaction", block.Transactions[0].Transaction.Hash(), m.getHash(number, 0))
			}
		}
		requireBlocks(2, 3)
		m.publishIndexed(4, 2, 0)
		requireBlocks(4, 5)
		m.publishIndexed(3, 4, 1)
		requireBlocks(3, 4, 5, 6)
		testmesh.RequireEqual(t, "error count", errorCount.Load(), 0)

		m.publishBlocks(7, 1, 1)
		requireBlocks()
		m.publishIndexed(8, 1, 1)
		requireBlocks()
		if errorCount.Load() == 0 {
			t.Error("the missing root caused no error")
		}
		m.publishRoots(7, 8, mesh.Nodes...)
		m.publishIndexed(9, 1, 1)
		requireBlocks(7, 8, 9)
	})
}

func TestWaitEndsWithTheTransactionsBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.publishIndexed(0, 3, 0)
		reader := newClient(t, mesh, client.Options{})
		future, _ := ledger.DecodeBody(buildIndexedBlock(t, 5, 0).Body)
		results := make(chan *content.Piece, 1)
		go func() {
			piece, _ := reader.WaitForTransaction(t.Context(), future.Transactions[1].Hash(), 2)
			results <- piece
		}()
		for number := 3; number <= 5; number++ {
			time.Sleep(12 * time.Second)
			testmesh.RequireEqual(t, "result count", len(results), 0)
			m.publishIndexed(number, 1, 0)
		}
		time.Sleep(3 * time.Second)
		testmesh.RequireEqual(t, "result count", len(results), 1)
		testmesh.RequireEqual(t, "block hash", (<-results).Hash, m.hashes[5])

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := reader.WaitForTransaction(ctx, ledger.Hash{1}, 0)
		testmesh.RequireError(t, err, context.DeadlineExceeded)
	})
}

func TestSearchWithAStaleCheckpointReadsOnlyFinalBlocks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 20
		m.publishIndexed(0, 40, 0)
		m.intercept = func(_ int, request *transport.Request, _ transport.Handler) bool {
			reference := request.Message.(*wire.Get).Key().Reference
			number, _ := reference.Number()
			hash, _ := reference.Hash()
			if number >= uint64(m.finalCount) || slices.Contains(m.hashes[m.finalCount:], hash) {
				t.Errorf("the bucket of block %v was requested, expected only blocks below %d", reference, m.finalCount)
			}
			return false
		}
		time.Sleep(time.Minute)
		reader := newClient(t, mesh, client.Options{})
		for _, hash := range []ledger.Hash{{1}, m.getHash(30, 0)} {
			if _, err := reader.FindTransaction(t.Context(), hash); !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("the search for %v returned %v, expected ErrUnavailable", hash, err)
			}
		}
		m.requireTransaction(reader, m.finalCount-1, 0)
	})
}

// A concurrent fetch replaces the stale checkpoint while the search reads the clock to judge its age.
func TestFreshCheckpointDoesNotValidateTheSearchOfAStaleOne(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 20
		m.publishIndexed(0, 40, 0)
		time.Sleep(time.Minute)
		var reader *client.Client
		reader = newClient(t, mesh, client.Options{Now: func() time.Time {
			caller, _, _, _ := runtime.Caller(1)
			if strings.HasSuffix(runtime.FuncForPC(caller).Name(), ".searchSignedBlocks") && len(m.blocks) == 40 {
				m.publishIndexed(40, 1, 0)
				_, err := reader.FetchCheckpoint(t.Context())
				testmesh.RequireNoError(t, err)
			}
			return time.Now()
		}})
		body, err := ledger.DecodeBody(buildIndexedBlock(t, 40, 0).Body)
		testmesh.RequireNoError(t, err)
		piece, err := reader.FindTransaction(t.Context(), body.Transactions[0].Hash())
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block hash", piece.Hash, m.hashes[40])
	})
}
