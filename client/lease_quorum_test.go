package client_test

import (
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The honest replies arrive just before the wait for a quorum ends, and their lease long after the socket's idle timeout.
func TestLeaseRequestOutlivesTheLookup(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		m.setHonestLink(netsim.Config{RTT: 2200 * time.Millisecond})
		mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
		m.requireRealHeader(t, newClient(t, mesh, client.Options{}))
	})
}

func TestForgersOfOneSubnetAreNoLeaseQuorum(t *testing.T) {
	for name, addresses := range map[string][]string{
		"IPv4": {"192.0.2.1", "192.0.2.2", "192.0.2.3"},
		"IPv6": {"2001:db8:0:1::1", "2001:db8:0:2::1", "2001:db8:0:3::1"},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var hosts []netip.Addr
			for _, address := range addresses {
				hosts = append(hosts, netip.MustParseAddr(address))
			}
			honest := mesh.StartNodes(2, nil)
			isHonest := func(address netip.AddrPort) bool {
				return slices.ContainsFunc(honest, func(node *testmesh.Node) bool { return node.Address == address })
			}
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				isBlocked := isHonest(datagram.From) && slices.Contains(hosts, datagram.To.Addr()) ||
					isHonest(datagram.To) && slices.Contains(hosts, datagram.From.Addr())
				return !isBlocked
			})
			forgery := testmesh.NewLedger(t, mesh.Signers, 6, 6, 200)
			for _, forger := range mesh.StartNodesAt(hosts...) {
				forger.StoreRecords(forgery.State, forgery.Records...)
			}
			m := &splitMesh{history: testmesh.NewLedger(t, mesh.Signers.Rotate(2), 4, 4, 100)}
			for _, holder := range honest {
				holder.StoreRecords(m.history.State, m.history.Records...)
				mesh.SetLink(holder.Address.Addr(), netsim.Config{RTT: 4 * farRoundTrip})
			}
			for range newClientCount {
				m.requireRealHeader(t, newClient(t, mesh, client.Options{}))
			}
		})
	}
}

// The bootnode is the only forger, so the lease need not have expired.
func TestEntryNodesShowLeaseBesideOneForgerAndRefusingEntryNodes(t *testing.T) {
	for name, test := range map[string]struct {
		bootnodeCount int
		seedHost      string
	}{
		"no seeds":         {3, ""},
		"unresolved seeds": {3, unresolvedHost},
		"silent seeds":     {3, silentHost},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
			m.listForgedBootnode(test.bootnodeCount, test.seedHost)
			m.requireRealHeader(t, newClient(t, mesh, m.newWorstCaseOptions(syscall.ECONNREFUSED)))
			time.Sleep(5 * time.Second)
		})
	}
}

func TestLeaseQuorumIsAskedAgainAfterAnHour(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitNodes(mesh, nil)
		m.history = testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
		startGateway(mesh, mesh.Signers, m.history, m.Nodes...)
		m.setHonestLink(netsim.Config{RTT: 2 * farRoundTrip})
		reader := newClient(t, mesh, client.Options{})
		m.requireRealHeader(t, reader)
		state := mesh.Signers.Rotate(2).BuildState(t, m.history.Hashes, nil)
		for _, honest := range m.Nodes[:4] {
			honest.StoreRecords(state)
		}
		time.Sleep(time.Hour + time.Minute)
		m.requireRealHeader(t, reader)
		testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 2)
	})
}
