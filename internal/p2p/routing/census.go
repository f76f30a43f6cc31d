package routing

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// Census is a node count, with what is needed to compare it with an earlier one.
type Census struct {
	// NodeCount is EstimateStoringNodeCount. It weighs addresses with Limits.
	NodeCount int
	// LiveLimits are the weights of an observer that does not know the peers that are down.
	Limits, LiveLimits network.SubnetLimits
	// Drained are the neighbors that have gone silent after a drain.
	Drained []wire.Contact
	// Addresses are those of the live storing neighbors, surplus ones included.
	Addresses []netip.Addr
	// Depth is the length of the neighborhood's prefix.
	Depth int
}

// TakeCensus returns the census at now.
func (t *Table) TakeCensus(now time.Time) Census {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	census := Census{NodeCount: t.combineCounts(t.measureDensity(now), t.listVoters(now)), Limits: t.countLimits, Depth: t.depth}
	var liveAddresses []netip.Addr
	for _, peer := range t.getPrefixPeers(t.self, t.depth) {
		if peer.IsUsable(now) {
			if liveAddresses = append(liveAddresses, peer.getHost()); peer.isStoring() && !peer.isReplaced {
				census.Addresses = append(census.Addresses, peer.getHost())
			}
		} else if peer.Status.IsDraining() {
			census.Drained = append(census.Drained, peer.Contact)
		}
	}
	census.LiveLimits = placement.ComputeCountLimits(t.limits, liveAddresses)
	return census
}

// weighNeighbors returns the weight under limits of the node and its live storing neighbors, and the weight that others would add.
func (c Census) weighNeighbors(limits network.SubnetLimits, others []wire.Contact) (liveWeight, addedWeight int) {
	subnets := placement.SubnetCounter{Limits: limits}
	subnets.Limits.IncludePrivate = c.Limits.IncludePrivate
	for _, address := range c.Addresses {
		if subnets.Admit(address) {
			liveWeight++
		}
	}
	for _, contact := range others {
		if subnets.Admit(contact.Address.Addr()) {
			addedWeight++
		}
	}
	return liveWeight + 1, addedWeight
}

// CountWithin returns what NodeCount would be under limits, and what the silent neighbors would add to that.
func (c Census) CountWithin(limits network.SubnetLimits, silent []wire.Contact) (nodeCount, silentCount int) {
	currentWeight, _ := c.weighNeighbors(c.Limits, nil)
	liveWeight, silentWeight := c.weighNeighbors(limits, silent)
	return max(c.NodeCount*liveWeight/currentWeight, 1), c.NodeCount * silentWeight / currentWeight
}

// CountShares is like CountWithin, but an address or subnet weighs only as much as the live share of its size in groups.
func (c Census) CountShares(limits network.SubnetLimits, groups *placement.GroupPeaks) int {
	currentWeight, _ := c.weighNeighbors(c.Limits, nil)
	limits.IncludePrivate = c.Limits.IncludePrivate
	liveWeight := 1.0
	for _, weight := range groups.WeighNodes(limits, c.Addresses) {
		liveWeight += weight
	}
	return max(c.NodeCount*placement.TruncateWeight(liveWeight)/currentWeight, 1)
}
