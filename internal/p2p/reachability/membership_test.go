package reachability_test

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// firewall admits to a protected host only the datagrams of flows that the host has opened.
type firewall struct {
	isProtected sync.Map
	openFlows   map[[2]netip.AddrPort]bool
}

func startFirewall(mesh *testmesh.Mesh) *firewall {
	f := &firewall{openFlows: map[[2]netip.AddrPort]bool{}}
	mesh.SetFilter(func(datagram testmesh.Datagram) bool {
		if _, isProtected := f.isProtected.Load(datagram.From.Addr()); isProtected {
			f.openFlows[[2]netip.AddrPort{datagram.From, datagram.To}] = true
		}
		_, isProtected := f.isProtected.Load(datagram.To.Addr())
		return !isProtected || f.openFlows[[2]netip.AddrPort{datagram.To, datagram.From}]
	})
	return f
}

func waitForListings(t *testing.T, timeout time.Duration, nodes []*testmesh.Node, contact wire.Contact, expected int) {
	t.Helper()
	testmesh.WaitUntil(t, timeout, "the listings are as expected", func() bool {
		return testmesh.CountListings(nodes, contact) == expected
	})
}

// startEarlierRelease starts a peer that reports no reachability, and a function with which it pings nodes.
func startEarlierRelease(t *testing.T, mesh *testmesh.Mesh) (*testmesh.Peer, func([]*testmesh.Node, wire.Flags)) {
	var status atomic.Pointer[wire.Status]
	peer := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
		if current := status.Load(); current != nil {
			request.Reply(&wire.Pong{Status: *current})
		}
	}})
	return peer, func(nodes []*testmesh.Node, flags wire.Flags) {
		current := wire.Status{Radius: 1, Flags: flags, KeySign: peer.GetKeySign()}
		status.Store(&current)
		for _, pinged := range nodes {
			ping := &wire.Ping{Sender: &peer.Contact, Status: current}
			testmesh.RequireNoError(t, peer.Endpoint.Exchange(t.Context(), pinged.Contact, ping, new(wire.Pong)))
		}
		time.Sleep(5 * time.Second)
	}
}

func TestNodeLeavesTablesWhileItIsUnreachable(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, rules := mesh.StartNodes(6, nil), startFirewall(mesh)
		hidden, others := nodes[0], nodes[1:]
		rules.isProtected.Store(hidden.Address.Addr(), true)
		waitForListings(t, 2*time.Minute, others, hidden.Contact, 0)
		for range 20 {
			time.Sleep(time.Minute)
			testmesh.RequireEqual(t, "listing count", testmesh.CountListings(others, hidden.Contact), 0)
		}
		rules.isProtected.Clear()
		waitForListings(t, 70*time.Second, others, hidden.Contact, len(others))
	})
}

func TestFirewalledNodeOfEarlierReleaseIsNotAdmitted(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, rules := mesh.StartNodes(4, nil), startFirewall(mesh)
		peer, pingNodes := startEarlierRelease(t, mesh)
		rules.isProtected.Store(peer.Address.Addr(), true)
		pingNodes(nodes, 0)
		testmesh.RequireEqual(t, "listings behind the firewall", testmesh.CountListings(nodes, peer.Contact), 0)
		rules.isProtected.Clear()
		pingNodes(nodes, 0)
		testmesh.RequireEqual(t, "listings without the firewall", testmesh.CountListings(nodes, peer.Contact), len(nodes))
		pingNodes(nodes, wire.FlagLeaving)
		testmesh.RequireEqual(t, "listings with FlagLeaving", testmesh.CountListings(nodes, peer.Contact), 0)
	})
}

func TestNodeThatMayUseOnlyItsOwnPortAdmitsPeers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(4, nil)
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return datagram.To.Addr() != nodes[0].Address.Addr() || datagram.To == nodes[0].Address
		})
		time.Sleep(11 * time.Minute)
		peer, pingNodes := startEarlierRelease(t, mesh)
		pingNodes(nodes[:1], 0)
		testmesh.RequireEqual(t, "listing count", testmesh.CountListings(nodes[:1], peer.Contact), 1)
	})
}

func TestMeshRecoversAfterEveryNodeWasUnreachable(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(5, nil)
		mesh.SetFilter(func(datagram testmesh.Datagram) bool { return datagram.From.Port() == nodes[0].Address.Port() })
		time.Sleep(20 * time.Minute)
		mesh.SetFilter(nil)
		for _, listed := range nodes {
			waitForListings(t, 2*time.Minute, nodes, listed.Contact, len(nodes)-1)
		}
	})
}

func TestIPv6NodeIsNotAdmittedToMeshOnIPv4(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(2, nil)
		status := wire.Status{Radius: 1, Reachability: wire.ReachabilityConfirmed}
		for host, expected := range map[string]int{"fd00::1": 0, "192.168.0.1": 1} {
			peer := mesh.StartPeerAt(netip.MustParseAddr(host), testmesh.NewReplyScript(&wire.Pong{Status: status}))
			ping := &wire.Ping{Sender: &peer.Contact, Status: status}
			testmesh.RequireNoError(t, peer.Endpoint.Exchange(t.Context(), nodes[0].Contact, ping, new(wire.Pong)))
			time.Sleep(time.Second)
			testmesh.RequireEqual(t, "listings of "+host, testmesh.CountListings(nodes[:1], peer.Contact), expected)
		}
	})
}
