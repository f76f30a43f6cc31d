package repair

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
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
	// groups has the sizes of the addresses and subnets within a neighborhood of groupDepth, without groupDrained.
	groups       placement.GroupPeaks
	groupDepth   int
	groupDrained []wire.Contact
}

// meshShare is the part of a mesh that a node reaches.
type meshShare struct {
	reachedCount, knownCount int
}

func (s meshShare) isQuorum() bool { return placement.HasQuorum(s.reachedCount, s.knownCount) }

func subtractContacts(contacts, excluded []wire.Contact) []wire.Contact {
	return slices.DeleteFunc(slices.Clone(contacts), func(peer wire.Contact) bool { return slices.Contains(excluded, peer) })
}

// observeCensus adds the count at now, and returns the reached share of the peak in the weights of census.
func (p *meshPeak) observeCensus(census routing.Census, now time.Time) meshShare {
	p.observeGroups(census, now)
	limits := cmp.Or(p.limits, census.Limits)
	liveCount, drainedCount := census.CountWithin(limits, subtractContacts(census.Drained, p.drained))
	share := meshShare{census.CountShares(limits, &p.groups), p.ObserveCount(min(liveCount, census.NodeCount), now) - drainedCount}
	if !share.isQuorum() {
		return meshShare{share.reachedCount * census.NodeCount / liveCount, (share.knownCount*census.NodeCount + liveCount - 1) / liveCount}
	}
	reachedCount := census.CountShares(census.Limits, &p.groups)
	p.SubtractCount(drainedCount)
	p.ScaleCounts(min(reachedCount, share.reachedCount), share.reachedCount)
	p.limits, p.drained = census.Limits, census.Drained
	return meshShare{reachedCount, p.ObserveCount(census.NodeCount, now)}
}

func (p *meshPeak) observeGroups(census routing.Census, now time.Time) {
	if census.Depth > p.groupDepth {
		p.groups = placement.GroupPeaks{} // The nodes that have left the neighborhood are no loss.
	} else {
		p.groups.MultiplySizes(1 << (p.groupDepth - census.Depth))
	}
	var drained []netip.Addr
	for _, peer := range subtractContacts(census.Drained, p.groupDrained) {
		drained = append(drained, peer.Address.Addr())
	}
	subnets := placement.SubnetCounter{Limits: census.Limits}
	limited := slices.DeleteFunc(slices.Clone(census.Addresses), func(address netip.Addr) bool { return !subnets.IsLimited(address) })
	p.groups.ObserveAddresses(limited, drained, p.Window, now)
	p.groupDepth, p.groupDrained = census.Depth, census.Drained
}
