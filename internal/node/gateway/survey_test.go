package gateway_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestPeerListPrefersNodesWithSlot(t *testing.T) {
	const peerCount = 8
	for keeperCount, listsOthers := range map[int]bool{0: true, 1: true, 6: false} {
		testmesh.RunSubtest(t, fmt.Sprint(keeperCount, " with a slot"), func(t *testing.T, mesh *testmesh.Mesh) {
			var contacts []wire.Contact
			keepsSlot := map[netip.AddrPort]bool{}
			for index := range peerCount {
				pong := &wire.Pong{CertificateHashes: make([][32]byte, 1)}
				if index < keeperCount {
					pong.Status.SlotStart = wire.NewSlotStart(0)
				}
				peer := mesh.StartPeer(testmesh.NewReplyScript(pong))
				contacts = append(contacts, peer.Contact)
				keepsSlot[peer.Address] = index < keeperCount
			}
			survey := &gateway.Survey{Endpoint: mesh.Requester.Endpoint, Table: mesh.NewTable(contacts...)}
			listedCounts := map[bool]int{}
			for _, peer := range survey.ListPeers(t.Context()) {
				listedCounts[keepsSlot[peer.Address]]++
			}
			if listedCounts[false] > 0 != listsOthers || !listsOthers && listedCounts[true] == 0 {
				t.Errorf("the list has %d peers with a slot and %d without", listedCounts[true], listedCounts[false])
			}
		})
	}
}
