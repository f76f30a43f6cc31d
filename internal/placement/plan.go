package placement

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// MaxOwnerRank is the greatest distance rank of an owner. A lookup reaches that far.
	MaxOwnerRank = wire.MaxReferralCount
	// handOffSlack is the copies above the saved count that an eviction leaves,
	// so that one failure right after it does not unsave the record.
	handOffSlack = 2
	// A view is crowded if 1 in crowdedDivisor of its live members is short of space.
	crowdedDivisor = 3
	// In a crowded view only the closest displacingCount nodes displace a holder,
	// so that the first wave of a lookup still finds the record.
	displacingCount = network.SavedCopies / 2
)

// Liveness is what the planning party knows about a node's availability.
type Liveness uint8

const (
	// Live nodes answer.
	Live Liveness = iota
	// Suspected nodes stopped answering recently and may return with their records.
	Suspected
	// Dead nodes have been silent for long, or are banned.
	Dead
)

// Holding is what the planning party knows about one node's copy of one record.
type Holding uint8

const (
	// HoldingUnknown means that the node has not been asked.
	HoldingUnknown Holding = iota
	// HoldingHeld means that the node has the record.
	HoldingHeld
	// HoldingMissing means that the node lacks the record.
	HoldingMissing
	// HoldingDeclined means that the node declined an offer that was not urgent.
	HoldingDeclined
	// HoldingDeclinedUrgent means that the node declined an urgent offer.
	HoldingDeclinedUrgent
)

// Member is a node as placement sees it.
type Member struct {
	wire.Contact
	Status   wire.Status
	Liveness Liveness
}

// View is the nodes that the planning party knows, and the network's parameters.
type View struct {
	// Members is in ascending order of position.
	Members      []Member
	TargetCopies int
	SubnetLimits network.SubnetLimits

	isCrowded bool
}

// UpdateCrowding decides from the members' status whether space is scarce. If it
// is, plans prefer existing holders to closer newcomers: a displaced holder keeps
// its in-radius copy, and such surplus would take the space that repair needs.
func (v *View) UpdateCrowding() {
	liveCount, constrainedCount := 0, 0
	for index := range v.Members {
		if member := &v.Members[index]; member.Liveness == Live {
			liveCount++
			if member.Status.Flags.Has(wire.FlagNearlyFull) || member.Status.Radius < MaxRadius {
				constrainedCount++
			}
		}
	}
	v.isCrowded = constrainedCount*crowdedDivisor >= liveCount
}

// Plan is what one record needs. Its slices hold indexes into View.Members, closest first.
type Plan struct {
	// Holders are the live owners that have the record.
	Holders []int
	// Inquiries are the owners that have not been asked yet.
	Inquiries []int
	// Lookahead are unasked members beyond the owners. Once a plan has skipped members
	// that lack the record, the inquiries probably lack it too, and asking for one
	// replacement at a time would take a pass for each rank.
	Lookahead []int
	// Offers are the owners that lack the record.
	Offers []int
	// IsUrgent is true if the offers need the reserve of nearly full nodes.
	IsUrgent bool
	// SuspectedCount is the number of owners whose return is awaited.
	SuspectedCount int

	// deferred members have room, and reserve members are nearly full. Both lack
	// the record, and become owners only if the walk finds too few others.
	deferred, reserve []int
}

// IsSettled reports whether nothing more can be done for the record now.
func (p *Plan) IsSettled() bool {
	return len(p.Inquiries) == 0 && len(p.Offers) == 0
}

func (p *Plan) countProjectedCopies() int {
	return p.CountCopies() + len(p.Offers)
}

// Goal is how hard a plan tries.
type Goal struct {
	// LiveCopies is the count below which suspected owners are replaced at once.
	LiveCopies int
	// ClosestCopies of the closest nodes are owners even if they are nearly full.
	ClosestCopies int
	// UrgentCopies is the count below which further nearly full nodes are used.
	UrgentCopies int
}

// GetMinCopies returns the fewest other copies that allow an eviction where
// the target is unreachable.
func (v *View) GetMinCopies() int {
	return min(v.TargetCopies, network.SavedCopies+handOffSlack)
}

// GetPublishGoal returns the goal for new content: every copy, now. A nearly
// full node takes the records closest to it, where lookups start, and hands off
// its farthest in turn. The other copies go only where there is room.
func (v *View) GetPublishGoal() Goal {
	return Goal{LiveCopies: v.TargetCopies, ClosestCopies: v.GetMinCopies(), UrgentCopies: v.GetMinCopies()}
}

// GetRepairGoal returns the goal for stored content. It tolerates short
// absences down to the midpoint between the target and the saved count.
func (v *View) GetRepairGoal() Goal {
	return Goal{LiveCopies: (v.TargetCopies + network.SavedCopies) / 2, UrgentCopies: v.GetMinCopies()}
}

// GetHandOffGoal returns the goal for content that the planning node wants to
// evict. A node whose reserve it uses may evict in turn. That chain ends, because
// each step shrinks a radius, and it frees space where a record has spare copies.
func (v *View) GetHandOffGoal() Goal {
	return Goal{LiveCopies: v.TargetCopies, UrgentCopies: v.GetMinCopies()}
}

// PlanRecord finds the owners of the record at position: the closest nodes
// within the subnet limits whose radius covers it, and that hold it or have
// room for it. It overwrites plan and reuses its slices.
func (v *View) PlanRecord(plan *Plan, position uint64, goal Goal, getHolding func(memberIndex int) Holding) {
	*plan = Plan{
		Holders: plan.Holders[:0], Inquiries: plan.Inquiries[:0], Lookahead: plan.Lookahead[:0], Offers: plan.Offers[:0],
		deferred: plan.deferred[:0], reserve: plan.reserve[:0],
	}
	subnets := SubnetCounter{Limits: v.SubnetLimits}
	rank := 0
	for index := range WalkClosest(len(v.Members), v.getPosition, position) {
		member := &v.Members[index]
		if member.Liveness == Dead || !subnets.HasRoom(member.Address.Addr()) {
			continue
		}
		rank++
		if rank > MaxOwnerRank {
			break
		}
		if member.Position^position > member.Status.Radius || member.Status.Flags.Has(wire.FlagLeaving) {
			continue
		}
		if v.isGoalMet(plan, goal) {
			if member.Liveness == Live && getHolding(index) == HoldingUnknown {
				plan.Lookahead = append(plan.Lookahead, index)
			}
		} else if v.addMember(plan, index, getHolding(index), goal) {
			subnets.Add(member.Address.Addr())
		}
		needsLookahead := len(plan.Inquiries) > 0 && len(plan.deferred)+len(plan.reserve) > 0 && len(plan.Lookahead) < v.TargetCopies
		if v.isGoalMet(plan, goal) && !needsLookahead {
			break
		}
	}
	v.addFallbackOwners(plan, goal, &subnets)
}

func (v *View) isGoalMet(plan *Plan, goal Goal) bool {
	projected := plan.countProjectedCopies()
	return projected >= goal.LiveCopies && projected+plan.SuspectedCount >= v.TargetCopies
}

func (v *View) addFallbackOwners(plan *Plan, goal Goal, subnets *SubnetCounter) {
	for _, index := range plan.deferred {
		if !v.isGoalMet(plan, goal) && subnets.Admit(v.Members[index].Address.Addr()) {
			plan.Offers = append(plan.Offers, index)
		}
	}
	for _, index := range plan.reserve {
		if plan.countProjectedCopies() < goal.UrgentCopies && subnets.Admit(v.Members[index].Address.Addr()) {
			plan.Offers, plan.IsUrgent = append(plan.Offers, index), true
		}
	}
}

func (v *View) getPosition(index int) uint64 {
	return v.Members[index].Position
}

// addMember reports whether a member whose radius covers the record is an owner.
func (v *View) addMember(p *Plan, index int, holding Holding, goal Goal) bool {
	flags := v.Members[index].Status.Flags
	switch {
	case v.Members[index].Liveness == Suspected || flags.Has(wire.FlagSyncing):
		if holding != HoldingHeld && holding != HoldingUnknown {
			return false
		}
		p.SuspectedCount++
	case holding == HoldingHeld:
		p.Holders = append(p.Holders, index)
	case holding == HoldingUnknown && len(p.deferred) >= v.TargetCopies:
		p.deferred = append(p.deferred, index) // A holder this far out is too unlikely to ask for.
		return false
	case holding == HoldingUnknown:
		p.Inquiries = append(p.Inquiries, index)
	case holding == HoldingDeclinedUrgent || flags.Has(wire.FlagFull):
		return false
	case p.countProjectedCopies() < goal.ClosestCopies:
		p.Offers, p.IsUrgent = append(p.Offers, index), true
	case holding == HoldingDeclined || flags.Has(wire.FlagNearlyFull):
		p.reserve = append(p.reserve, index)
		return false
	case v.isCrowded && p.countProjectedCopies() >= displacingCount:
		p.deferred = append(p.deferred, index)
		return false
	default:
		p.Offers = append(p.Offers, index)
	}
	return true
}

// ComputeOfferDelay returns how long the holder at position waits before it
// makes a plan's offers. The closest holder goes first. The others are
// standbys, in groups of 4, which usually find that the record has arrived.
func (v *View) ComputeOfferDelay(plan *Plan, position uint64) time.Duration {
	const (
		groupSize    = 4
		standbyDelay = 20 * time.Second
		// shortStandbyDelay applies below the copies that repair keeps at all times.
		shortStandbyDelay = 4 * time.Second
	)
	turn := slices.IndexFunc(plan.Holders, func(index int) bool { return v.Members[index].Position == position })
	if turn < 0 {
		turn = len(plan.Holders)
	}
	group := time.Duration((turn + groupSize - 1) / groupSize)
	if plan.CountCopies() < v.GetRepairGoal().LiveCopies {
		return group * shortStandbyDelay
	}
	return group * standbyDelay
}
