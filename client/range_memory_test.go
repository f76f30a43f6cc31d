package client_test

import (
	"math/big"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// newCompressibleBlock returns a block whose body has size bytes of data, of which only randomSize are not zero.
func newCompressibleBlock(t *testing.T, number, size, randomSize int) ledger.Block {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(data[:randomSize])
	receipts := types.Receipts{{}}
	body := &types.Body{Transactions: types.Transactions{types.NewTx(&types.LegacyTx{Data: data})}}
	block, err := ledger.EncodeBlock(types.NewBlock(&types.Header{Number: big.NewInt(int64(number))}, body, receipts, trie.NewStackTrie(nil)), receipts)
	testmesh.RequireNoError(t, err)
	return block
}

func TestRangeDecodesAtMost64MiBOfCompressibleBlocks(t *testing.T) {
	const smallCount, largeCount, largeSize = 40, 45, 2 << 20
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = smallCount + largeCount
		history := testmesh.BuildLedger(t, mesh.Signers, blockCount, blockCount, func(number int) ledger.Block {
			if number < smallCount {
				return testmesh.NewBlock(t, number, 100)
			}
			return newCompressibleBlock(t, number, largeSize, largeSize/20)
		})
		holder := mesh.StartNodes(3, func(config *node.Config) { config.Cap = 1 << 30 })[0]
		holder.StoreRecords(history.State, history.Records...)
		var decodedCount atomic.Int64
		ctx := client.WithTrace(t.Context(), func(event client.TraceEvent) {
			if event.Step == fetch.StepVerified {
				decodedCount.Add(1)
			}
		})
		count := 0
		for piece, err := range newClient(t, mesh, client.Options{}).FetchRange(ctx, content.KindBody, 0, blockCount-1) {
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "number", piece.Number, uint64(count))
			if count++; count == smallCount {
				time.Sleep(2 * time.Minute)
				if size := (decodedCount.Load() - smallCount) * largeSize; size > 64<<20+largeSize {
					t.Errorf("%d MiB were decoded while the caller waited, expected at most 64 and the next block", size>>20)
				}
			}
		}
		testmesh.RequireEqual(t, "block count", count, blockCount)
	})
}
