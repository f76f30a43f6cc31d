package repair_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestRestartedNodesPaceTheirInquiries(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var inventoryCount atomic.Int64
		nodes := mesh.StartNodes(30, func(config *node.Config) {
			config.WrapHandler = interceptRequests(func(request *transport.Request, next transport.Handler) {
				if _, isInventory := request.Message.(*wire.Inventory); isInventory {
					inventoryCount.Add(1)
				}
				next.HandleRequest(request)
			})
		})
		history := testmesh.NewLedger(t, mesh.Signers, 10, 10, 100)
		for _, holder := range nodes {
			holder.StoreRecords(history.State, history.Records...)
		}
		for _, holder := range nodes {
			holder.Stop()
		}
		for _, holder := range nodes {
			holder.Start()
		}
		var peakCount int64
		for range 20 {
			inventoryCount.Store(0)
			time.Sleep(3 * time.Second)
			peakCount = max(peakCount, inventoryCount.Load()/int64(len(nodes)))
		}
		if peakCount == 0 || peakCount > 14 {
			t.Errorf("each node sent up to %d inventories in 3 s, expected 1 to 14", peakCount)
		}
	})
}
