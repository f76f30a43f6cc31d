package bridge

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestSmallDeliveriesDoNotReopenCongestionWindow(t *testing.T) {
	const smallSize, largeSize = 2000, 1_000_000
	var window congestionWindow
	now := time.Now()
	observeTransfers := func(count, byteCount int, err error) {
		for range count {
			window.observeResult(transferResult{&transfer{priority: priorityLive, startTime: now}, replication.Result{RequestedBytes: byteCount}, err}, now)
		}
	}
	for range congestionFailureCount {
		observeTransfers(1, smallSize, nil)
		observeTransfers(1, largeSize, transport.ErrTimeout)
	}
	testmesh.RequireEqual(t, "size after large failures between small deliveries", window.size, minTransferCount/2)
	observeTransfers(16, smallSize, nil)
	testmesh.RequireEqual(t, "size after the copies of a small block", window.size, minTransferCount/2)
	observeTransfers(1, largeSize, nil)
	testmesh.RequireEqual(t, "size after a large delivery", window.size, minTransferCount/2+1)
	observeTransfers(minTransferCount*largeSize/smallSize, smallSize, nil)
	testmesh.RequireEqual(t, "size after sustained small deliveries", window.size, 0)
}
