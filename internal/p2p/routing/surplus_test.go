package routing

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// addHost offers the table nodeCount storing nodes at one address of its own subnet.
func addHost(table *Table, hostIndex byte, nodeCount int) netip.Addr {
	random, host := rand.New(rand.NewPCG(1, uint64(hostIndex))), netip.AddrFrom4([4]byte{198, 18, hostIndex, 1})
	for port := range uint16(nodeCount) {
		contact := newContactAt(random.Uint64())
		contact.Address = netip.AddrPortFrom(host, 1+port)
		table.RecordAnswer(contact, wire.Status{Radius: 1}, startTime)
	}
	return host
}

func TestNodesThatShareAddressesAreAllKnownAndCounted(t *testing.T) {
	for hostCount, limits := range map[byte]network.SubnetLimits{4: {PerAddress: 4, PerSubnet: 16}, 32: testLimits} {
		table := NewTable(0, limits)
		for index := range hostCount {
			addHost(table, index, 96/int(hostCount))
		}
		if knownCount, count := len(table.CopyNeighborhood()), table.EstimateStoringNodeCount(startTime); knownCount != 96 || count != 97 {
			t.Errorf("%d hosts: %d neighbors and a count of %d, expected 96 and 97", hostCount, knownCount, count)
		}
	}
}

func TestOneAddressHasBoundedEntriesAndOneVote(t *testing.T) {
	table := NewTable(0, testLimits)
	crowdedHost := addHost(table, 20, 1000)
	for index := range byte(20) {
		addHost(table, index, 1)
	}
	if count := table.EstimateStoringNodeCount(startTime); len(table.peers) != 20+neighborLimitFactor || count != 22 {
		t.Errorf("%d peers and a count of %d, expected %d and 22", len(table.peers), count, 20+neighborLimitFactor)
	}
	sampledCount := 0
	for _, contact := range table.SamplePeers(0, 0, 100, startTime) {
		if contact.Address.Addr() == crowdedHost {
			sampledCount++
		}
	}
	if sampledCount > 1 {
		t.Errorf("a sample has %d peers at %v, expected at most 1", sampledCount, crowdedHost)
	}
}

func TestOneAddressDisplacesNoPeerFromReferrals(t *testing.T) {
	const hostCount = 20
	table := NewTable(0, testLimits)
	crowdedHost := addHost(table, hostCount, 1000)
	for index := range byte(hostCount) {
		addHost(table, index, 1)
	}
	for peer := range table.All() {
		peer.Status.Radius, peer.Status.Reach = math.MaxUint64, math.MaxUint64
	}
	neighbor, stranger := table.peers[0].Address, netip.MustParseAddrPort("198.19.0.1:1")
	for name, c := range map[string]struct {
		contacts      []wire.Contact
		expectedCount int
	}{
		"holders":                 {table.FindHolders(0, hostCount+1, startTime), 1},
		"short reply, a neighbor": {table.FindReferrals(neighbor, 1, hostCount+1, startTime), 1},
		"long reply, a neighbor":  {table.FindReferrals(neighbor, 1, wire.MaxNodeCount, startTime), neighborLimitFactor},
		"long reply, a stranger":  {table.FindReferrals(stranger, 1, wire.MaxNodeCount, startTime), 1},
		"short reply, a crawl":    {table.FindReferrals(stranger, 0, hostCount+1, startTime), 1},
		"long reply, a crawl":     {table.FindReferrals(stranger, 0, wire.MaxNodeCount, startTime), neighborLimitFactor},
	} {
		totalCount := len(c.contacts)
		otherCount := len(slices.DeleteFunc(c.contacts, func(contact wire.Contact) bool { return contact.Address.Addr() == crowdedHost }))
		if otherCount != hostCount || totalCount-otherCount != c.expectedCount {
			t.Errorf("%s: %d peers at %v and %d others, expected %d and %d", name, totalCount-otherCount, crowdedHost, otherCount, c.expectedCount, hostCount)
		}
	}
}

func TestNearestNodesOfLargeHostsAreNoCrowd(t *testing.T) {
	const hostCount = 8
	table, random := NewTable(0, testLimits), rand.New(rand.NewPCG(1, 1))
	// Discovery offers the nearest nodes first, so those fill the entries of each address.
	for index := range hostCount * neighborLimitFactor {
		contact := newContactAt(random.Uint64() >> 2)
		if index < 2*hostCount {
			contact = newContactAt(random.Uint64())
		}
		contact.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index % hostCount), 1}), uint16(1+index))
		table.RecordAnswer(contact, wire.Status{Radius: 1}, startTime)
	}
	if count, expected := table.EstimateStoringNodeCount(startTime), len(table.peers)*7/8; count < expected {
		t.Errorf("the count is %d with %d peers, expected at least %d", count, len(table.peers), expected)
	}
}
