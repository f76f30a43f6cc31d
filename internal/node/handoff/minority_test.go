package handoff_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// requireSavedCopies fails the test unless the disks of side have network.SavedCopies of each record.
func requireSavedCopies(t *testing.T, side []*testmesh.Node, history *testmesh.Ledger) {
	t.Helper()
	counts := countDiskCopies(t, side)
	for _, saved := range history.Records {
		if count := counts[saved.ID()]; count < network.SavedCopies {
			t.Fatalf("block %d has %d copies on a side of %d nodes", saved.Number, count, len(side))
		}
	}
}

// drainSide drains one node of a side of a partition, which must succeed. It then drains so many
// at once that 7 remain, which must not. Each record must keep network.SavedCopies on that side.
func drainSide(t *testing.T, side []*testmesh.Node, history *testmesh.Ledger) {
	t.Helper()
	testmesh.RequireNoError(t, drainNodes(t, side[:1], 0))
	requireSavedCopies(t, side, history)
	if drainNodes(t, side[1:len(side)-network.SavedCopies+1], 0) == nil {
		t.Error("all drains succeeded, although only 7 nodes remain on their side")
	}
	requireSavedCopies(t, side, history)
}

// restartWithOldMeshSize restarts a node with the mesh size that earlier releases stored, in the format of 9774ee6.
func restartWithOldMeshSize(t *testing.T, upgraded *testmesh.Node, nodeCount uint32) {
	opened := upgraded.OpenStore()
	testmesh.RequireNoError(t, opened.WriteMetadata("mesh-size", wire.Encode(&struct{ NodeCount uint32 }{nodeCount})))
	testmesh.RequireNoError(t, opened.Close())
	upgraded.Start()
}

func TestUpgradeBesideLargeSubnetKeepsQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.SubnetLimits.IncludePrivate = true
		nodes, _ := mesh.StartHolders(8, 5, 100)
		mesh.StartNodesInSubnet(16)
		time.Sleep(time.Minute)
		restartWithOldMeshSize(t, nodes[0], 24)
		for _, delay := range []time.Duration{time.Minute, placement.PartitionWindow + 4*time.Minute} {
			time.Sleep(delay)
			testmesh.RequireEqual(t, "flags", getQuorumFlags(nodes[0]), 0)
		}
	})
}

// What a node has stored about the mesh, if anything, does not change its drain.
func TestDrainInPartitionIgnoresStoredState(t *testing.T) {
	writeFile := func(t *testing.T, restarted *testmesh.Node, name, text string) {
		restarted.Stop()
		testmesh.RequireNoError(t, os.WriteFile(filepath.Join(restarted.Config.DataDirectory, name), []byte(text), 0o600))
		restarted.Start()
	}
	for name, test := range map[string]struct {
		restartDelay, drainDelay time.Duration
		restartNode              func(*testing.T, *testmesh.Node)
	}{
		"size of the mesh": {0, placement.PartitionWindow + 5*time.Minute, func(t *testing.T, n *testmesh.Node) {
			restartWithOldMeshSize(t, n, meshSize)
		}},
		"size before its growth": {0, 3 * time.Minute, func(t *testing.T, n *testmesh.Node) {
			restartWithOldMeshSize(t, n, minoritySize)
		}},
		// The stored peers are then those of one side.
		"corrupt size": {2 * placement.PartitionWindow, time.Minute, func(t *testing.T, n *testmesh.Node) {
			writeFile(t, n, "mesh-size.metadata", "corrupt")
		}},
		"no peers": {3 * time.Minute, time.Minute, func(t *testing.T, n *testmesh.Node) {
			n.Stop()
			testmesh.RequireNoError(t, os.Remove(filepath.Join(n.Config.DataDirectory, "peers.metadata")))
			n.Start()
		}},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, history := mesh.StartHolders(meshSize, 5, 100)
			time.Sleep(30 * time.Second)
			mesh.PartitionNodes(nodes[:minoritySize])
			time.Sleep(test.restartDelay)
			test.restartNode(t, nodes[0])
			time.Sleep(test.drainDelay)
			drainSide(t, nodes[:minoritySize], history)
		})
	}
}

func TestPartitionThroughSubnetsCutsBothSidesOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.SubnetLimits = network.SubnetLimits{PerAddress: 1, PerSubnet: 1, IncludePrivate: true}
		nodes, history := mesh.StartHolders(8, 5, 100)
		first, second := mesh.StartNodesInSubnet(12), mesh.StartNodesInSubnet(12)
		time.Sleep(time.Minute)
		size := pollNodes(t, mesh, mesh.Nodes).GetSize()
		side := slices.Concat(nodes[:4], first[:6], second[:6])
		mesh.PartitionNodes(side)
		time.Sleep(6 * time.Minute)
		for _, asked := range nodes {
			testmesh.RequireEqual(t, "FlagCutOff", isCutOff(asked), true)
		}
		time.Sleep(placement.PartitionWindow) // A node that owns no record probes its peers that rarely.
		testmesh.RequireEqual(t, "ReachesSize", pollNodes(t, mesh, side).ReachesSize(size), false)
		crashNode(t, nodes[0])
		// The side has 16 nodes, but only 6 within the subnet limits.
		if err := drainNodes(t, nodes[:1], 0); err == nil || len(nodes[0].ReadStoredRecords()) < len(history.Records) {
			t.Errorf("the drain deleted records, with error %v", err)
		}
		nodes[0].Start()
		mesh.PartitionNodes(nil)
		time.Sleep(5 * time.Minute)
		requireQuorum(t, mesh, mesh.Nodes)
	})
}

func TestPartitionThroughGrownSubnetsLeavesSavedCopies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.SubnetLimits.IncludePrivate, mesh.Config.TargetCopies = true, meshSize
		nodes, history := mesh.StartHolders(18, 5, 100)
		departed := mesh.StartNodesInSubnet(16)
		time.Sleep(time.Minute)
		for _, stopped := range departed {
			stopped.Stop()
		}
		grown := mesh.StartNodesInSubnet(4)
		time.Sleep(7 * time.Minute)
		sides := [][]*testmesh.Node{slices.Concat(nodes[:9], grown[:2]), slices.Concat(nodes[9:], grown[2:])}
		mesh.PartitionNodes(sides[0])
		for _, side := range sides {
			drainSide(t, side, history)
		}
	})
}

// restartWithEmptyDisks gives nodes new keys too.
func restartWithEmptyDisks(t *testing.T, nodes []*testmesh.Node) {
	for _, emptied := range nodes {
		emptied.Stop()
		emptied.Config.DataDirectory = filepath.Join(t.TempDir(), "empty")
		key := ed25519.NewKeyFromSeed(emptied.PublicKey[:])
		testmesh.RequireNoError(t, store.CreateWithKey(store.Options{Directory: emptied.Config.DataDirectory, NetworkID: emptied.Config.Network.ID, Cap: emptied.Config.Cap}, key))
		emptied.Contact = wire.NewContact([32]byte(key.Public().(ed25519.PublicKey)), emptied.Address)
		emptied.Start()
	}
}

func TestEmptyNodesOnSmallerSideLeaveSavedCopies(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before it is noticed": 0, "after the partition window": placement.PartitionWindow + 5*time.Minute} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, history := mesh.StartHolders(meshSize, 5, 100)
			time.Sleep(30 * time.Second)
			mesh.PartitionNodes(nodes[:minoritySize])
			time.Sleep(delay)
			emptied := nodes[3:minoritySize]
			restartWithEmptyDisks(t, emptied)
			time.Sleep(3 * time.Minute)
			isReached := pollNodes(t, mesh, nodes[:minoritySize]).ReachesSize(network.MeshSize{NodeCount: meshSize})
			testmesh.RequireEqual(t, "ReachesSize", isReached, false)
			requireSavedCopies(t, nodes[:minoritySize], history)

			mesh.PartitionNodes(emptied) // They now meet only each other.
			crashNode(t, emptied[0])
			before := countDiskCopies(t, emptied)
			_ = drainNodes(t, emptied[:1], 0)
			after := countDiskCopies(t, emptied)
			for id, count := range before {
				testmesh.RequireEqual(t, "absence of a deletion beside only 6 nodes", after[id] >= count, true)
			}
			emptied[0].Start()
			mesh.PartitionNodes(nodes[:minoritySize])
			time.Sleep(time.Minute)
			drainSide(t, nodes[:minoritySize], history)

			for _, drained := range nodes[:3] {
				drained.Start()
			}
			mesh.PartitionNodes(nil)
			time.Sleep(5 * time.Minute)
			requireQuorum(t, mesh, nodes)
			// The larger side knows only the old keys, so the new ones find it in their next discovery.
			testmesh.WaitUntil(t, routing.MaxDiscoveryInterval, "an emptied node counts the whole mesh", func() bool {
				return emptied[0].FetchStatus().KnownNodeCount == meshSize
			})
		})
	}
}

func TestJoiningNodesOnSmallerSideLeaveSavedCopies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(meshSize, 5, 100)
		nodes[0].Stop()
		nodes[0].Config.ExpectedNodeCount = meshSize
		nodes[0].Start()
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[minoritySize:])
		time.Sleep(3 * time.Minute)
		side := slices.Concat(nodes[:minoritySize], mesh.StartNodes(8, nil))
		time.Sleep(2 * placement.PartitionWindow)
		testmesh.RequireEqual(t, "IsLossReported", pollNodes(t, mesh, side).IsLossReported(), true)
		requireQuorum(t, mesh, side)
		drainSide(t, side, history)
	})
}

func TestPartitionOfAWeekLeavesSavedCopiesOnBothSides(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		time.Sleep(placement.PartitionWindow + 5*time.Minute)
		for _, stopped := range nodes { // A week of probes would take minutes to simulate.
			stopped.Stop()
		}
		time.Sleep(7 * 24 * time.Hour)
		for _, started := range nodes {
			started.Start()
		}
		time.Sleep(3 * time.Minute)
		drainSide(t, nodes[:minoritySize], history)
		drainSide(t, nodes[minoritySize:], history)
	})
}
