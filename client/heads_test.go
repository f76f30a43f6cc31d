package client_test

import (
	"context"
	"crypto/ed25519"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// buildChain returns blocks that are linked by their parent hashes.
func buildChain(t *testing.T, dataSizes ...int) (hashes []ledger.Hash, records []*record.Record) {
	var parent ledger.Hash
	for number, dataSize := range dataSizes {
		block := testmesh.NewBlock(t, number, dataSize)
		header, _ := ledger.DecodeHeader(block.Header)
		header.ParentHash = parent
		block.Header, _ = rlp.EncodeToBytes(header)
		parent = ledger.HashHeader(block.Header)
		hashes, records = append(hashes, parent), append(records, record.FromBlock(uint64(number), block, nil))
	}
	return hashes, records
}

func TestUnconfirmedBlocksThroughReorganization(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		oldHashes, oldRecords := buildChain(t, 100, 100, 100)
		newHashes, newRecords := buildChain(t, 100, 100, 101, 100)
		nodes := mesh.StartNodes(10, nil)
		state := mesh.Signers.BuildState(t, oldHashes[:1], nil, oldHashes[1:]...)
		storeRecords := func(records []*record.Record) {
			for _, node := range nodes {
				node.StoreRecords(state, records...)
			}
		}
		storeRecords(oldRecords)
		reader := newClient(t, mesh, client.Options{})
		piece, err := reader.Fetch(t.Context(), content.KindBlock, content.ByHash(oldHashes[1]))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "labels", []any{piece.Finalized, piece.Unconfirmed, piece.Confirmations}, []any{false, true, uint64(1)})
		testmesh.RequireError(t, fetchHeader(t, reader, 1), client.ErrNotYetAvailable)
		shallowReader := newClient(t, mesh, client.Options{Confirmations: new(uint64(1))})
		testmesh.RequireNoError(t, fetchHeader(t, shallowReader, 1))
		testmesh.RequireError(t, fetchHeader(t, shallowReader, 2), client.ErrNotYetAvailable)

		readHead, stop := iter.Pull2(newClient(t, mesh, client.Options{Confirmations: new(uint64(0))}).SubscribeHeads(t.Context()))
		defer stop()
		requireHeads := func(hashes []ledger.Hash) {
			for _, expected := range hashes {
				head, err, _ := readHead()
				testmesh.RequireNoError(t, err)
				testmesh.RequireEqual(t, "head", head.Hash, expected)
			}
		}
		requireHeads(oldHashes[2:])
		state = mesh.Signers.BuildState(t, newHashes[:1], nil, newHashes[1:]...)
		storeRecords(newRecords)
		requireHeads(newHashes[2:])
		_, err = reader.Fetch(t.Context(), content.KindHeader, content.ByHash(oldHashes[2]))
		testmesh.RequireError(t, err, client.ErrNotFound)
		testmesh.RequireEqual(t, "rejected replies", reader.GetStats().RejectedCount, 0)

		state = mesh.Signers.BuildState(t, newHashes, nil)
		storeRecords(newRecords)
		testmesh.WaitUntil(t, time.Minute, "the orphan is deleted", func() bool { return testmesh.CountCopies(nodes, oldRecords[2])[0] == 0 })
	})
}

// A bridge may omit the unconfirmed hashes from a checkpoint, which is no reorganization.
func TestSubscriptionIgnoresAnAncestorOfItsFirstHead(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(3, nil), testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		state := mesh.Signers.BuildState(t, history.Hashes[:1], nil, history.Hashes[1:]...)
		for _, node := range nodes {
			node.StoreRecords(state, history.Records...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var numbers []uint64
		for head, err := range newClient(t, mesh, client.Options{Confirmations: new(uint64(0))}).SubscribeHeads(ctx) {
			testmesh.RequireNoError(t, err)
			numbers = append(numbers, head.Number)
			nodes[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:1], nil))
		}
		testmesh.RequireEqual(t, "head numbers", numbers, []uint64{2})
	})
}

func TestSubscriptionSkipsAncestorThatReorganizationLeftUnconfirmed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		hashes, records := buildChain(t, slices.Repeat([]int{100}, 9)...)
		publishHead := func(number int) {
			state := mesh.Signers.BuildState(t, hashes[:1], hashes[1:number+1], hashes[number+1:][:5]...)
			for _, holder := range mesh.Nodes {
				holder.StoreRecords(state, records[:number+6]...)
			}
		}
		// The request for the parent of head 3 is answered only after the ledger has lost two blocks.
		var wasRequested, isReorganized atomic.Bool
		mesh.StartNodes(3, func(config *node.Config) {
			config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return filteringHandler{handler, func(request wire.Request) bool {
					if get, isGet := request.(*wire.Get); !isGet || get.Key().Reference != content.ByHash(hashes[2]) {
						return false
					}
					if !wasRequested.Swap(true) {
						go func() {
							publishHead(1)
							isReorganized.Store(true)
							time.Sleep(5 * time.Second)
							publishHead(3)
						}()
					}
					return !isReorganized.Load()
				}}
			}
		})
		publishHead(1)
		readHead, stop := iter.Pull2(newClient(t, mesh, client.Options{}).SubscribeHeads(t.Context()))
		defer stop()
		for number := 1; number <= 3; number++ {
			head, err, _ := readHead()
			if err != nil || head.Hash != hashes[number] || head.Unconfirmed || head.Confirmations < 5 {
				t.Errorf("head %d is not the block with at least 5 confirmations, error %v", number, err)
			}
			if number == 1 {
				publishHead(3)
			}
		}
		testmesh.RequireEqual(t, "request for the parent of head 3", wasRequested.Load(), true)
		time.Sleep(time.Second) // The last offers complete.
	})
}
