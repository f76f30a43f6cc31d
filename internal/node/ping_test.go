package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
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

func TestPaddedPingEarnsProbeWithinAmplificationLimit(t *testing.T) {
	for _, replyLimit := range []int{routing.IntroductionReplyLimit - 3, routing.IntroductionReplyLimit} {
		testmesh.RunSubtest(t, fmt.Sprint(replyLimit), func(t *testing.T, mesh *testmesh.Mesh) {
			asked := mesh.StartNodes(2, nil)[0]
			victim := wire.NewContact(mesh.Requester.PublicKey, netip.AddrPortFrom(mesh.AllocateHost(), 1))
			var counters transport.Counters
			socket := spoofingSocket{mesh.OpenSocket(mesh.AllocateHost()), mesh, victim.Address}
			spoofer := transport.NewEndpoint(socket, mesh.Config.ID, &counters)
			defer spoofer.Close()
			captured := mesh.CaptureDatagrams(func() {
				_, err := spoofer.Start(asked.Contact, &wire.Ping{Sender: &victim}, replyLimit, nil)
				testmesh.RequireNoError(t, err)
				time.Sleep(time.Minute)
			})
			captured = slices.DeleteFunc(captured, func(sent testmesh.Datagram) bool {
				return sent.To != victim.Address
			})
			expectedCount := 1
			if replyLimit == routing.IntroductionReplyLimit {
				expectedCount += liveness.PingsPerProbe
			}
			testmesh.RequireEqual(t, "datagrams to the victim", len(captured), expectedCount)
			for _, sent := range captured {
				// A node that stalls sends the most pings.
				if worstSize := (liveness.MaxPingsPerProbe + 1) * len(sent.Data); worstSize > replyLimit {
					t.Errorf("a datagram of %d bytes allows %d bytes in all, expected at most %d",
						len(sent.Data), worstSize, replyLimit)
				}
			}
		})
	}
}
