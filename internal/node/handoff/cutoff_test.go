package handoff_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestCutOffNodesRepairToSavedCopies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(40, nil), testmesh.NewLedger(t, mesh.Signers, 40, 40, 100)
		nodes[0].StoreRecords(history.State, history.Records...)
		time.Sleep(3 * time.Minute)
		survivors := nodes[:12]
		for _, lost := range nodes[12:] {
			lost.Stop()
		}
		testmesh.RequireEqual(t, "presence of missing copies", countMissingCopies(countDiskCopies(t, survivors)) > 0, true)
		testmesh.WaitUntil(t, 90*time.Second, "every record has 8 copies", func() bool {
			return slices.Min(testmesh.CountCopies(survivors, history.Records...)) >= network.SavedCopies
		})
		testmesh.RequireEqual(t, "FlagCutOff", isCutOff(nodes[0]), true)
	})
}

func TestOnlyLastCopiesFillCutOffNodesBeyond80Percent(t *testing.T) {
	for name, holderCount := range map[string]int{"last copies": 1, "two copies": 2} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			mesh.Config.TargetCopies = network.SavedCopies
			// The holders have room for all records, and each receiver for a third of them.
			receivers := mesh.StartNodes(2, func(config *node.Config) {
				config.Cap, config.ExpectedNodeCount = node.MinCap, meshSize
			})
			holders := mesh.StartNodes(holderCount, func(config *node.Config) { config.ExpectedNodeCount = meshSize })
			history := testmesh.NewLedger(t, mesh.Signers, 150, 150, 20_000)
			for _, holder := range holders {
				for batch := range slices.Chunk(history.Records, 50) {
					holder.StoreRecords(history.State, batch...)
				}
			}
			if holderCount == 1 {
				holders[0].Stop() // After a restart, it takes its records for once saved.
				holders[0].Start()
			}
			time.Sleep(5 * time.Minute)
			for _, receiver := range receivers {
				opened := receiver.OpenStore()
				percent := 100 * opened.GetUsage().RecordBytes / opened.GetUsage().RecordCapacity
				testmesh.RequireNoError(t, opened.Close())
				if percent < 75 || (percent > 80) != (holderCount == 1) {
					t.Errorf("a receiver is %d%% full", percent)
				}
			}
		})
	}
}

func TestCutOffRepairIsPacedAndPausesOnLateNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		var processors []*testmesh.Processor
		nodes := mesh.StartNodes(minoritySize, func(config *node.Config) {
			config.ExpectedNodeCount = meshSize
			processors = append(processors, new(testmesh.Processor))
			processors[len(processors)-1].AttachNode(config)
		})
		setRequestTime := func(requestTime time.Duration) {
			for _, processor := range processors {
				processor.SetRequestTime(requestTime)
			}
		}
		history := testmesh.NewLedger(t, mesh.Signers, 21, 21, 50_000)
		nodes[0].StoreRecords(history.State, history.Records...)

		setRequestTime(30 * time.Millisecond)
		for range 60 {
			for _, pinged := range slices.Repeat(nodes, 8) { // The last of each burst waits over 100 ms.
				go func() {
					_ = mesh.Requester.Endpoint.Exchange(t.Context(), pinged.Contact, new(wire.Ping), new(wire.Pong))
				}()
			}
			time.Sleep(time.Second)
		}
		// A node that has not yet heard from the other holder takes its copy for the last.
		counts := testmesh.CountCopies(nodes, history.Records...)
		if slices.Min(counts) < 2 || slices.Max(counts) > 4 {
			t.Fatalf("late nodes made %v copies, expected only last copies to be doubled", counts)
		}

		setRequestTime(0)
		isRepaired := func() bool { return slices.Min(testmesh.CountCopies(nodes, history.Records...)) >= network.SavedCopies }
		time.Sleep(8 * time.Second)
		testmesh.RequireEqual(t, "completion within 8 s", isRepaired(), false)
		testmesh.WaitUntil(t, time.Minute, "every record has 8 copies", isRepaired)
	})
}
