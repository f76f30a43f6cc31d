package nearcopy

import (
	"math/bits"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// regionCopyCount nodes of each region hold a record, its owners included. See journal/near-copies.md.
	regionCopyCount = 5
	// A copy stays until surplusRank near nodes are closer, so that churn does not move it back and forth.
	surplusRank = regionCopyCount + 3
	// With under 1/minFarDivisor of its neighbors far, a region has enough owners of every record.
	minFarDivisor = 4
)

// scope decides which records a node keeps. It does no I/O.
//
// A peer is closer to a record than this node if and only if the highest bit of
// their distance to each other is set in the node's distance to the record.
// Element i of a scope is the number of near peers for which that is bit i.
type scope [64]int

// hasRegions reports whether a node with vicinity keeps near copies.
func hasRegions(vicinity routing.Vicinity) bool {
	return vicinity.FarCount >= regionCopyCount && vicinity.FarCount*minFarDivisor >= vicinity.FarCount+len(vicinity.Near)
}

// newScope returns the scope of the node at position self. It ends with the neighborhood.
func newScope(self uint64, vicinity routing.Vicinity) *scope {
	var counts scope
	for _, peer := range vicinity.Near {
		counts[getHighestBit(self^peer.Position)]++
	}
	for bit := len(counts) - vicinity.Depth; bit < len(counts); bit++ {
		counts[bit] = surplusRank
	}
	return &counts
}

// selectPeersToMeasure returns the unmeasured neighbors that can change the records that the node at position self
// fetches, closest first. There are none if the measured ones are all about equally near.
func selectPeersToMeasure(self uint64, vicinity routing.Vicinity) []wire.Contact {
	if vicinity.FarCount < regionCopyCount {
		return nil
	}
	peers := slices.Clone(vicinity.Unmeasured)
	if hasRegions(vicinity) {
		counts := newScope(self, vicinity)
		peers = slices.DeleteFunc(peers, func(peer wire.Contact) bool {
			return counts[getHighestBit(self^peer.Position)] >= regionCopyCount
		})
	}
	routing.SortByDistance(peers, self)
	return peers
}

func getHighestBit(distance uint64) int {
	return bits.Len64(distance >> 1)
}

// intersect returns a scope that covers only what both s and other cover.
func (s *scope) intersect(other *scope) *scope {
	var counts scope
	for bit := range counts {
		counts[bit] = max(s[bit], other[bit])
	}
	return &counts
}

// computeRank returns the number of near peers that are closer to a record at distance.
func (s *scope) computeRank(distance uint64) (rank int) {
	for ; distance != 0; distance &= distance - 1 {
		rank += s[bits.TrailingZeros64(distance)]
	}
	return rank
}

// covers reports whether the node should hold the record at distance. A nil scope covers nothing.
func (s *scope) covers(distance uint64) bool {
	return s != nil && s.computeRank(distance) < regionCopyCount
}

// computeRadius returns the greatest distance that s covers.
func (s *scope) computeRadius() (radius uint64) {
	for mask := uint64(1) << 63; mask != 0; mask >>= 1 {
		if s.covers(radius | mask) {
			radius |= mask
		}
	}
	return radius
}
