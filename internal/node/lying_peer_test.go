package node_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// lyingPeerMesh has nodes that are all partners, and a scripted peer in their tables.
type lyingPeerMesh struct {
	*testmesh.Mesh
	t    *testing.T
	liar *testmesh.Peer
	// probeCount is the number of pings that the first node has sent to the other nodes.
	probeCount atomic.Int64
}

func (m *lyingPeerMesh) getLiarStatus() wire.Status {
	return wire.Status{Radius: 1, Uptime: 1, KeySign: m.liar.GetKeySign(), Reachability: wire.ReachabilityConfirmed}
}

// startLyingPeerMesh starts a peer that reports every dial-back as failed.
func startLyingPeerMesh(t *testing.T, mesh *testmesh.Mesh) *lyingPeerMesh {
	m := &lyingPeerMesh{Mesh: mesh, t: t}
	nodes := mesh.StartNodes(12, func(config *node.Config) {
		config.WrapHandler = func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: next.HandleStream, OnRequest: func(request *transport.Request) {
				if _, isPing := request.Message.(*wire.Ping); isPing && request.From == mesh.Nodes[0].Address {
					m.probeCount.Add(1)
				}
				next.HandleRequest(request)
			}}
		}
	})
	history := testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
	for _, holder := range nodes {
		holder.StoreRecords(history.State, history.Records...)
	}
	m.liar = mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
		switch message := request.Message.(type) {
		case *wire.Ping:
			pong := &wire.Pong{Status: m.getLiarStatus()}
			if message.Sender != nil {
				pong.SessionKey = m.liar.Endpoint.GetSessions().GetSessionKey(message.Sender.PublicKey)
			}
			request.Reply(pong)
		case *wire.DialBack:
			request.Reply(&wire.DialBackResult{})
		}
	}})
	for _, pinged := range nodes {
		m.sendPing(pinged, &wire.Ping{Sender: &m.liar.Contact, Status: m.getLiarStatus()})
	}
	time.Sleep(time.Minute)
	testmesh.RequireEqual(t, "tables with the peer", testmesh.CountListings(nodes, m.liar.Contact), len(nodes))
	return m
}

func (m *lyingPeerMesh) sendPing(pinged *testmesh.Node, ping *wire.Ping) {
	go func() { _ = m.liar.Endpoint.Exchange(m.t.Context(), pinged.Contact, ping, new(wire.Pong)) }()
}

func (m *lyingPeerMesh) sendSuspect(pinged, suspect *testmesh.Node) {
	m.sendPing(pinged, &wire.Ping{Sender: &m.liar.Contact, Status: m.getLiarStatus(), Suspect: suspect.Position})
}

func TestLyingPeerRemovesNoLiveNode(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startLyingPeerMesh(t, mesh)
		target, others := m.Nodes[0], m.Nodes[1:]
		unreachable := target.FetchStatus()
		unreachable.Reachability = wire.ReachabilityFailed
		unreachable.Uptime += 1000
		moved := target.Contact
		moved.Address = m.liar.Address
		for range 60 {
			for _, pinged := range others {
				m.sendPing(pinged, &wire.Ping{Sender: &target.Contact, Status: unreachable})
				m.sendPing(pinged, &wire.Ping{Sender: &moved, Status: unreachable})
				m.sendPing(pinged, &wire.Ping{Sender: &moved, Status: m.getLiarStatus()})
				m.sendSuspect(pinged, target)
			}
			time.Sleep(5 * time.Second)
			listingCount := testmesh.CountListings(others, target.Contact)
			testmesh.RequireEqual(t, "tables with the node", listingCount, len(others))
			testmesh.RequireEqual(t, "IsUnreachable", new(target.FetchStatus()).IsUnreachable(), false)
		}
	})
}

func TestLyingPeerKeepsNoDeadNodeListed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startLyingPeerMesh(t, mesh)
		failed, others := m.Nodes[0], m.Nodes[1:]
		status := failed.FetchStatus()
		failed.Stop()
		testmesh.WaitUntil(t, 90*time.Second, "no table lists the dead node", func() bool {
			status.Uptime++
			for _, pinged := range others {
				m.sendPing(pinged, &wire.Ping{Sender: &failed.Contact, Status: status})
			}
			return testmesh.CountListings(others, failed.Contact) == 0
		})
	})
}

func TestFalseSuspectsCauseBoundedProbes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const duration, pingInterval = time.Minute, 10 * time.Millisecond
		m := startLyingPeerMesh(t, mesh)
		pinged, partners := m.Nodes[0], m.Nodes[1:]
		m.probeCount.Store(0)
		for index := range int(duration / pingInterval) {
			m.sendSuspect(pinged, partners[index%len(partners)])
			time.Sleep(pingInterval)
		}
		// A partner that has answered is no suspect for two probe timeouts. The lower bound shows that the pings count.
		maxCount := int64(len(partners)) * int64(duration/(2*liveness.MinProbeTimeout)+1)
		if count := m.probeCount.Load(); count > maxCount || count < maxCount/2 {
			t.Errorf("the node sent %d probes, expected %d to %d", count, maxCount/2, maxCount)
		}
		t.Logf("%d probes", m.probeCount.Load())
	})
}
