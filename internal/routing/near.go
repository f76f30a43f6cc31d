package routing

import "github.com/nuvola-mesh/nuvola/internal/placement"

// MayHaveNearCopy reports whether the peer advertises near copies at the distance of target.
// It has one only if it is among the closest to target of the nodes near itself,
// so callers take such peers in order of distance.
func (p *Peer) MayHaveNearCopy(target uint64) bool {
	return p.Status.NearRadius > 0 && p.Position^target <= p.Status.NearRadius
}

// clampNearRadius limits the near radius that the peer at position claims to the neighborhood.
func (t *Table) clampNearRadius(position, claimed uint64) uint64 {
	if !t.isNeighbor(position) {
		return 0
	}
	return min(claimed, placement.MaxRadius>>t.depth)
}
