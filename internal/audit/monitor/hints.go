package monitor

import (
	"cmp"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file adds up what nodes say about themselves, none of which can be verified.

const (
	// A node counts with at most outlierFactor times the capacity at the outlierPercentile.
	// That admits the honest spread of 1 to 10 GB, and bounds the effect of up to a tenth of liars.
	outlierFactor     = 2
	outlierPercentile = 90
	// Nodes of e161c7d report nothing. Under minReportCount reports stand for them only if they are from most nodes,
	// because one liar would otherwise set the totals.
	minReportCount = 20
	// maxNodeCapacity keeps the sum over any crawl within an int64.
	maxNodeCapacity = 1 << 44
	// maxReleaseCount bounds the values of a metric label that strangers choose.
	maxReleaseCount = 8
)

// No valid release equals these names, because they have a space.
const (
	releaseUnreported = "not reported"
	releaseOther      = "all others"
)

// getReleasePattern admits the output of "git describe" and Go's module versions, and no markup or control character.
var getReleasePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^[0-9A-Za-z.+_()-]{1,64}$`)
})

// Release is the number of reachable nodes that name one release.
type Release struct {
	Name      string `json:"name"`
	NodeCount int    `json:"node_count"`
}

type hints struct {
	capacityBytes, usedBytes int64
	reportingCount           int
	releases                 []Release
	largestSubnet            netip.Prefix
	largestSubnetSize        int
}

func summarizeHints(liveNodes []crawl.Node, received answers, limits network.SubnetLimits) (summary hints) {
	// Keys are free, so one host weighs no more here than in a node count.
	weighted := population.ExcludeSurplus(liveNodes, limits)
	var reports []*wire.NodeReport
	storingCount := 0
	for _, node := range weighted {
		if node.Status.Flags.Has(wire.FlagLeaving) {
			continue
		}
		storingCount++
		if report := received[node.Contact].Report; report != nil {
			reports = append(reports, report)
		}
	}
	if len(reports) >= minReportCount || 2*len(reports) > storingCount {
		summary.reportingCount = len(reports)
		summary.capacityBytes, summary.usedBytes = estimateStorage(reports, storingCount)
	}
	summary.releases = countReleases(received)
	summary.largestSubnet, summary.largestSubnetSize = findLargestSubnet(listAddresses(liveNodes))
	return summary
}

// estimateStorage extrapolates reports to nodeCount nodes.
func estimateStorage(reports []*wire.NodeReport, nodeCount int) (capacityBytes, usedBytes int64) {
	if len(reports) == 0 {
		return 0, 0
	}
	slices.SortFunc(reports, func(a, b *wire.NodeReport) int { return cmp.Compare(a.CapacityBytes, b.CapacityBytes) })
	typical := reports[(len(reports)-1)*outlierPercentile/100].CapacityBytes
	limit := outlierFactor * min(typical, maxNodeCapacity/outlierFactor)
	for _, report := range reports {
		capacity := min(report.CapacityBytes, limit)
		capacityBytes += int64(capacity)
		usedBytes += int64(min(report.UsedBytes, capacity))
	}
	scale := float64(nodeCount) / float64(len(reports))
	return int64(float64(capacityBytes) * scale), int64(float64(usedBytes) * scale)
}

// countReleases returns the most common releases first.
func countReleases(received answers) (releases []Release) {
	nodeCounts := map[string]int{}
	otherCount := 0
	for _, pong := range received {
		switch {
		case pong.Report == nil:
			nodeCounts[releaseUnreported]++
		case getReleasePattern().MatchString(pong.Report.Release):
			nodeCounts[pong.Report.Release]++
		default:
			otherCount++
		}
	}
	compareNames := func(a, b string) int { return cmp.Or(nodeCounts[b]-nodeCounts[a], cmp.Compare(a, b)) }
	for rank, name := range slices.SortedFunc(maps.Keys(nodeCounts), compareNames) {
		if rank < maxReleaseCount {
			releases = append(releases, Release{name, nodeCounts[name]})
		} else {
			otherCount += nodeCounts[name]
		}
	}
	if otherCount > 0 {
		releases = append(releases, Release{releaseOther, otherCount})
	}
	return releases
}

func listAddresses(nodes []crawl.Node) []netip.Addr {
	addresses := make([]netip.Addr, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address.Addr()
	}
	return addresses
}

// findLargestSubnet returns the /24 or /48 that has the most of addresses.
func findLargestSubnet(addresses []netip.Addr) (largest netip.Prefix, largestSize int) {
	sizes := make(map[netip.Prefix]int, len(addresses))
	for _, address := range addresses {
		subnet := wire.GetSubnetPrefix(address)
		if sizes[subnet]++; sizes[subnet] > largestSize {
			largest = subnet
			largestSize = sizes[subnet]
		}
	}
	return largest, largestSize
}
