package handoff_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// restartWithOldMeshSize restarts a node with the mesh size in the format of 9774ee6.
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

func TestUpgradeInsidePartitionKeepsPeakCount(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		restartWithOldMeshSize(t, nodes[0], meshSize)
		time.Sleep(placement.PartitionWindow + 5*time.Minute)
		testmesh.RequireEqual(t, "flags", getQuorumFlags(nodes[0]), wire.FlagMinority|wire.FlagQuorumLost)
	})
}

func TestPartitionThroughSubnetsLeavesAtMostOneQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.SubnetLimits = network.SubnetLimits{PerAddress: 1, PerSubnet: 1, IncludePrivate: true}
		nodes, _ := mesh.StartHolders(8, 5, 100)
		first, second := mesh.StartNodesInSubnet(12), mesh.StartNodesInSubnet(12)
		time.Sleep(time.Minute)
		mesh.PartitionNodes(slices.Concat(nodes[:4], first[:6], second[:6]))
		time.Sleep(6 * time.Minute)
		for _, asked := range nodes {
			testmesh.RequireEqual(t, "FlagCutOff", isCutOff(asked), true)
		}
		time.Sleep(placement.PartitionWindow) // A node that owns no record probes its peers that rarely.
		for _, asked := range mesh.Nodes {
			testmesh.RequireEqual(t, "FlagMinority", getQuorumFlags(asked).Has(wire.FlagMinority), true)
		}
		crashNode(t, nodes[0])
		nodes[0].Start()
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "flags after a restart", getQuorumFlags(nodes[0]), wire.FlagMinority|wire.FlagQuorumLost)
		mesh.PartitionNodes(nil)
		time.Sleep(5 * time.Minute)
		requireQuorum(t, mesh, mesh.Nodes)
	})
}

func TestNodeWithoutStoredSizeOnSmallerSideHasNoQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		time.Sleep(3 * time.Minute)
		emptied := nodes[minoritySize-1]
		emptied.Stop()
		for _, name := range []string{"mesh-size.metadata", "peers.metadata"} {
			testmesh.RequireNoError(t, os.Remove(filepath.Join(emptied.Config.DataDirectory, name)))
		}
		emptied.Start()
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "flags without a size file", getQuorumFlags(emptied), wire.QuorumFlags)

		time.Sleep(2 * placement.PartitionWindow) // The stored peers are then those of one side.
		nodes[0].Stop()
		testmesh.RequireNoError(t, os.WriteFile(filepath.Join(nodes[0].Config.DataDirectory, "mesh-size.metadata"), []byte("corrupt"), 0o600))
		nodes[0].Start()
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "flags with a corrupt size file", getQuorumFlags(nodes[0]), wire.FlagMinority|wire.FlagQuorumLost)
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

func TestEmptyNodesDoNotOutvoteTheSmallerSide(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before it is noticed": 0, "after the partition window": placement.PartitionWindow + 5*time.Minute} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, _ := mesh.StartHolders(meshSize, 5, 100)
			time.Sleep(30 * time.Second)
			mesh.PartitionNodes(nodes[:minoritySize])
			time.Sleep(delay)
			restartWithEmptyDisks(t, nodes[3:minoritySize])
			time.Sleep(3 * time.Minute)
			poll := pollNodes(t, mesh, nodes[:minoritySize])
			testmesh.RequireEqual(t, "IsQuorumLossReported", poll.IsQuorumLossReported(), true)
			testmesh.RequireEqual(t, "AllowsDeletion", poll.AllowsDeletion(), false)

			mesh.PartitionNodes(nodes[3:minoritySize])
			crashNode(t, nodes[3])
			nodes[3].Start()
			time.Sleep(3 * time.Minute)
			testmesh.RequireEqual(t, "FlagMinority beside only empty nodes", getQuorumFlags(nodes[3]).Has(wire.FlagMinority), true)
			mesh.PartitionNodes(nil)
			time.Sleep(5 * time.Minute)
			requireQuorum(t, mesh, nodes)
		})
	}
}

func TestJoiningNodesGiveTheSmallerSideNoQuorumForDeletion(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[minoritySize:])
		time.Sleep(3 * time.Minute)
		side := slices.Concat(nodes[:minoritySize], mesh.StartNodes(8, nil))
		time.Sleep(2 * placement.PartitionWindow)
		for _, asked := range side {
			testmesh.RequireEqual(t, "flags", getQuorumFlags(asked), wire.FlagMinority)
		}
		isLossReported := pollNodes(t, mesh, side).IsQuorumLossReported()
		knownissue.ExpectFailure(t, "F236", func(t testing.TB) { testmesh.RequireEqual(t, "IsQuorumLossReported", isLossReported, true) })
		for _, confirmed := range nodes[:minoritySize] {
			confirmed.Stop()
			confirmed.Config.ExpectedNodeCount = len(side)
			confirmed.Start()
		}
		time.Sleep(time.Minute)
		requireQuorum(t, mesh, side)
	})
}

func TestPartitionBeyondDeletionWindowAllowsNoDeletion(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[:minoritySize])
		time.Sleep(placement.PartitionWindow + 5*time.Minute)
		for _, stopped := range nodes { // A week of probes would take minutes to simulate.
			stopped.Stop()
		}
		time.Sleep(placement.DeletionWindow)
		for _, started := range nodes {
			started.Start()
		}
		time.Sleep(3 * time.Minute)
		hasTwoQuorums := getQuorumFlags(nodes[0])|getQuorumFlags(nodes[minoritySize]) == 0
		knownissue.ExpectFailure(t, "F230", func(t testing.TB) { testmesh.RequireEqual(t, "a quorum on both sides", hasTwoQuorums, false) })
	})
}

func TestExpectedNodeCountDoesNotApplyToLaterPartition(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		nodes[0].Stop()
		nodes[0].Config.ExpectedNodeCount = meshSize
		nodes[0].Start()
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[minoritySize:])
		time.Sleep(3 * time.Minute)
		mesh.StartNodes(8, nil)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "FlagMinority", getQuorumFlags(nodes[0]).Has(wire.FlagMinority), true)
	})
}
