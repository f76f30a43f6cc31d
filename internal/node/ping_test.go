package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// sendFalseVersion sends one ping that attributes a nonexistent checkpoint to claimed.
func sendFalseVersion(t *testing.T, sender *testmesh.Peer, destination, claimed wire.Contact) {
	call, err := sender.Endpoint.Start(destination, &wire.Ping{Sender: &claimed, Status: wire.Status{Version: wire.Version{Size: 1 << 30}}}, 0, nil)
	testmesh.RequireNoError(t, err)
	call.Close() // Like the owner of a spoofed address, the sender never returns the token.
}

func TestUnvalidatedPingIsNotAmplified(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		asked, sender := mesh.StartNodes(2, nil)[0], mesh.StartPeer(testmesh.Script{})
		thirdParty := wire.NewContact(sender.PublicKey, netip.AddrPortFrom(mesh.AllocateHost(), 1))
		byteCount := testmesh.CountBytesTo(mesh.CaptureDatagrams(func() {
			sendFalseVersion(t, sender, asked.Contact, thirdParty)
			time.Sleep(time.Minute)
		}), thirdParty.Address)
		if requestSize := int(sender.Counters.SentBytes.Load()); byteCount > 3*requestSize {
			t.Fatalf("a ping of %d bytes sent %d bytes to a third party", requestSize, byteCount)
		}
	})
}

func TestFalseVersionsDoNotStopGossip(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, sender := mesh.StartNodes(2, nil), mesh.StartPeer(testmesh.Script{})
		state := mesh.Signers.BuildState(t, commitmenttest.GenerateHashes(1, 1), nil)
		for index := range 60 {
			sendFalseVersion(t, sender, nodes[1].Contact, wire.NewContact(sender.PublicKey, netip.AddrPortFrom(mesh.AllocateHost(), 1)))
			time.Sleep(100 * time.Millisecond)
			if index == 30 {
				nodes[0].StoreRecords(state)
			}
		}
		testmesh.RequireEqual(t, "version", nodes[1].FetchStatus().Version, wire.NewVersion(state.Version()))
	})
}
