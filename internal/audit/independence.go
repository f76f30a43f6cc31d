package audit

import (
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// independence says which holders are unlikely to fail together.
type independence struct {
	limits network.SubnetLimits
	// mergesPrivate treats all loopback and private addresses as one host,
	// because one host can have any number of them.
	mergesPrivate bool
}

// selectIndependence ignores the network's limits for a real deletion: a network
// file can relax them until one host holds every copy.
func selectIndependence(request Request, networkLimits network.SubnetLimits) independence {
	if !request.ForDeletion || request.IsRehearsal {
		return independence{limits: networkLimits}
	}
	limits := network.GetDefaultSubnetLimits()
	limits.PerSubnet, limits.IncludePrivate = min(limits.PerSubnet, networkLimits.PerSubnet), true
	return independence{limits: limits, mergesPrivate: true}
}

// countHolders alone decides which holders count. It sets copyCount and
// hasDependentCopies from the challenges so far, and returns the members that
// could add a copy but have not been asked, closest first. Before any challenge
// it returns at most firstRoundSize.
func (c *census) countHolders(counted *subject, firstRoundSize int) (unasked []int) {
	subnets, rank := placement.SubnetCounter{Limits: c.independence.limits}, 0
	counted.copyCount, counted.hasDependentCopies = 0, false
	for index := range c.walkClosest(counted) {
		member, holding := &c.view.Members[index], counted.holdings[index]
		address := member.Address.Addr()
		if c.independence.mergesPrivate && !wire.IsPublic(address) {
			address = netip.IPv6Loopback()
		}
		switch {
		case member.Liveness == placement.Dead:
			continue
		case !subnets.HasRoom(address):
			counted.hasDependentCopies = counted.hasDependentCopies || holding == placement.HoldingHeld
			continue
		case holding == placement.HoldingHeld:
			subnets.Add(address)
			counted.copyCount++
		case holding == placement.HoldingUnknown:
			unasked = append(unasked, index)
		}
		isFirstRoundFull := len(counted.holdings) == 0 && len(unasked) == firstRoundSize
		rank++
		if rank == placement.MaxOwnerRank || counted.copyCount == c.view.TargetCopies || isFirstRoundFull {
			break
		}
	}
	return unasked
}
