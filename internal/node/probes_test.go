package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestOnlyAPingInThePeersSessionReplacesAProbe(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		asked := mesh.StartNodes(2, nil)[0]
		var probeCount atomic.Int32
		var peer *testmesh.Peer
		peer = mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			if _, isPing := request.Message.(*wire.Ping); isPing {
				probeCount.Add(1)
				status := wire.Status{Radius: 1, Uptime: 1, KeySign: peer.GetKeySign()}
				sessionKey := peer.Endpoint.GetSessions().GetSessionKey(asked.PublicKey)
				request.Reply(&wire.Pong{Status: status, SessionKey: sessionKey})
			}
		}})
		// countProbes sends a ping in the name of peer, and returns how many probes it has caused.
		countProbes := func(sender *testmesh.Peer, radius uint64, uptime uint32) int32 {
			status := wire.Status{Radius: radius, Uptime: uptime, Reachability: wire.ReachabilityConfirmed}
			ping := &wire.Ping{Sender: &peer.Contact, Status: status}
			probeCount.Store(0)
			testmesh.RequireNoError(t, sender.Endpoint.Exchange(t.Context(), asked.Contact, ping, new(wire.Pong)))
			time.Sleep(100 * time.Millisecond)
			return probeCount.Load()
		}
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "probes after the introduction", countProbes(peer, 1, 1), 1)
		testmesh.RequireEqual(t, "probes after a change", countProbes(peer, 2, 3), 0)
		testmesh.RequireEqual(t, "probes after an overtaken ping", countProbes(peer, 3, 2), 0)
		testmesh.RequireEqual(t, "probes after a change within one second", countProbes(peer, 3, 3), 1)
		impostor := mesh.StartPeerAt(peer.Address.Addr(), testmesh.Script{})
		testmesh.RequireEqual(t, "probes after a ping in another session", countProbes(impostor, 4, 9), 1)
	})
}

// Each node probes a given partner only every few minutes.
func TestPartnersTellEachOtherOfAFailure(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(24, 8, 100)
		time.Sleep(5 * time.Minute)
		failed, others := nodes[0], nodes[1:]
		failed.Stop()
		testmesh.WaitUntil(t, time.Minute, "one node has noticed", func() bool {
			return testmesh.CountListings(others, failed.Contact) < len(others)
		})
		// A node does not ping the partners that it has just heard from, so some are told only by the next that notices.
		const hopCount, nonPartnerCount = 3, 4
		time.Sleep(hopCount * liveness.MinProbeTimeout)
		if count := testmesh.CountListings(others, failed.Contact); count > nonPartnerCount {
			t.Errorf("%d nodes still list the failed one, expected only the %d that share no record", count, nonPartnerCount)
		}
	})
}

// Nodes without records have no partners, and probe a neighbor only every 15 minutes.
func TestNodeWithoutPartnersNoticesThatNoPeerIsLeft(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(2, nil)
		time.Sleep(10 * time.Second)
		nodes[1].Stop()
		testmesh.WaitUntil(t, 90*time.Second, "the node lists no peer", func() bool {
			return testmesh.CountListings(nodes[:1], nodes[1].Contact) == 0
		})
	})
}

func TestPongNamesTheSessionOfThePingBack(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		asked, sessionKeys := mesh.StartNodes(2, nil)[0], make(chan [32]byte, liveness.MaxPingsPerProbe)
		peer := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			sessionKeys <- request.SessionKey
		}})
		var pong wire.Pong
		ping := &wire.Ping{Sender: &peer.Contact, Status: wire.Status{Reachability: wire.ReachabilityConfirmed}}
		testmesh.RequireNoError(t, peer.Endpoint.Exchange(t.Context(), asked.Contact, ping, &pong))
		testmesh.RequireEqual(t, "session key", pong.SessionKey, <-sessionKeys)
	})
}
