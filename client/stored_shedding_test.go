package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestOnlyTheFirstIndexRequestsOfAQueryCanBeShed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.storeRuns(largeRun, smallRun)
		var initialCount, admittedCount atomic.Int64
		m.setHandler(func(_ int, request *transport.Request, _ transport.Handler) bool {
			if request.IsInitial {
				initialCount.Add(1)
			} else {
				admittedCount.Add(1)
			}
			return false
		})
		reader := m.newReader()
		for _, address := range []common.Address{frequentAddress, rareAddress} {
			testmesh.RequireNoError(t, m.checkHistory(reader, address, 0, 2*sparsePeriod))
			time.Sleep(2 * time.Second)
			if initialCount.Swap(0) == 0 {
				t.Errorf("the query for %v sent no initial request", address)
			}
		}
		if admittedCount.Load() == 0 {
			t.Error("all requests were initial, expected none after an answer")
		}
	})
}
