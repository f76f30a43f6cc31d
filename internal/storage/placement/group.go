package placement

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// A part of a large address or subnet still reaches its limit, so capped counts do not add
// up across a partition. For a quorum, all nodes of a group divide its weight among them.
// See journal/bugs/f196-partition-through-subnets.md.

// With more than maxGroupCount groups, GroupPeaks deletes those without a live node.
const maxGroupCount = 1024

// Group identifies the nodes of an address or subnet, or with CountsHosts the addresses of a subnet.
type Group struct {
	Prefix      netip.Prefix
	CountsHosts bool
}

// GroupPeaks has the sizes that groups of at least 2 members had within a window. Its zero value is empty.
type GroupPeaks struct {
	peaks map[Group]*PeakCount
}

func countGroups(addresses []netip.Addr) map[Group]int {
	sizes := map[Group]int{}
	for _, address := range addresses {
		host, subnet := Group{Prefix: wire.GetHostPrefix(address)}, wire.GetSubnetPrefix(address)
		if sizes[host]++; sizes[host] == 1 {
			sizes[Group{Prefix: subnet, CountsHosts: true}]++
		}
		sizes[Group{Prefix: subnet}]++
	}
	return sizes
}

// ObserveAddresses adds the sizes of the groups of the live nodes, after it has removed the drained ones from all earlier sizes.
// Peaks rise only together with their sum, because those of different times would add up to a mesh that never existed.
func (g *GroupPeaks) ObserveAddresses(live, drained []netip.Addr, window time.Duration, now time.Time) {
	liveSizes, undrainedSizes := countGroups(live), countGroups(slices.Concat(live, drained))
	hasExcess := len(g.peaks) > maxGroupCount
	maps.DeleteFunc(g.peaks, func(group Group, peak *PeakCount) bool {
		peak.SubtractCount(undrainedSizes[group] - liveSizes[group])
		return peak.ObserveCount(0, now) < 2 || hasExcess && liveSizes[group] == 0
	})
	maps.DeleteFunc(liveSizes, func(_ Group, size int) bool { return size < 2 })
	isLargest := g.isTotalReached(liveSizes)
	if isLargest {
		g.peaks = make(map[Group]*PeakCount, len(liveSizes))
	}
	for group, size := range liveSizes {
		if peak := g.peaks[group]; peak != nil {
			peak.ObserveCount(min(size, peak.GetPeak()), now)
		} else if isLargest {
			g.peaks[group] = &PeakCount{Window: window}
			g.peaks[group].ObserveCount(size, now)
		}
	}
}

// isTotalReached reports whether the sum of sizes is at least that of the peaks.
func (g *GroupPeaks) isTotalReached(sizes map[Group]int) bool {
	excess := 0
	for _, size := range sizes {
		excess += size
	}
	for _, peak := range g.peaks {
		excess -= peak.GetPeak()
	}
	return excess >= 0
}

// MultiplySizes multiplies all observed sizes by factor.
func (g *GroupPeaks) MultiplySizes(factor int) {
	for _, peak := range g.peaks {
		peak.ScaleCounts(factor, 1)
	}
}

// WeighNodes returns the weight of the node at each of addresses: its share, among all
// nodes that its address and subnet had at their peaks, of the weight that limits allow those.
func (g *GroupPeaks) WeighNodes(limits network.SubnetLimits, addresses []netip.Addr) []float64 {
	liveSizes := countGroups(addresses)
	getPeakSize := func(group Group) int {
		if peak := g.peaks[group]; peak != nil {
			return max(peak.GetPeak(), liveSizes[group])
		}
		return liveSizes[group]
	}
	// These are sums over the live hosts of each subnet.
	nodeCounts, hostWeights, isAdded := map[netip.Prefix]int{}, map[netip.Prefix]int{}, map[Group]bool{}
	for _, address := range addresses {
		if host, subnet := (Group{Prefix: wire.GetHostPrefix(address)}), wire.GetSubnetPrefix(address); !isAdded[host] {
			isAdded[host] = true
			nodeCounts[subnet] += getPeakSize(host)
			hostWeights[subnet] += min(getPeakSize(host), limits.PerAddress)
		}
	}
	subnets, weights := SubnetCounter{Limits: limits}, slices.Repeat([]float64{1}, len(addresses))
	for index, address := range addresses {
		if !subnets.IsLimited(address) {
			continue
		}
		subnet, hostSize := wire.GetSubnetPrefix(address), getPeakSize(Group{Prefix: wire.GetHostPrefix(address)})
		hosts := Group{Prefix: subnet, CountsHosts: true}
		missingNodeCount, missingHostCount := max(getPeakSize(Group{Prefix: subnet})-nodeCounts[subnet], 0), getPeakSize(hosts)-liveSizes[hosts]
		subnetWeight := float64(hostWeights[subnet]) + min(float64(missingNodeCount), float64(missingHostCount)*float64(limits.PerAddress))
		weights[index] = min(1, float64(limits.PerAddress)/float64(hostSize)) * min(1, float64(limits.PerSubnet)/subnetWeight)
	}
	return weights
}

// TruncateWeight rounds a sum of weights down, ignoring its floating-point error.
func TruncateWeight(weight float64) int {
	const maxRoundingError = 1e-6
	return int(weight + maxRoundingError)
}
