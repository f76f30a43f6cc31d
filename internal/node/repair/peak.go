package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// meshPeak is the largest size of the mesh within a window. A count also falls when addresses
// weigh less and when nodes drain. Neither is a partition, so both lower the peak too.
type meshPeak struct {
	placement.PeakCount
	// limits are the weights of the observed counts, or zero for the current ones.
	// They change only with a quorum, so the smaller side of a partition gains no weight.
	limits network.SubnetLimits
	// drained are the peers that the observed counts already exclude.
	drained []wire.Contact
}

// observeCensus adds the count at now, and returns the peak in the weights of census.
func (p *meshPeak) observeCensus(census routing.Census, now time.Time) int {
	drained := slices.DeleteFunc(slices.Clone(census.Drained), func(peer wire.Contact) bool { return slices.Contains(p.drained, peer) })
	reachedCount, drainedCount := census.CountWithin(cmp.Or(p.limits, census.Limits), drained)
	if peak := p.ObserveCount(min(reachedCount, census.NodeCount), now) - drainedCount; !placement.HasQuorum(reachedCount, peak) {
		return (peak*census.NodeCount + reachedCount - 1) / reachedCount
	}
	p.SubtractCount(drainedCount)
	p.ScaleCounts(min(census.NodeCount, reachedCount), reachedCount)
	p.limits, p.drained = census.Limits, census.Drained
	return p.ObserveCount(census.NodeCount, now)
}
