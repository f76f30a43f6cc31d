package client_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestIdleClientRetainsNoPiece(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		reader := newClient(t, mesh, client.Options{})
		for number := range uint64(blockCount) {
			piece, err := reader.Fetch(t.Context(), content.KindBlock, content.ByNumber(number))
			if err != nil {
				t.Fatal(err)
			}
			pointer := weak.Make(piece)
			time.Sleep(time.Second)
			if runtime.GC(); pointer.Value() != nil {
				t.Errorf("block %d is still reachable 1 s after its fetch", number)
			}
		}
	})
}

func TestRangeBuffersAtMost64MiBAfterSmallBlocks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const smallCount, largeCount, largeSize = 40, 50, 2 << 20
		history := testmesh.BuildLedger(t, mesh.Signers, smallCount+largeCount, smallCount+largeCount, func(number int) ledger.Block {
			return testmesh.NewBlock(t, number, 100+min(number/smallCount, 1)*largeSize)
		})
		holder := mesh.StartNodes(3, func(config *node.Config) { config.Cap = 1 << 30 })[0]
		for _, stored := range history.Records {
			holder.StoreRecords(history.State, stored)
		}
		reader, nextNumber := newClient(t, mesh, client.Options{}), uint64(0)
		for piece, err := range reader.FetchRange(t.Context(), content.KindBody, 0, smallCount+largeCount-1) {
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "number", piece.Number, nextNumber)
			if nextNumber++; nextNumber == smallCount {
				time.Sleep(2 * time.Minute)
				if size := reader.GetStats().ReceivedBytes; size > 72<<20 {
					t.Errorf("%d MiB arrived while the caller waited, expected 64 and the overhead of datagrams", size>>20)
				}
			}
		}
		testmesh.RequireEqual(t, "block count", nextNumber, smallCount+largeCount)
	})
}
