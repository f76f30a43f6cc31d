package repair_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// countCopiesOfDelayedHolders returns the records that a new node gets within 30 s from holders whose requests wait.
func countCopiesOfDelayedHolders(t *testing.T, mesh *testmesh.Mesh, holderCount int) (copyCount int) {
	const blockCount, dataSize, requestTime = 12, 1_100_000, 40 * time.Millisecond
	processors := make([]testmesh.Processor, holderCount)
	startedCount := 0
	holders := mesh.StartNodes(holderCount, func(config *node.Config) {
		processors[startedCount].AttachNode(config)
		startedCount++
	})
	history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, dataSize)
	for _, holder := range holders {
		holder.StoreRecords(history.State, history.Records...)
	}
	time.Sleep(time.Minute)
	for index := range processors {
		processors[index].SetRequestTime(requestTime)
	}
	added := mesh.StartNodes(1, nil)
	for range 120 {
		for _, holder := range holders {
			_, err := mesh.Requester.Endpoint.Start(holder.Contact, new(wire.GetState), 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	for _, count := range testmesh.CountCopies(added, history.Records...) {
		copyCount += count
	}
	return copyCount
}

func TestOnlyRepairOfSavedRecordsYieldsToWaitingRequests(t *testing.T) {
	// Each holder of a saved record sends one batch, and without the delay two.
	for holderCount, expectedCount := range map[int]int{network.SavedCopies: 8, network.SavedCopies - 1: 12} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			testmesh.RequireEqual(t, "copies", countCopiesOfDelayedHolders(t, mesh, holderCount), expectedCount)
		})
	}
}
