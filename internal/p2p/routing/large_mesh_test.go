package routing_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"math"
	"net/netip"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

var (
	largeNodeCount = flag.Int("large-nodes", 9_000, "number of scripted nodes in the tests of a large mesh")
	largeRegion    = flag.String("large-region", "C", "region of the joining node in the tests of a large mesh")
	largeLayout    = flag.Int("large-layout", 0, "netsim.Config.RegionLayout of the tests of a large mesh")
)

// largeMesh has scripted nodes in regions. Each knows its neighborhood, and 4 nodes of every other bucket.
type largeMesh struct {
	*testmesh.Mesh
	link netsim.Config
	// contacts are in ascending order of position.
	contacts  []wire.Contact
	bootnodes []wire.Contact
	depth     int
	// The counts are of the requests that the scripted nodes have received.
	pingCount, lookupCount atomic.Int64
}

func startLargeMesh(t *testing.T, mesh *testmesh.Mesh) *largeMesh {
	const nodesPerBootnode = 24 // 2,048 of 50,000.
	mesh.HasRegions = true
	m := &largeMesh{Mesh: mesh, link: netsim.Config{HasRegions: true, RegionLayout: *largeLayout}}
	m.depth = int(math.Log2(float64(*largeNodeCount) / routing.MinNeighborhoodSize))
	for range *largeNodeCount {
		contact, _ := m.startNode(t, mesh.AllocateHost())
		m.contacts = append(m.contacts, contact)
	}
	m.bootnodes = slices.Clone(m.contacts[:len(m.contacts)/nodesPerBootnode])
	slices.SortFunc(m.contacts, func(a, b wire.Contact) int { return cmp.Compare(a.Position, b.Position) })
	return m
}

func (m *largeMesh) startNode(t *testing.T, host netip.Addr) (wire.Contact, *transport.Endpoint) {
	m.SetLink(host, m.link)
	socket := m.OpenSocket(host)
	seed := sha256.Sum256(host.AsSlice())
	key := ed25519.NewKeyFromSeed(seed[:])
	self := wire.NewContact([32]byte(key.Public().(ed25519.PublicKey)), socket.LocalAddress())
	endpoint := transport.NewEndpoint(socket, m.Config.ID, new(transport.Counters))
	t.Cleanup(func() { _ = endpoint.Close() })
	script := testmesh.Script{OnRequest: func(request *transport.Request) { m.answerRequest(self, request) }}
	testmesh.RequireNoError(t, endpoint.Serve(key, transport.NewAddressLimiter(0, 0, false), script))
	return self, endpoint
}

func (m *largeMesh) answerRequest(self wire.Contact, request *transport.Request) {
	radius := uint64(placement.MaxRadius) >> m.depth
	status := wire.Status{
		Radius: radius, Reach: radius, KeepsHeaders: true, SlotStart: 1, Uptime: 3600,
		Density: wire.Density{Depth: uint8(m.depth), StoringNodeCount: uint32(len(m.contacts))},
	}
	find, isLookup := request.Message.(*wire.FindNodes)
	if !isLookup {
		m.pingCount.Add(1)
		request.Reply(&wire.Pong{Status: status})
		return
	}
	m.lookupCount.Add(1)
	reply := &wire.Nodes{Status: status}
	for offset := uint64(0); len(reply.Contacts) < int(find.Count) && offset < 1<<m.depth; offset++ {
		prefix := find.Target&^radius ^ offset<<(64-m.depth)
		bucket := m.listBucket(prefix)
		if prefix != self.Position&^radius {
			routing.SortByDistance(bucket, prefix|self.Position&radius)
			bucket = bucket[:4]
		}
		reply.Contacts = append(reply.Contacts, bucket...)
	}
	routing.SortByDistance(reply.Contacts, find.Target)
	reply.Contacts = reply.Contacts[:min(len(reply.Contacts), int(find.Count))]
	for _, contact := range reply.Contacts {
		reply.RoundTrips = append(reply.RoundTrips, byte(m.getRoundTrip(self, contact)/wire.RoundTripUnit))
	}
	request.Reply(reply)
}

func (m *largeMesh) listBucket(prefix uint64) []wire.Contact {
	last := prefix | placement.MaxRadius>>m.depth
	start := sort.Search(len(m.contacts), func(index int) bool { return m.contacts[index].Position >= prefix })
	end := sort.Search(len(m.contacts), func(index int) bool { return m.contacts[index].Position > last })
	return slices.Clone(m.contacts[start:end])
}

func (m *largeMesh) getRoundTrip(from, to wire.Contact) time.Duration {
	return m.link.GetRoundTrip(from.Address.Addr(), to.Address.Addr())
}

func (m *largeMesh) getRegion(contact wire.Contact) netsim.Region {
	return m.link.GetRegion(contact.Address.Addr())
}

type joinedNode struct {
	wire.Contact
	table  *routing.Table
	prober *routing.Prober
}

// joinNode returns a node in region that has run its discovery for 3 minutes.
func (m *largeMesh) joinNode(t *testing.T, region netsim.Region) joinedNode {
	host := m.AllocateHost()
	for m.link.GetRegion(host) != region {
		host = m.AllocateHost()
	}
	self, endpoint := m.startNode(t, host)
	table := routing.NewTable(self.Position, m.Config.SubnetLimits)
	prober := routing.NewProber(t.Context(), endpoint, table, staticIdentity{self})
	discovery := &routing.Discovery{Prober: prober, Seeds: slices.Clone(m.bootnodes)}
	discovery.FindNeighbors(t.Context())
	go discovery.Run(t.Context())
	for range 36 {
		table.UpdateDensity(16, time.Now())
		time.Sleep(5 * time.Second)
	}
	return joinedNode{self, table, prober}
}

// measureBuckets returns the share of the far buckets that have a live peer in the node's region while 30% of the
// nodes are down, and the shares of bootnodes and of that region among the far peers.
func (m *largeMesh) measureBuckets(node joinedNode) (liveNearShare, bootnodeShare, regionShare float64) {
	nearCounts := make(map[uint64]float64)
	peers := node.table.ListContacts(func(peer *routing.Peer) bool {
		return placement.CountCommonBits(peer.Position, node.Position) < m.depth
	})
	for _, peer := range peers {
		if slices.Contains(m.bootnodes, peer) {
			bootnodeShare += 1 / float64(len(peers))
		}
		if m.getRegion(peer) == m.getRegion(node.Contact) {
			nearCounts[peer.Position>>(64-m.depth)]++
			regionShare += 1 / float64(len(peers))
		}
	}
	for _, count := range nearCounts {
		liveNearShare += (1 - math.Pow(0.3, count)) / float64(int(1)<<m.depth-1)
	}
	return liveNearShare, bootnodeShare, regionShare
}

// measureReferrals makes the node refer rate wallets a second for 90 s. Of the contacts in the last 10 s that are
// in region, it returns the greatest share that one has as a slot holder, and as a route to one key.
func (m *largeMesh) measureReferrals(
	node joinedNode, region netsim.Region, rate int,
) (holderShare, routeShare float64) {
	const blockNumber = 1000
	holderCounts := make(map[wire.Contact]float64)
	routeCounts := make(map[wire.Contact]float64)
	for index := range 90 * rate {
		time.Sleep(time.Second / time.Duration(rate))
		node.prober.ObserveReferral()
		if index < 80*rate {
			continue
		}
		number := uint64(blockNumber + wire.GetNodeSlot(^node.Position) - wire.GetBlockSlot(blockNumber))
		var holders []wire.Contact
		selected, _ := node.table.SelectSlotPeers(wire.GetBlockSlot(number), number, 4, time.Now())
		for _, peer := range selected {
			holders = append(holders, peer.Contact)
		}
		for _, holder := range node.table.AddFarRegions(holders, ^node.Position, &number, 6, time.Now()) {
			if m.getRegion(holder) == region {
				holderCounts[holder] += 1 / float64(10*rate)
			}
		}
		route, _ := node.table.SelectReferral(^node.Position, 10, 10, routing.SharedRandom, time.Now())
		if m.getRegion(route[0]) == region {
			routeCounts[route[0]] += 1 / float64(10*rate)
		}
	}
	for _, share := range holderCounts {
		holderShare = max(holderShare, share)
	}
	for _, share := range routeCounts {
		routeShare = max(routeShare, share)
	}
	return holderShare, routeShare
}

func TestBucketsAndReferralsInLargeMesh(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const minLiveNearShare, maxBootnodeShare, maxRegionShare, maxNamedShare = 0.8, 0.2, 0.6, 0.1
		m := startLargeMesh(t, mesh)
		node := m.joinNode(t, netsim.Region((*largeRegion)[0]))
		peerCount := node.table.CountUsable(time.Now())
		pingCount := int(m.pingCount.Swap(0))
		t.Logf("the join took %d pings and %d lookups for %d peers", pingCount, m.lookupCount.Swap(0), peerCount)
		if pingCount > peerCount*11/10 {
			t.Errorf("the join took %d pings, expected at most 1.1 for each of %d peers", pingCount, peerCount)
		}
		liveNearShare, bootnodeShare, regionShare := m.measureBuckets(node)
		t.Logf("buckets with a live near peer: %.2f; bootnodes: %.2f; own region: %.2f",
			liveNearShare, bootnodeShare, regionShare)
		if liveNearShare < minLiveNearShare || bootnodeShare > maxBootnodeShare || regionShare > maxRegionShare {
			t.Errorf("expected at least %g, at most %g and at most %g", minLiveNearShare, maxBootnodeShare, maxRegionShare)
		}
		holderShare, routeShare := m.measureReferrals(node, m.getRegion(node.Contact), 500)
		t.Logf("greatest share of one slot holder: %.2f; of one route: %.2f", holderShare, routeShare)
		if min(holderShare, routeShare) == 0 || max(holderShare, routeShare) > maxNamedShare {
			t.Errorf("expected shares above 0 and up to %g", maxNamedShare)
		}
	})
}

func TestNodeReportsRoundTripsToContacts(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartNodes(3, nil)
		request := &wire.FindNodes{Count: 2}
		reply, err := routing.AskForNodes(t.Context(), mesh.Requester.Endpoint, mesh.ListContacts()[0], request)
		testmesh.RequireNoError(t, err)
		encoded := byte(testmesh.RoundTrip / wire.RoundTripUnit)
		testmesh.RequireEqual(t, "RoundTrips", reply.RoundTrips, []byte{encoded, encoded})
	})
}
