package client_test

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// startRefuser returns a mock node that refuses every request, with the highest overload ratio.
func startRefuser(t *testing.T, mesh *testmesh.Mesh) network.Bootnode {
	const requestIDOffset, requestIDSize, tagSize, overloadRatio = 37, 4, 12, 255
	keyOwner := mesh.StartPeer(testmesh.Script{})
	socket := mesh.OpenSocket(mesh.AllocateHost())
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		buffer := make([]byte, transport.MaxDatagramSize)
		for {
			length, _, from, err := socket.ReadSegments(buffer)
			if err != nil {
				return
			}
			refusal := slices.Concat([]byte{buffer[0] | 1}, buffer[requestIDOffset:][:requestIDSize],
				buffer[length-tagSize:length], []byte{overloadRatio})
			_ = socket.WriteSegments(refusal, len(refusal), from)
		}
	}()
	return network.Bootnode{PublicKey: keyOwner.PublicKey, Address: socket.LocalAddress()}
}

func startBootnodes(mesh *testmesh.Mesh, count int, script testmesh.Script) (bootnodes []network.Bootnode) {
	for range count {
		started := mesh.StartPeer(script)
		bootnodes = append(bootnodes, network.Bootnode{PublicKey: started.PublicKey, Address: started.Address})
	}
	return bootnodes
}

// requireFirstFetches uses several new clients, because each asks the bootnodes in another order.
func (e *entryNodes) requireFirstFetches(t *testing.T, mesh *testmesh.Mesh, clientCount int) {
	t.Helper()
	for range clientCount {
		measureFetch(t, e.newClient(t, mesh), content.KindBlock, content.ByNumber(1))
	}
}

func TestOneRefuserAmongSilentBootnodesOnlyDelaysTheFallback(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		mesh.Config.Bootnodes = append(startBootnodes(mesh, 12, testmesh.Script{}), startRefuser(t, mesh))
		entries.requireFirstFetches(t, mesh, 10)
	})
}

func TestBootnodesThatAllRefuseOnlyDelayTheFallback(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		mesh.Config.Bootnodes = nil
		for range 12 {
			mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, startRefuser(t, mesh))
		}
		entries.requireFirstFetches(t, mesh, 4)
	})
}

func TestSeedsServeAClientWhoseBootnodesAllRefuse(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, resolver := startAgedMesh(t, mesh)
		mesh.Config.Bootnodes = nil
		for range 12 {
			mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, startRefuser(t, mesh))
		}
		for range 10 {
			measureFetch(t, newClient(t, mesh, client.Options{Resolver: resolver}), content.KindBlock, content.ByNumber(1))
		}
	})
}

func TestFalseBusyRepliesOnlyDelayTheFallback(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const maxDeliveredSize = 1100
		entries, host := startEntryNodes(t, mesh), mesh.AllocateHost()
		entries.options.WrapSocket = mesh.NewSocketWrapper(host)
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return datagram.To.Addr() != host || len(datagram.Data) <= maxDeliveredSize
		})
		alwaysBusy := testmesh.NewReplyScript(&wire.GetReply{Availability: wire.AvailabilityBusy})
		mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, startBootnodes(mesh, 3, alwaysBusy)...)
		entries.requireFirstFetches(t, mesh, 4)
	})
}
