package repair

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestOnlyRemotePeersKnownEarlierAreEstablished(t *testing.T) {
	peers := make([]routing.Peer, 3) // One in the node's table, one explored earlier, and a newcomer.
	for index := range peers {
		peers[index].Contact = wire.NewContact([32]byte{byte(index)}, netip.MustParseAddrPort("10.0.0.1:1"))
	}
	own, history, start := routing.NewTable(0, network.SubnetLimits{}), remoteHistory{}, time.Now()
	own.RecordAnswer(peers[0].Contact, wire.Status{}, start)
	history.recordAnswers(peers[1:2], own, start)
	now := start.Add(remotePlanInterval)
	history.recordAnswers(peers, own, now)
	establishmentTime := computeEstablishmentTime(own.CopyNeighborhood(), now)
	for index, expected := range []bool{true, true, false} {
		if actual := !history[peers[index].PublicKey].firstSeen.After(establishmentTime); actual != expected {
			t.Errorf("peer %d: established is %v, expected %v", index, actual, expected)
		}
	}
}
