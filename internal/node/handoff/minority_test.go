package handoff_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/wire"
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
		for _, asked := range []*testmesh.Node{nodes[0], nodes[4], first[0], first[6]} {
			testmesh.RequireEqual(t, "FlagCutOff", isCutOff(asked), true)
		}
		time.Sleep(placement.PartitionWindow)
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
		hasQuorum := getQuorumFlags(emptied) == 0
		knownissue.ExpectFailure(t, "F197", func(t testing.TB) { testmesh.RequireEqual(t, "quorum of the empty node", hasQuorum, false) })
	})
}
