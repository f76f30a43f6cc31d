package handoff_test

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// A side of minoritySize nodes can confirm a deletion by itself.
const meshSize, minoritySize = 22, 10

func isCutOff(asked *testmesh.Node) bool {
	return asked.FetchStatus().Flags.Has(wire.FlagCutOff)
}

func getQuorumFlags(asked *testmesh.Node) wire.Flags {
	return asked.FetchStatus().Flags & wire.QuorumFlags
}

// pollNodes returns the poll of an observer whose crawl lists nodes.
func pollNodes(t *testing.T, mesh *testmesh.Mesh, nodes []*testmesh.Node) population.Poll {
	var listed []crawl.Node
	for _, reached := range nodes {
		listed = append(listed, crawl.Node{Contact: reached.Contact})
	}
	slices.SortFunc(listed, func(a, b crawl.Node) int { return cmp.Compare(a.Position, b.Position) })
	return population.SelectPanel(listed, mesh.Config.SubnetLimits).PollAll(t.Context(), population.EndpointPinger{Endpoint: mesh.Requester.Endpoint})
}

func TestCrashedNodeKeepsCopiesOfItsSide(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		for range 2 {
			crashNode(t, nodes[0])
			nodes[0].Start()
			time.Sleep(6 * time.Minute) // The stored peers are then no longer suspected, but dead.
			testmesh.RequireEqual(t, "FlagCutOff of a running node", isCutOff(nodes[1]), true)
			requireSavedCopies(t, nodes[:minoritySize], history)
		}
		testmesh.WaitUntil(t, placement.PartitionWindow, "a lasting loss is the new size", func() bool {
			return !slices.ContainsFunc(nodes, isCutOff)
		})
		drainSide(t, nodes[:minoritySize], history)
	})
}

func TestExpectedNodeCountCutsStartingNodeOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(minoritySize, 5, 100)
		nodes[0].Config.ExpectedNodeCount = meshSize
		if err := drainNodes(t, nodes[:1], 0); err == nil || !strings.Contains(err.Error(), "22 known nodes") {
			t.Errorf("the drain's error is %v, expected it to name the known nodes", err)
		}
		testmesh.RequireEqual(t, "record count", len(nodes[0].ReadStoredRecords()), len(history.Records))
		nodes[0].Config.ExpectedNodeCount = minoritySize
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
	})
}

func TestFailedSubnetWithManyNodesCutsNoNodeOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.SubnetLimits.IncludePrivate = true
		nodes, _ := mesh.StartHolders(12, 40, 100)
		crowded := mesh.StartNodesInSubnet(20)
		time.Sleep(2 * time.Minute)
		for _, stopped := range crowded {
			stopped.Stop()
		}
		for range 12 {
			time.Sleep(10 * time.Second)
			testmesh.RequireEqual(t, "FlagCutOff on any node", slices.ContainsFunc(nodes, isCutOff), false)
		}
	})
}

func TestDrainsInPartitionLeaveSavedCopies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		nodes[0].Stop()
		mesh.PartitionNodes(nodes[:meshSize/2+1])
		drainSide(t, nodes[:meshSize/2+1], history)
		drainSide(t, nodes[meshSize/2+1:], history)
	})
}

func TestPartitionDuringConfirmationsLeavesSavedCopies(t *testing.T) {
	for _, sideSize := range []int{network.SavedCopies, minoritySize} {
		testmesh.RunSubtest(t, fmt.Sprint(sideSize, " nodes"), func(t *testing.T, mesh *testmesh.Mesh) {
			var isPartitioned atomic.Bool
			partitionOnce := sync.OnceFunc(func() {
				mesh.PartitionNodes(mesh.Nodes[:sideSize])
				isPartitioned.Store(true)
			})
			mesh.Config.TargetCopies = meshSize
			nodes := mesh.StartNodes(meshSize, observeRequests(func(request wire.Request) {
				if challenge, isChallenge := request.(*wire.Challenge); isChallenge && len(challenge.IDs) > 2 { // A spot check has 2.
					partitionOnce()
				}
			}))
			history := testmesh.NewLedger(t, mesh.Signers, 8, 8, 100)
			for _, holder := range nodes {
				holder.StoreRecords(history.State, history.Records...)
			}
			time.Sleep(30 * time.Second)
			if err := drainNodes(t, nodes[:1], 0); err == nil && sideSize == network.SavedCopies {
				t.Error("the drain succeeded with 7 other holders on its side")
			}
			testmesh.RequireEqual(t, "occurrence of the partition", isPartitioned.Load(), true)
			requireSavedCopies(t, nodes[:sideSize], history)
		})
	}
}

func TestLongPartitionEndsCutOffAndLeavesSavedCopies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		time.Sleep(placement.PartitionWindow + 5*time.Minute)
		// A starting bridge waits for the reported count, so that must follow a mesh that has shrunk.
		testmesh.RequireEqual(t, "KnownNodeCount", nodes[0].FetchStatus().KnownNodeCount, minoritySize)
		poll := pollNodes(t, mesh, nodes[:minoritySize])
		testmesh.RequireEqual(t, "IsLossReported", poll.IsLossReported(), true)
		testmesh.RequireEqual(t, "ReachesSize", poll.ReachesSize(network.MeshSize{NodeCount: meshSize}), false)
		crashNode(t, nodes[1])
		nodes[1].Start()
		time.Sleep(time.Minute)
		requireQuorum(t, mesh, nodes[:minoritySize])
		drainSide(t, nodes[:minoritySize], history)
	})
}

func TestGradualShrinkIsNoLoss(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		for _, remainingCount := range []int{15, minoritySize} {
			for _, lost := range nodes[remainingCount:] {
				lost.Stop()
			}
			nodes = nodes[:remainingCount]
			time.Sleep(placement.PartitionWindow + 5*time.Minute)
		}
		mesh.PartitionNodes(nodes[:1])
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "flags of an isolated node", getQuorumFlags(nodes[0]), wire.FlagCutOff)
		mesh.PartitionNodes(nil)
		time.Sleep(3 * time.Minute)
		requireQuorum(t, mesh, nodes)
		poll := pollNodes(t, mesh, nodes)
		testmesh.RequireEqual(t, "IsLossReported", poll.IsLossReported(), false)
	})
}

func TestQuorumHasHysteresis(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = 20
		nodes, _ := mesh.StartHolders(20, 5, 100)
		time.Sleep(30 * time.Second)
		for _, phase := range []struct {
			reachedCount int
			isCutOff     bool
		}{{12, false}, {11, true}, {12, true}, {13, false}, {12, false}} {
			mesh.PartitionNodes(nodes[:phase.reachedCount])
			time.Sleep(150 * time.Second)
			for range 10 {
				if time.Sleep(time.Second); isCutOff(nodes[0]) != phase.isCutOff {
					t.Fatalf("FlagCutOff is %t with %d of 20 nodes", !phase.isCutOff, phase.reachedCount)
				}
			}
		}
	})
}

func TestRestartsWithNewKeysDoNotInflateMeshSize(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const nodeCount = 12
		nodes := mesh.StartNodes(nodeCount, nil)
		time.Sleep(30 * time.Second)
		for _, replaced := range nodes[2:] {
			replaced.Stop()
			replaced.Config.DataDirectory = filepath.Join(t.TempDir(), "empty")
			replaced.Start()
		}
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "KnownNodeCount", nodes[0].FetchStatus().KnownNodeCount, nodeCount)
	})
}

// requireQuorum checks the quorum of each of nodes, and that of an observer without a history.
func requireQuorum(t *testing.T, mesh *testmesh.Mesh, nodes []*testmesh.Node) {
	t.Helper()
	for _, asked := range nodes {
		testmesh.RequireEqual(t, "flags", getQuorumFlags(asked), 0)
	}
	if poll := pollNodes(t, mesh, nodes); !poll.HasQuorum(poll.EstimateMeshSize()) {
		t.Fatalf("an observer reaches %d of an estimated %d nodes", poll.CountReached(), poll.EstimateMeshSize())
	}
}

func TestFailureOfOneOfTwoLargeHostsEndsNoQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.SubnetLimits = network.SubnetLimits{PerAddress: 4, PerSubnet: 4, IncludePrivate: true}
		nodes, _ := mesh.StartHolders(15, 20, 100)
		nodes = append(nodes, mesh.StartNodesInSubnet(10)...)
		failed := mesh.StartNodesInSubnet(10)
		time.Sleep(time.Minute)
		for _, stopped := range failed {
			stopped.Stop()
		}
		time.Sleep(2 * time.Minute)
		requireQuorum(t, mesh, nodes)
		nodes[0].Stop()
		time.Sleep(placement.PartitionWindow + 5*time.Minute) // The tables drop the failed peers.
		nodes[0].Start()
		time.Sleep(time.Minute)
		requireQuorum(t, mesh, nodes)
	})
}

func TestDrainedNodesLeaveMeshSize(t *testing.T) {
	const oldCount = 12
	for name, batchSize := range map[string]int{"in turn": 1, "at once": oldCount} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, _ := mesh.StartHolders(oldCount+minoritySize, 5, 100)
			time.Sleep(30 * time.Second)
			for batch := range slices.Chunk(nodes[:oldCount], batchSize) {
				testmesh.RequireNoError(t, drainNodes(t, batch, 0))
			}
			time.Sleep(placement.PartitionWindow + 5*time.Minute)
			testmesh.RequireEqual(t, "IsLossReported", pollNodes(t, mesh, nodes[oldCount:]).IsLossReported(), false)
			requireQuorum(t, mesh, nodes[oldCount:])
			testmesh.RequireNoError(t, drainNodes(t, nodes[oldCount:][:1], 0))
		})
	}
}

func TestSidesMergeAfterLongPartition(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		time.Sleep(2 * placement.PartitionWindow)
		mesh.PartitionNodes(nil)
		testmesh.WaitUntil(t, time.Minute, "every node counts the whole mesh", func() bool {
			return !slices.ContainsFunc(nodes, func(asked *testmesh.Node) bool { return asked.FetchStatus().KnownNodeCount < meshSize })
		})
	})
}

func TestDrainedEmptyNodesLeaveMeshSize(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(meshSize, nil)
		time.Sleep(30 * time.Second)
		testmesh.RequireNoError(t, drainNodes(t, nodes[minoritySize:], 0))
		time.Sleep(2 * placement.PartitionWindow)
		requireQuorum(t, mesh, nodes[:minoritySize])
		mesh.PartitionNodes(nodes[:1])
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
	})
}
