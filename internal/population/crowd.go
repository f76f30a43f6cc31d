// Package population measures a whole mesh from outside: how many nodes it has,
// where chosen IDs crowd it, and whether the observer reaches most of it.
// See journal/partitions.md.
package population

import (
	"math"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/crawl"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// The ID space is counted in at least 8 cells, and in more while the median one keeps minCellCount nodes.
	minCellBits  = 3
	minCellCount = 8
	// About 1 in 30,000 cells of random IDs exceeds maxCellSurprisal, and omitting one is harmless.
	maxCellSurprisal = 8
	// Random IDs exceed maxBallSurprisal around fewer than 1 in 10^9 keys.
	maxBallSurprisal = 25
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

// FindCrowdRadius returns the distance from position below which the members that
// are not dead are too dense for nodeCount random IDs, or 0. members are those of a placement.View.
//
// It takes the least plausible ball and doubles it, because a crowd's edge is
// uncertain. It repeats that beyond the ball, so that a dense crowd cannot hide a wider one.
func FindCrowdRadius(members []placement.Member, position uint64, nodeCount int) (radius uint64) {
	density := float64(nodeCount) / placement.MaxRadius
	getPosition := func(index int) uint64 { return members[index].Position }
	for {
		count, edge, maxSurprisal := 0, uint64(0), 0.0
		for index := range placement.WalkClosest(len(members), getPosition, position) {
			distance := members[index].Position ^ position
			if distance < radius || members[index].Liveness == placement.Dead {
				continue
			}
			mean := density * (float64(distance-radius) + 1)
			if mean > placement.MaxOwnerRank {
				break
			}
			count++
			if surprisal := computeSurprisal(count, mean); surprisal > maxSurprisal {
				edge, maxSurprisal = distance, surprisal
			}
		}
		if maxSurprisal <= maxBallSurprisal {
			return radius
		}
		if edge >= placement.MaxRadius/2 {
			return placement.MaxRadius
		}
		radius = 2*edge + 1
	}
}
