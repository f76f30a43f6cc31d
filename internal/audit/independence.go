package audit

import (
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// Too few chosen IDs to be a crowd can still be a record's only holders. The other
// nodes of its core then lack it, so at most 1/lackingDivisor of a core may, or
// toleratedLackingCount nodes, which allows for newcomers and faulty nodes.
const (
	lackingDivisor        = 4
	toleratedLackingCount = 2
)

// independence says which holders are unlikely to fail together.
type independence struct {
	limits network.SubnetLimits
	// mergesPrivate treats all loopback and private addresses as one host,
	// because one host can have any number of them.
	mergesPrivate bool
	// excludesCrowds counts only the copies that would remain if chosen IDs vanished.
	excludesCrowds bool
}

// selectIndependence ignores the network's limits for a real deletion: a network
// file can relax them until one host holds every copy.
func selectIndependence(request Request, networkLimits network.SubnetLimits) independence {
	if !request.ForDeletion || request.IsRehearsal {
		return independence{limits: networkLimits, excludesCrowds: request.ForDeletion}
	}
	limits := network.GetDefaultSubnetLimits()
	limits.PerSubnet, limits.IncludePrivate = min(limits.PerSubnet, networkLimits.PerSubnet), true
	return independence{limits: limits, mergesPrivate: true, excludesCrowds: true}
}

// inspectCore sets isCoreIncomplete, and returns the unasked members whose core may cover the subject.
func (c *census) inspectCore(inspected *subject) (unasked []int) {
	subnets, coreCount, lackingCount := placement.SubnetCounter{Limits: c.view.SubnetLimits}, 0, 0
	for index := range c.walkClosest(inspected) {
		member, known := &c.view.Members[index], inspected.holdings[index]
		distance := member.Position ^ inspected.id.Position()
		if distance > c.coreLimit {
			break
		}
		switch {
		case member.Liveness == placement.Dead || known == holdingPending:
		case known == holdingUnasked:
			unasked = append(unasked, index)
		case c.isInCrowd[index] || distance > min(member.Status.CoreRadius, member.Status.Radius):
		case !subnets.Admit(member.Address.Addr()): // Placement skips it.
		case known == holdingHeld:
			coreCount++
		case !member.Status.Flags.Has(wire.FlagSyncing | wire.FlagFull | wire.FlagLeaving):
			coreCount, lackingCount = coreCount+1, lackingCount+1
		}
	}
	inspected.isCoreIncomplete = lackingCount > max(toleratedLackingCount, coreCount/lackingDivisor)
	return unasked
}

// countHolders alone decides which holders count. It sets copyCount, unansweredCount and
// hasDependentCopies from the challenges so far, and returns the members that
// could add a copy but have not been asked, closest first. Before any challenge
// it returns at most firstRoundSize. Once the subject has the required copies, it looks no
// further than repair does: past twice the target of members that lack the record.
func (c *census) countHolders(counted *subject, firstRoundSize int) (unasked []int) {
	subnets, rank := placement.SubnetCounter{Limits: c.independence.limits}, 0
	lackingCount := 0
	pendingCount := 0
	counted.copyCount, counted.unansweredCount, counted.hasDependentCopies = 0, 0, false
	for index := range c.walkClosest(counted) {
		if counted.unansweredCount+pendingCount >= placement.MaxOwnerRank {
			break // An outage of the auditor's link would otherwise make each search ask every node.
		}
		member, known := &c.view.Members[index], counted.holdings[index]
		address := member.Address.Addr()
		if c.independence.mergesPrivate && !wire.IsPublic(wire.UntranslateAddress(address)) {
			address = netip.IPv6Loopback()
		}
		isInCrowd := c.isInCrowd[index]
		counted.isCrowded = counted.isCrowded || isInCrowd
		switch {
		case c.failures[index] == failureConclusive || isInCrowd && c.independence.excludesCrowds:
			continue
		case c.failures[index] != failureNone:
			if known != holdingMissing {
				counted.unansweredCount++
			}
			continue
		case known == holdingPending:
			pendingCount++
			continue
		case !subnets.HasRoom(address):
			counted.hasDependentCopies = counted.hasDependentCopies || known == holdingHeld
			continue
		case known == holdingHeld:
			subnets.Add(address)
			counted.copyCount++
			lackingCount = 0
		case known == holdingUnasked:
			unasked = append(unasked, index)
		}
		if known != holdingHeld && !isInCrowd {
			lackingCount++
		}
		isExhausted := counted.copyCount >= c.requiredCopies && lackingCount >= 2*c.view.TargetCopies
		isFirstRoundFull := len(counted.holdings) == 0 && len(unasked) == firstRoundSize
		if !isInCrowd {
			rank++
		}
		if rank == placement.MaxOwnerRank || counted.copyCount == c.getCountLimit() || isFirstRoundFull || isExhausted {
			break
		}
	}
	return unasked
}
