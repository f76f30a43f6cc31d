package population

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

var fourHostLimits = network.SubnetLimits{PerAddress: 4, PerSubnet: 16}

// countHosts returns the listed count of evenly spread nodes: sharedCount hosts with
// nodesPerHost each, and singleCount hosts with one. Each host has its own subnet.
func countHosts(limits network.SubnetLimits, sharedCount, nodesPerHost, singleCount int) int {
	const goldenRatioStep = 0x9e3779b97f4a7c15
	var nodes []crawl.Node
	for index, size := range append(slices.Repeat([]int{nodesPerHost}, sharedCount), slices.Repeat([]int{1}, singleCount)...) {
		address := netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, byte(index >> 8), byte(index)}), 1)
		for range size {
			nodes = append(nodes, crawl.Node{Contact: wire.Contact{Position: uint64(len(nodes)) * goldenRatioStep, Address: address}})
		}
	}
	slices.SortFunc(nodes, func(a, b crawl.Node) int { return cmp.Compare(a.Position, b.Position) })
	return SelectPanel(nodes, limits).ListedCount
}

func TestPanelBoundsTheWeightOfAnAddress(t *testing.T) {
	defaults := network.GetDefaultSubnetLimits()
	for name, counts := range map[string]struct{ actual, expected int }{
		"60 keys beside 20 hosts":       {countHosts(defaults, 1, 60, 20), 21},
		"2 addresses beside 14 hosts":   {countHosts(defaults, 2, 1000, 14), 22},
		"7 addresses beside 9 hosts":    {countHosts(defaults, 7, 1000, 9), 65},
		"40 addresses beside 100 hosts": {countHosts(defaults, 40, 100, 100), 180},
		"4 hosts of 24":                 {countHosts(fourHostLimits, 4, 24, 0), 96},
		"16 hosts of 3":                 {countHosts(defaults, 16, 3, 0), 48},
	} {
		if counts.actual != counts.expected {
			t.Errorf("%s: counted %d nodes, expected %d", name, counts.actual, counts.expected)
		}
	}
	// Nodes extrapolate from their neighborhoods, in which few of these share an address.
	if count := countHosts(defaults, 1000, 10, 5000); count < 14_000 {
		t.Errorf("counted %d of 15,000 nodes, expected at least 14,000", count)
	}
}

func TestJoiningHostEndsNoQuorum(t *testing.T) {
	for sharedCount, limits := range map[int]network.SubnetLimits{4: fourHostLimits, 16: network.GetDefaultSubnetLimits()} {
		previousCount := 0
		for singleCount := range 150 {
			count := countHosts(limits, sharedCount, 96/sharedCount, singleCount)
			if !placement.CanRegainQuorum(count, previousCount) {
				t.Fatalf("host %d beside %d shared ones lowers the count from %d to %d", singleCount, sharedCount, previousCount, count)
			}
			previousCount = count
		}
	}
}

func TestFailedHostEndsNoQuorum(t *testing.T) {
	defaults := network.GetDefaultSubnetLimits()
	for _, nodesPerHost := range []int{2, 4, 10, 24} {
		for sharedCount := 1; sharedCount <= 12; sharedCount++ {
			// The remaining hosts can hold 8 copies, and at most a quarter of the nodes fail.
			for singleCount := max(9-sharedCount, nodesPerHost*(4-sharedCount), 0); singleCount < 80; singleCount++ {
				before, after := countHosts(defaults, sharedCount, nodesPerHost, singleCount), countHosts(defaults, sharedCount-1, nodesPerHost, singleCount)
				if !placement.HasQuorum(after, before) {
					t.Errorf("losing 1 of %d hosts of %d nodes beside %d others lowers the count from %d to %d", sharedCount, nodesPerHost, singleCount, before, after)
				}
			}
		}
	}
}

func TestMinorityHasNoQuorumBeforeItsNodesSetTheirFlags(t *testing.T) {
	status := wire.Status{Density: wire.Density{StoringNodeCount: 18}, KnownNodeCount: 37}
	poll := Poll{Panel: Panel{ListedCount: 18, members: make([]wire.Contact, 18)}, answers: slices.Repeat([]wire.Status{status}, 18)}
	if size := poll.EstimateMeshSize(); poll.HasQuorum(size) {
		t.Errorf("18 of 37 nodes have a quorum of an estimated %d", size)
	}
}

func TestHalfOfEachLargeHostHasNoQuorumBeforeItsNodesSetTheirFlags(t *testing.T) {
	defaults := network.GetDefaultSubnetLimits()
	knownCount, listedCount := countHosts(defaults, 12, 16, 24), countHosts(defaults, 12, 8, 12)
	answers := slices.Repeat([]wire.Status{{KnownNodeCount: uint32(knownCount)}}, listedCount)
	poll := Poll{Panel: Panel{ListedCount: listedCount, members: make([]wire.Contact, listedCount), surplusCount: 12*8 + 12 - listedCount}, answers: answers}
	whole := Panel{ListedCount: knownCount, surplusCount: 12*16 + 24 - knownCount}
	if size := whole.GetSize(); poll.ReachesSize(size) {
		t.Errorf("half of the nodes count as %d, which is a quorum of %+v", listedCount, size)
	}
}
