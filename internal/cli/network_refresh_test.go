package cli

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestRefreshBoundsTheBootnodesOfOneAddress(t *testing.T) {
	const hostCount = 20
	var nodes []crawl.Node
	for index := range byte(3 * hostCount) {
		host := netip.AddrFrom4([4]byte{198, 18, min(index, hostCount-1), 1})
		nodes = append(nodes, crawl.Node{Contact: wire.Contact{Position: uint64(index), Address: netip.AddrPortFrom(host, 1+uint16(index))}})
	}
	command, config := new(cobra.Command), &network.Config{SubnetLimits: network.GetDefaultSubnetLimits()}
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	if replaceBootnodes(command, config, nodes); len(config.Bootnodes) != hostCount {
		t.Errorf("got %d bootnodes, expected %d", len(config.Bootnodes), hostCount)
	}
}

func TestRefreshOmitsNodesThatHaveJustFailed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const liveCount = 9
		for _, failed := range mesh.StartNodes(liveCount+3, nil)[liveCount:] {
			failed.Stop()
		}
		nodes, err := crawlWithQuorum(t.Context(), mesh.Config, &Hooks{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}, 0)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "node count", len(nodes), liveCount)
	})
}

// The size that such a refresh records would let a deletion audit pass on the smaller side.
func TestFirstRefreshFailsOnSmallerSideOfLongPartition(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const nodeCount, sideCount = 22, 10
		nodes, _ := mesh.StartHolders(nodeCount, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[sideCount:])
		time.Sleep(placement.PartitionWindow + 5*time.Minute)
		hooks := &Hooks{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}
		_, err := crawlWithQuorum(t.Context(), mesh.Config, hooks, 0)
		testmesh.RequireError(t, err, client.ErrUnavailable)
		_, err = crawlWithQuorum(t.Context(), mesh.Config, hooks, sideCount)
		testmesh.RequireNoError(t, err)
	})
}

func TestFirstRefreshRecordsNoSizeOnRestartedSmallerSide(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// Nothing tells these nodes from 10 of 22 that have restarted in a long partition.
		const sideCount = 10
		mesh.StartNodes(sideCount, nil)
		nodes, err := crawlWithQuorum(t.Context(), mesh.Config, &Hooks{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}, 0)
		testmesh.RequireNoError(t, err)
		command, config := new(cobra.Command), new(*mesh.Config)
		command.SetErr(io.Discard)
		recordSize(command, config, nodes, 0)
		testmesh.RequireEqual(t, "size without --expected-nodes", config.ExpectedSize.NodeCount, 0)
		recordSize(command, config, nodes, sideCount+2)
		testmesh.RequireEqual(t, "size with --expected-nodes", config.ExpectedSize.NodeCount, sideCount)
		recordSize(command, config, nodes[1:], 0)
		testmesh.RequireEqual(t, "size of a later refresh", config.ExpectedSize.NodeCount, sideCount-1)
	})
}

func TestNewNodesGiveSmallerSideNoQuorumUntilItHeals(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const nodeCount, sideCount, newCount = 22, 10, 8
		nodes, _ := mesh.StartHolders(nodeCount, 5, 100)
		time.Sleep(30 * time.Second)
		mesh.PartitionNodes(nodes[sideCount:])
		time.Sleep(2 * time.Minute)
		mesh.StartNodes(newCount, nil)
		time.Sleep(2 * time.Minute)
		hooks := &Hooks{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}
		_, err := crawlWithQuorum(t.Context(), mesh.Config, hooks, nodeCount)
		testmesh.RequireError(t, err, client.ErrUnavailable)
		mesh.PartitionNodes(nil)
		time.Sleep(5 * time.Minute)
		_, err = crawlWithQuorum(t.Context(), mesh.Config, hooks, nodeCount)
		testmesh.RequireNoError(t, err)
	})
}

func TestStableNodesLeadIntoMeshWhoseSeedsAndBootnodesAreDown(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const liveCount = 9
		seed := mesh.StartNodes(liveCount+1, nil)[0]
		hooks, config := &Hooks{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}, new(*mesh.Config)
		host := seed.Address.Addr().String()
		config.Seeds = []network.Seed{{PublicKey: seed.PublicKey, Host: host, Port: seed.Address.Port()}}
		nodes, err := crawlWithQuorum(t.Context(), config, hooks, 0)
		testmesh.RequireNoError(t, err)
		replaceStableNodes(config, nodes)
		testmesh.RequireEqual(t, "stable node count", len(config.StableNodes), liveCount)

		seed.Stop()
		config.Bootnodes = config.Bootnodes[:1]
		nodes, err = crawlWithQuorum(t.Context(), config, hooks, 0)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "node count", len(nodes), liveCount)
	})
}
