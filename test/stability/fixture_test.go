package stability_test

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// startMeshWithLedger stores each block on its owners. It calls buildLedger once the nodes are ready, so the checkpoint is fresh. configure may be nil.
func startMeshWithLedger(mesh *testmesh.Mesh, nodeCount int, link netsim.Config, configure func(*node.Config), buildLedger func() *testmesh.Ledger) *testmesh.Ledger {
	mesh.Config.TargetCopies = network.SavedCopies
	mesh.StartNodes(nodeCount, func(config *node.Config) {
		wrapSocket := config.WrapSocket
		config.UploadLimit, config.WrapSocket = link.Uplink, func(replaced client.Socket) client.Socket {
			socket := wrapSocket(replaced)
			mesh.SetLink(socket.LocalAddress().Addr(), link)
			return socket
		}
		if configure != nil {
			configure(config)
		}
	})
	history, owned := buildLedger(), map[*testmesh.Node][]*record.Record{}
	for _, stored := range history.Records {
		for _, owner := range listOwners(mesh, stored) {
			owned[owner] = append(owned[owner], stored)
		}
	}
	for _, owner := range mesh.Nodes {
		owner.StoreRecordsBesideRepair(history.State, owned[owner]...)
	}
	return history
}

// listOwners returns the nodes closest to stored, closest first.
func listOwners(mesh *testmesh.Mesh, stored *record.Record) []*testmesh.Node {
	position := stored.ID().Position()
	return slices.SortedFunc(slices.Values(mesh.Nodes), func(a, b *testmesh.Node) int {
		return cmp.Compare(a.Position^position, b.Position^position)
	})[:network.SavedCopies]
}

type wallet struct {
	*client.Client
	host netip.Addr
}

func newWallet(t *testing.T, mesh *testmesh.Mesh, link netsim.Config) wallet {
	host := mesh.AllocateHost()
	mesh.SetLink(host, link)
	created, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(host)})
	testmesh.RequireNoError(t, err)
	return wallet{created, host}
}
