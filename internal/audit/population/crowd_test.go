package population

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

func drawPositions(random *rand.Rand, count int, center, radius uint64) (positions []uint64) {
	for range count {
		positions = append(positions, center^random.Uint64N(radius))
	}
	return positions
}

// measurePositions returns the positions that are in no crowd.
func measurePositions(positions []uint64) (unmarked []uint64, nodeCount int) {
	var nodes []crawl.Node
	for _, position := range slices.Sorted(slices.Values(positions)) {
		nodes = append(nodes, crawl.Node{Contact: wire.Contact{Position: position}})
	}
	nodeCount = SelectPanel(nodes, network.GetDefaultSubnetLimits()).ListedCount
	for index, isMarked := range MarkCrowds(nodes) {
		if !isMarked {
			unmarked = append(unmarked, nodes[index].Position)
		}
	}
	return unmarked, nodeCount
}

func TestRandomIDsAreCountedAndFormNoCrowd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, honestCount := range []int{0, 1, 8, 20, 300, 50_000} {
		for range min(500, 500_000/max(honestCount, 1)) {
			unmarked, nodeCount := measurePositions(drawPositions(random, honestCount, 0, placement.MaxRadius))
			if nodeCount > honestCount || nodeCount < honestCount*9/10 || len(unmarked) != honestCount {
				t.Fatalf("counted %d of %d random IDs, of which %d are in no crowd", nodeCount, honestCount, len(unmarked))
			}
		}
	}
}

func TestCrowdsAreEnclosedAndNotCounted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, honestCount := range []int{300, 5000} {
		core := placement.ComputeCoreRadius(16, honestCount)
		// The cases share random, so their order must be fixed.
		for _, counts := range []struct{ clumped, spread int }{{16, 0}, {1000, 0}, {0, 160}, {1000, 80}} {
			for range 50 {
				key := random.Uint64()
				chosen := slices.Concat(drawPositions(random, counts.clumped, key, core/64), drawPositions(random, counts.spread, key, core))
				unmarked, nodeCount := measurePositions(append(drawPositions(random, honestCount, 0, placement.MaxRadius), chosen...))
				isMissed := func(position uint64) bool { _, isFound := slices.BinarySearch(unmarked, position); return isFound }
				maxMarkedCount := 5
				if counts.spread > 0 {
					maxMarkedCount = 100
				}
				if nodeCount > honestCount*6/5 || slices.ContainsFunc(chosen, isMissed) || len(unmarked) < honestCount-maxMarkedCount {
					t.Fatalf("%+v: counted %d of %d nodes, and %d in no crowd; expected all chosen IDs and at most %d others in one", counts, nodeCount, honestCount, len(unmarked), maxMarkedCount)
				}
			}
		}
	}
}
