// Package population measures a whole mesh from outside: how many nodes it has,
// where chosen IDs crowd it, and whether the observer reaches most of it.
// See journal/partitions.md.
package population

import (
	"math"
	"slices"
	"sort"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// The ID space is counted in at least 8 cells, and in more while the median one keeps minCellCount nodes.
	minCellBits  = 3
	minCellCount = 8
	// About 1 in 30,000 cells of random IDs exceeds maxCellSurprisal, and omitting one is harmless.
	maxCellSurprisal = 8
	// Some subtree of 50,000 random IDs exceeds maxSubtreeSurprisal in under 1 of 10,000 meshes.
	maxSubtreeSurprisal = 22
	// Next to a proven crowd, less evidence suffices.
	maxSiblingSurprisal = 3
)

// computeSurprisal returns the Chernoff exponent of a Poisson count: it is at
// least count with a probability below exp(-surprisal).
func computeSurprisal(count int, mean float64) float64 {
	observed := float64(count)
	if observed <= mean {
		return 0
	}
	return observed*math.Log(observed/mean) - (observed - mean)
}

func countCells(nodes []crawl.Node, cellBits int) []int {
	counts := make([]int, 1<<cellBits)
	for _, node := range nodes {
		counts[node.Position>>(64-cellBits)]++
	}
	return counts
}

func selectCellBits(nodes []crawl.Node) int {
	for cellBits := minCellBits; ; cellBits++ {
		counts := countCells(nodes, cellBits+1)
		if slices.Sort(counts); counts[len(counts)/2] < minCellCount {
			return cellBits
		}
	}
}

// excludeCrowds returns the nodes of the cells whose population is plausible, and
// their number extrapolated to the whole ID space.
func excludeCrowds(nodes []crawl.Node) (contacts []wire.Contact, nodeCount int) {
	cellBits := selectCellBits(nodes)
	counts := countCells(nodes, cellBits)
	included, sum := slices.Sorted(slices.Values(counts)), len(nodes)
	for computeSurprisal(included[len(included)-1], float64(sum)/float64(len(included))) > maxCellSurprisal {
		included, sum = included[:len(included)-1], sum-included[len(included)-1]
	}
	for _, node := range nodes {
		if counts[node.Position>>(64-cellBits)] <= included[len(included)-1] {
			contacts = append(contacts, node.Contact)
		}
	}
	return contacts, sum * len(counts) / len(included)
}

// MarkCrowds reports, for each of nodes, whether its part of the ID space is too dense for
// random IDs. nodes must be in ascending order of position.
//
// It widens each implausible subtree, because a crowd's edge is uncertain.
// It repeats that without the marked nodes, so that a dense crowd cannot hide a wider one.
func MarkCrowds(nodes []crawl.Node) []bool {
	_, nodeCount := excludeCrowds(nodes)
	isMarked := make([]bool, len(nodes))
	for {
		var positions []uint64
		for index, node := range nodes {
			if !isMarked[index] {
				positions = append(positions, node.Position)
			}
		}
		crowds, _ := findCrowds(positions, placement.MaxRadius, float64(nodeCount))
		if len(crowds) == 0 {
			return isMarked
		}
		for _, crowd := range crowds {
			crowd = widenCrowd(crowd, positions, nodeCount)
			index := sort.Search(len(nodes), func(index int) bool { return nodes[index].Position >= crowd.prefix })
			for ; index < len(nodes) && nodes[index].Position <= crowd.prefix|crowd.suffixMask; index++ {
				isMarked[index] = true
			}
		}
	}
}

// subtree is the positions from prefix to prefix|suffixMask.
type subtree struct {
	prefix, suffixMask uint64
}

func (s subtree) getParent() subtree {
	parentMask := s.suffixMask<<1 | 1
	return subtree{s.prefix &^ parentMask, parentMask}
}

// widenCrowd returns the crowd's parent, or a higher ancestor for as long as that adds a dense sibling.
func widenCrowd(crowd subtree, positions []uint64, nodeCount int) subtree {
	for crowd = crowd.getParent(); crowd.suffixMask < placement.MaxRadius; crowd = crowd.getParent() {
		siblingPrefix := crowd.prefix ^ (crowd.suffixMask + 1)
		start, _ := slices.BinarySearch(positions, siblingPrefix)
		end := sort.Search(len(positions), func(index int) bool { return positions[index] > siblingPrefix|crowd.suffixMask })
		if computeSurprisal(end-start, float64(nodeCount)*float64(crowd.suffixMask)/placement.MaxRadius) <= maxSiblingSurprisal {
			break
		}
	}
	return crowd
}

// findCrowds returns the disjoint subtrees that together exceed
// maxSubtreeSurprisal by the most. positions are those of one subtree, which should have mean of them.
func findCrowds(positions []uint64, suffixMask uint64, mean float64) (crowds []subtree, excess float64) {
	if len(positions) < 2 {
		return nil, 0
	}
	if suffixMask > 0 {
		middle, _ := slices.BinarySearch(positions, positions[0]&^suffixMask+suffixMask>>1+1)
		for _, half := range [][]uint64{positions[:middle], positions[middle:]} {
			halfCrowds, halfExcess := findCrowds(half, suffixMask>>1, mean/2)
			crowds, excess = append(crowds, halfCrowds...), excess+halfExcess
		}
	}
	// One node is not counted, because every node lies in arbitrarily small subtrees.
	if wholeExcess := computeSurprisal(len(positions)-1, mean) - maxSubtreeSurprisal; wholeExcess > excess {
		return []subtree{{positions[0] &^ suffixMask, suffixMask}}, wholeExcess
	}
	return crowds, excess
}
