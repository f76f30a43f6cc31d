package placement

import (
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// The subnet limits apply to the owners of one record. A count of nodes needs wider
// ones: a mesh may consist of a few hosts with many nodes each, but one host must not
// outweigh the others. See journal/bugs/f36-nodes-that-share-addresses.md.

// meanFactor keeps a limit from falling when 30% of each host's nodes are down.
const meanFactor = 2

// MaxWeightFactor times its limit is the greatest weight of an address or subnet. A table admits no more of its nodes.
const MaxWeightFactor = 16

// ComputeCountLimits returns how many nodes of one address and of one subnet
// count toward the size of the neighborhood whose nodes have addresses.
func ComputeCountLimits(limits network.SubnetLimits, addresses []netip.Addr) network.SubnetLimits {
	subnets, hostSizes, subnetSizes := SubnetCounter{Limits: limits}, map[netip.Prefix]int{}, map[netip.Prefix]int{}
	for _, address := range addresses {
		if subnets.IsLimited(address) {
			hostSizes[wire.GetHostPrefix(address)]++
		}
	}
	limits.PerAddress = widenLimit(limits.PerAddress, hostSizes)
	for host, size := range hostSizes {
		subnetSizes[wire.GetSubnetPrefix(host.Addr())] += min(size, limits.PerAddress)
	}
	limits.PerSubnet = max(widenLimit(limits.PerSubnet, subnetSizes), limits.PerAddress)
	return limits
}

// widenLimit returns the size that enough groups reach to save a record together, or a share of
// the size that at least two reach. Among many groups, their harmonic mean bounds it. Both rules
// change gradually, so that a group that joins or fails cannot end a quorum.
func widenLimit(limit int, groupSizes map[netip.Prefix]int) int {
	sizes := slices.Sorted(maps.Values(groupSizes))
	if len(sizes) == 0 {
		return limit
	}
	reciprocalSum := 0.0
	for _, size := range sizes {
		reciprocalSum += 1 / float64(size)
	}
	bound := max(int(meanFactor*float64(len(sizes))/reciprocalSum), MaxOwnerRank*limit/len(sizes))
	savingGroupCount, widened := (network.SavedCopies+limit-1)/limit, limit
	for groupCount := min(2, savingGroupCount); groupCount <= min(savingGroupCount, len(sizes)); groupCount++ {
		share := math.Sqrt(float64(groupCount) / float64(savingGroupCount))
		widened = max(widened, int(math.Ceil(share*float64(min(sizes[len(sizes)-groupCount], bound)))))
	}
	return min(widened, MaxWeightFactor*min(limit, math.MaxInt32))
}

// FillsNeighborhood reports whether MaxOwnerRank of nodes are within limits.
func FillsNeighborhood[Node any](limits network.SubnetLimits, nodes []Node, getAddress func(Node) netip.Addr) bool {
	subnets, missingCount := SubnetCounter{Limits: limits}, MaxOwnerRank
	for ; missingCount > 0 && len(nodes) >= missingCount; nodes = nodes[1:] {
		if subnets.Admit(getAddress(nodes[0])) {
			missingCount--
		}
	}
	return missingCount == 0
}
