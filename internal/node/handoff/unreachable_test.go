package handoff_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// The eighth other holder still answers the draining node, through the flow that its own pings have opened.
func TestHolderBehindNewFirewallConfirmsNoDeletion(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(network.SavedCopies+1, heldRecordCount, 100)
		protectedHost := nodes[1].Address.Addr()
		isOpenedTo := map[netip.AddrPort]bool{}
		for _, peer := range nodes {
			isOpenedTo[peer.Address] = true
		}
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return datagram.To.Addr() != protectedHost || isOpenedTo[datagram.From]
		})
		time.Sleep(2 * time.Minute)
		err := drainNodes(t, nodes[:1], 0)
		if count := len(nodes[0].ReadStoredRecords()); err == nil || count < len(history.Records) {
			t.Fatalf("the drain kept %d of %d records with error %v", count, len(history.Records), err)
		}
		mesh.SetFilter(nil)
		time.Sleep(2 * time.Minute)
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
	})
}
