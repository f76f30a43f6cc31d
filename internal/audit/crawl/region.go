package crawl

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// answersPerRegion nodes must all omit a contact to hide it.
	answersPerRegion = 3
	// maxQueriesPerRegion bounds the requests that dead or invented contacts cause.
	maxQueriesPerRegion = 2 * routing.MinNeighborhoodSize
	// A region that is crowdFactor times narrower than the typical one is crowded
	// with chosen IDs. Its members may all lie, so witnessCount nodes around it are asked too.
	crowdFactor  = 4
	witnessCount = 4
	// maxWitnessAttempts silent nodes in a row end the search for one witness.
	maxWitnessAttempts = 2
)

// region is the ID subtree from prefix to prefix|suffixMask.
type region struct {
	members            []*candidate
	prefix, suffixMask uint64
}

// appendRegions appends the largest subtrees of whole that are smaller than a neighborhood.
func appendRegions(regions []region, whole region) []region {
	if len(whole.members) < routing.MinNeighborhoodSize || whole.suffixMask == 0 {
		return append(regions, whole)
	}
	suffixMask := whole.suffixMask >> 1
	upperPrefix := whole.prefix + suffixMask + 1
	middle := sort.Search(len(whole.members), func(index int) bool { return whole.members[index].Position >= upperPrefix })
	regions = appendRegions(regions, region{whole.members[:middle], whole.prefix, suffixMask})
	return appendRegions(regions, region{whole.members[middle:], upperPrefix, suffixMask})
}

// findTypicalMask returns the median suffix mask over the ID space. It sorts regions.
func findTypicalMask(regions []region) uint64 {
	slices.SortStableFunc(regions, func(a, b region) int { return cmp.Compare(b.suffixMask, a.suffixMask) })
	index := 0
	for covered := regions[0].suffixMask; covered < math.MaxUint64/2; covered += regions[index].suffixMask + 1 {
		index++
	}
	return regions[index].suffixMask
}

func (t *traversal) walkClosest(target uint64) iter.Seq[int] {
	return placement.WalkClosest(len(t.candidates), func(index int) uint64 { return t.candidates[index].Position }, target)
}

func (t *traversal) visitRegions(regions []region) {
	typicalMask := findTypicalMask(regions)
	for _, visited := range regions {
		t.visitRegion(visited)
	}
	if t.isWaiting {
		return // Regions that are explored further than others look crowded.
	}
	isCrowded := func(visited region) bool { return visited.suffixMask <= typicalMask/crowdFactor }
	if !slices.ContainsFunc(regions, isCrowded) {
		return
	}
	for _, visited := range regions {
		if isCrowded(visited) {
			t.askWitnesses(visited, typicalMask)
		} else if len(visited.members) < answersPerRegion {
			t.askAdjacentSubtrees(visited)
		}
	}
}

// askWitnesses asks for a crowded region at random positions within one or two
// typical regions, which is a neighborhood. A crowd holds only the positions that it fills.
func (t *traversal) askWitnesses(crowded region, typicalMask uint64) {
	positions := rand.NewPCG(t.suffix, crowded.prefix)
	for witnessIndex := range witnessCount {
		mask := typicalMask<<(witnessIndex%2) | 1
		t.askWitness(crowded.prefix, positions.Uint64()&mask)
	}
}

// askAdjacentSubtrees asks for a region with too few known members in its sibling
// and in its parent's sibling. The nodes closest to it may all belong to a crowd.
func (t *traversal) askAdjacentSubtrees(sparse region) {
	positions := rand.NewPCG(t.suffix, sparse.prefix)
	for witnessIndex := range witnessCount {
		width := (sparse.suffixMask + 1) << (witnessIndex % 2)
		t.askWitness(sparse.prefix, width|positions.Uint64()&(width-1))
	}
}

// askWitness asks the node closest to target^distance for the nodes at target.
func (t *traversal) askWitness(target, distance uint64) {
	attemptCount := 0
	for index := range t.walkClosest(target ^ distance) {
		attemptCount++
		state := t.awaitQuery(newRegionQuery(t.candidates[index], target))
		if state != routing.QueryOverdue && state != routing.QueryFailed || attemptCount == maxWitnessAttempts {
			break
		}
	}
}

func newRegionQuery(peer *candidate, target uint64) query {
	return query{peer, wire.FindNodes{Target: target, Count: wire.MaxNodeCount}}
}

// visitRegion asks members for their own neighborhoods and, if too few of them
// answer, the closest other nodes for the region. Each unanswered request is
// replaced by two, so a run of dead contacts takes logarithmic time.
func (t *traversal) visitRegion(visited region) {
	var counts routing.QueryCounts
	for _, member := range visited.members {
		if member.Status != nil && t.states[newRegionQuery(member, member.Position)] == routing.QueryAnswered {
			counts[routing.QueryAnswered]++
		}
	}
	target, visitedCount := visited.prefix|t.suffix&visited.suffixMask, 0
	for index := range t.walkClosest(target) {
		missingCount := answersPerRegion - counts[routing.QueryAnswered]
		width := missingCount + counts[routing.QueryOverdue] + counts[routing.QueryFailed]
		visitedCount++
		if missingCount <= 0 || counts[routing.QueryUnsent]+counts[routing.QueryPending] >= width || visitedCount > maxQueriesPerRegion {
			break
		}
		next := newRegionQuery(t.candidates[index], target)
		isMember := visitedCount <= len(visited.members)
		if isMember {
			next.request.Target = next.peer.Position
		}
		state := t.states[next]
		if state == routing.QueryUnsent {
			t.selectQuery(next)
		}
		if state != routing.QueryAnswered || !isMember {
			counts[state]++
		}
	}
	// Overdue requests are awaited only while nobody has answered.
	if counts[routing.QueryAnswered] < answersPerRegion && counts[routing.QueryPending] > 0 || counts[routing.QueryAnswered] == 0 && counts[routing.QueryOverdue] > 0 {
		t.isWaiting = true
	}
}
