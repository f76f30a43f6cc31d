package population

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/crawl"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func drawPositions(random *rand.Rand, count int, center, radius uint64) (positions []uint64) {
	for range count {
		positions = append(positions, center^random.Uint64N(radius))
	}
	return positions
}

func measurePositions(positions []uint64) (members []placement.Member, nodeCount int) {
	var nodes []crawl.Node
	for _, position := range slices.Sorted(slices.Values(positions)) {
		contact := wire.Contact{Position: position}
		nodes, members = append(nodes, crawl.Node{Contact: contact}), append(members, placement.Member{Contact: contact})
	}
	return members, SelectPanel(nodes).ListedCount
}

func TestRandomIDsAreCountedAndFormNoCrowd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, honestCount := range []int{0, 1, 8, 20, 300, 50_000} {
		for range min(500, 50_000/max(honestCount, 1)) {
			members, nodeCount := measurePositions(drawPositions(random, honestCount, 0, placement.MaxRadius))
			if nodeCount > honestCount || nodeCount < honestCount*9/10 {
				t.Fatalf("counted %d of %d random IDs", nodeCount, honestCount)
			}
			for range honestCount {
				if radius := FindCrowdRadius(members, random.Uint64(), nodeCount); radius > 0 {
					t.Fatalf("found a crowd of radius %x among %d random IDs", radius, honestCount)
				}
			}
		}
	}
}

func TestCrowdsAreEnclosedAndNotCounted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, honestCount := range []int{300, 5000} {
		core := placement.ComputeCoreRadius(16, honestCount)
		for name, counts := range map[string]struct{ clumped, spread int }{
			"few": {16, 0}, "clumped": {1000, 0}, "spread": {0, 160}, "a clump inside a wider crowd": {1000, 80},
		} {
			for range 50 {
				key := random.Uint64()
				chosen := slices.Concat(drawPositions(random, counts.clumped, key, core/64), drawPositions(random, counts.spread, key, core))
				members, nodeCount := measurePositions(append(drawPositions(random, honestCount, 0, placement.MaxRadius), chosen...))
				radius := FindCrowdRadius(members, key, nodeCount)
				if nodeCount > honestCount*6/5 || slices.ContainsFunc(chosen, func(position uint64) bool { return position^key >= radius }) {
					t.Fatalf("%s: counted %d of %d nodes, and a crowd radius of %.2f cores", name, nodeCount, honestCount, float64(radius)/float64(core))
				}
			}
		}
	}
}
