package monitor

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A new grid has minRegionSize to twice as many nodes per region, which is under one record's holders.
	minRegionSize = 8
	// A grid stays while its regions have between these sizes, so that an outage does not restart a scan.
	minKeptRegionSize, maxKeptRegionSize = 5, 24
	// A region is suspect if it has kept under this share of its nodes, or has under this share of the mean.
	suspectShare = 0.5
	// Random IDs leave 4% of the regions that sparse. After the first round, the mean counts with this weight.
	laterMeanWeight = 0.5
)

// grid divides the ID space into regions: the subtrees whose IDs share their first depth bits.
type grid struct {
	depth int
}

// fitGrid returns the grid for nodeCount nodes, which is previous if that still fits.
func fitGrid(previous grid, nodeCount int) grid {
	if size := nodeCount >> previous.depth; size >= minKeptRegionSize && size <= maxKeptRegionSize {
		return previous
	}
	return grid{max(bits.Len(uint(nodeCount/minRegionSize))-1, 0)}
}

func (g grid) countRegions() int { return 1 << g.depth }

func (g grid) getRegion(position uint64) int { return int(position >> (64 - g.depth)) }

func (g grid) countNodes(nodes []crawl.Node) []int {
	nodeCounts := make([]int, g.countRegions())
	for _, node := range nodes {
		nodeCounts[g.getRegion(node.Position)]++
	}
	return nodeCounts
}

// listSuspectRegions returns the regions that may have lost all holders of some record, the most likely first.
// A node that has restarted may have an empty disk, so it counts as gone.
func (g grid) listSuspectRegions(previous, current []crawl.Node) (suspects []int) {
	uptimes := make(map[wire.Contact]uint32, len(current))
	for _, node := range current {
		uptimes[node.Contact] = node.Status.Uptime
	}
	remaining := slices.DeleteFunc(slices.Clone(previous), func(node crawl.Node) bool {
		uptime, isLive := uptimes[node.Contact]
		return !isLive || uptime < node.Status.Uptime
	})
	previousCounts := g.countNodes(previous)
	remainingCounts := g.countNodes(remaining)
	meanCount := float64(len(current)) / float64(g.countRegions())
	if len(previous) > 0 {
		meanCount *= laterMeanWeight
	}
	shares := make([]float64, g.countRegions())
	for region, nodeCount := range g.countNodes(current) {
		shares[region] = float64(nodeCount) / meanCount
		if previousCounts[region] > 0 {
			shares[region] = min(shares[region], float64(remainingCounts[region])/float64(previousCounts[region]))
		}
		if shares[region] < suspectShare {
			suspects = append(suspects, region)
		}
	}
	slices.SortStableFunc(suspects, func(a, b int) int { return cmp.Compare(shares[a], shares[b]) })
	return suspects
}
