package placement

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// MaxOwnerRank is the greatest distance rank of an owner outside the core. A lookup reaches that far.
	MaxOwnerRank = wire.MaxReferralCount
	// LastCopyGoal is the count up to which a node that is cut off repairs without limits: it doubles a last copy.
	LastCopyGoal = 2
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
	// HoldingDeclined means that the node declined an offer.
	HoldingDeclined
)

// Plan is what one record needs. Its slices hold indexes into View.Members.
type Plan struct {
	// Holders are the live owners that have the record, closest first.
	Holders []int
	// Inquiries are the owners that have not been asked yet.
	Inquiries []int
	// Lookahead are unasked members beyond the owners. Once a plan has skipped members
	// that lack the record, the inquiries probably lack it too, and asking for one
	// replacement at a time would take a pass for each rank.
	Lookahead []int
	// Offers are the owners that lack the record.
	Offers []int
	// OfferRanks has the wire.OfferItem.Rank of each of Offers.
	OfferRanks []uint8
	// SuspectedCount is the number of owners whose return is awaited.
	SuspectedCount int
	// LastResortCount is the number of trailing Offers whose members must extend their radius.
	LastResortCount int

	// candidates lack the record, and become owners only if the walk finds too few others.
	candidates []int
	// spareCount is the number of passed members that probably take the record, and are no owners.
	spareCount int
	// isConstrained is true once the walk has passed a member that is short of space.
	isConstrained bool
	// margin is the lowest XOR of two values that the walk has compared. No bit below its highest has decided anything.
	margin uint64
}

// GetFreeBits returns the low bits of the record's position that do not affect the plan or its ranks. Records
// that differ only in those, and have equal holdings, have equal plans for one planning node.
func (p *Plan) GetFreeBits() uint64 {
	return 1<<bits.Len64(p.margin>>1) - 1
}

// IsSettled reports whether nothing more can be done for the record now.
func (p *Plan) IsSettled() bool {
	return len(p.Inquiries) == 0 && len(p.Offers) == 0
}

// CountCopies returns the owners that hold the record or have yet to be asked.
func (p *Plan) CountCopies() int {
	return len(p.Holders) + len(p.Inquiries)
}

// IsEndangered reports whether the record is probably unsaved, whatever CountCopies
// says: it has too few known holders, and more of the asked owners lack it than hold it.
func (p *Plan) IsEndangered() bool {
	return len(p.Holders) < network.SavedCopies && len(p.Offers)+len(p.candidates) > len(p.Holders)
}

// IsLastCopy reports whether the record has at most one known holder.
func (p *Plan) IsLastCopy() bool {
	return len(p.Holders) < LastCopyGoal
}

func (p *Plan) countProjectedCopies() int {
	return p.CountCopies() + len(p.Offers)
}

func (p *Plan) addOffer(index int) {
	p.OfferRanks = append(p.OfferRanks, uint8(min(p.countProjectedCopies(), math.MaxUint8)))
	p.Offers = append(p.Offers, index)
}

func (p *Plan) meetsGoal(goal Goal) bool {
	projected := p.countProjectedCopies()
	return projected >= goal.LiveCopies && projected+p.SuspectedCount >= goal.Copies
}

// Goal is the copies that a plan provides besides those of the core.
type Goal struct {
	// Copies includes those of suspected owners, and LiveCopies does not.
	Copies, LiveCopies int
	// ClosestCopies of the closest nodes are owners even if farther ones hold the record.
	ClosestCopies int
	// CountedCopies extends the plan until CountCopies reaches it, even if offers meet the goal. Without
	// it, a record whose holders are farther than the owners that lack it appears to be unsaved.
	CountedCopies int
	// HasLastResort asks nodes to extend their radius, if fewer than ClosestCopies that cover the record take it.
	HasLastResort bool
	// RankedDistance extends the plan as far as ComputeRank needs for a holder at this distance.
	RankedDistance uint64
	// HasBoundedSearch ends the search for farther holders once enough closer members have room for the record.
	HasBoundedSearch bool
}

// GetPublishGoal returns the goal for new content: every copy, now.
func (v *View) GetPublishGoal() Goal {
	return Goal{Copies: v.TargetCopies, LiveCopies: v.TargetCopies, ClosestCopies: network.SavedCopies}
}

// GetRepairGoal returns the goal for stored content. It tolerates short
// absences down to the midpoint between the target and the saved count.
func (v *View) GetRepairGoal() Goal {
	return Goal{Copies: v.TargetCopies, LiveCopies: (v.TargetCopies + network.SavedCopies) / 2, ClosestCopies: network.SavedCopies}
}

// GetCutOffGoal returns the goal of a node that is cut off. Further copies would be surplus after a partition.
func (v *View) GetCutOffGoal() Goal {
	return Goal{Copies: network.SavedCopies, LiveCopies: network.SavedCopies}
}

// PlanRecord finds the owners of the record at position, among the nodes within
// the subnet limits whose radius covers it. They are all nodes whose core covers
// it, the closest ones, and up to the goal first its other holders and then the
// closest nodes that accept it. It overwrites plan and reuses its slices.
func (v *View) PlanRecord(plan *Plan, position uint64, goal Goal, getHolding func(memberIndex int) Holding) {
	*plan = Plan{
		Holders: plan.Holders[:0], Inquiries: plan.Inquiries[:0], Lookahead: plan.Lookahead[:0],
		Offers: plan.Offers[:0], OfferRanks: plan.OfferRanks[:0], candidates: plan.candidates[:0], margin: MaxRadius,
	}
	subnets, coreLimit, distanceRank := SubnetCounter{Limits: v.SubnetLimits}, v.getCoreLimit(), 0
	var previousDistance uint64
	for index := range WalkClosest(len(v.Members), v.getPosition, position) {
		member := &v.Members[index]
		distance, coreRadius := member.Position^position, min(member.Status.CoreRadius, coreLimit)
		// This must list everything with which distance is compared. RankedDistance moves with the planning node's own distance.
		plan.margin = min(plan.margin, distance^previousDistance, cmp.Or(distance^goal.RankedDistance, MaxRadius),
			distance^member.Status.Radius, distance^coreRadius, distance^coreLimit, distance^v.CoreRadius)
		previousDistance = distance
		hasEnoughSpares := v.hasEnoughSpares(plan, goal)
		isSearching := !plan.meetsGoal(goal) && !hasEnoughSpares || plan.CountCopies() < goal.CountedCopies ||
			distance <= goal.RankedDistance && plan.CountCopies() < v.getMaxRank()
		needsLookahead := len(plan.Inquiries) > 0 && len(plan.candidates) > 0 && len(plan.Lookahead) < v.TargetCopies &&
			!hasEnoughSpares
		// A crowd that declines the record cannot end the search within the distance of a core.
		if distanceRank >= MaxOwnerRank && distance > v.CoreRadius {
			isSearching, needsLookahead = false, false
		}
		if !isSearching && !needsLookahead && distance > coreLimit {
			break
		}
		if member.Liveness == Dead || !member.hasOwnSubnet && !subnets.HasRoom(member.Address.Addr()) {
			continue
		}
		distanceRank++
		isIndependent := member.hasOwnSubnet || !subnets.IsLimited(member.Address.Addr())
		plan.isConstrained = plan.isConstrained || member.Status.Flags.Has(wire.FlagNearlyFull|wire.FlagFull) ||
			distance > member.Status.Radius && member.Status.Radius > 0
		switch isCore := distance <= coreRadius; {
		case distance > member.Status.Radius || member.Status.Flags.Has(wire.FlagLeaving):
		case isCore || isSearching:
			candidateCount := len(plan.candidates)
			if v.addMember(plan, index, getHolding(index), isCore, goal) && !member.hasOwnSubnet {
				subnets.Add(member.Address.Addr())
			}
			if isIndependent {
				plan.spareCount += len(plan.candidates) - candidateCount
			}
		case needsLookahead && member.Liveness == Live:
			if getHolding(index) == HoldingUnknown {
				plan.Lookahead = append(plan.Lookahead, index)
			}
			if isIndependent {
				plan.spareCount++
			}
		}
	}
	v.addCandidates(plan, goal, &subnets)
	if goal.HasLastResort && plan.countProjectedCopies()+plan.SuspectedCount < goal.ClosestCopies {
		v.addLastResorts(plan, position, goal, &subnets, getHolding)
		plan.margin = 0
	}
}

// hasEnoughSpares reports whether a bounded search can end. Holders lie beyond many members that lack the record only
// where space is short, or where those members are newer than the copies, which the margin allows for. It does not
// apply while every owner is accounted for, as in the grace period of an outage.
func (v *View) hasEnoughSpares(plan *Plan, goal Goal) bool {
	if !goal.HasBoundedSearch || plan.isConstrained {
		return false
	}
	copyCount := plan.countProjectedCopies() + plan.spareCount
	if len(plan.Holders)+len(plan.Offers)+plan.SuspectedCount < goal.Copies {
		copyCount -= v.TargetCopies / 2
	}
	return copyCount >= goal.LiveCopies && copyCount+plan.SuspectedCount >= goal.Copies
}

// addLastResorts offers the record to the closest members that have room, but too small a radius.
func (v *View) addLastResorts(plan *Plan, position uint64, goal Goal, subnets *SubnetCounter, getHolding func(memberIndex int) Holding) {
	distanceRank := 0
	for index := range WalkClosest(len(v.Members), v.getPosition, position) {
		member := &v.Members[index]
		if member.Liveness != Live {
			continue
		}
		if distanceRank++; distanceRank > MaxOwnerRank || plan.countProjectedCopies()+plan.SuspectedCount >= goal.ClosestCopies {
			return
		}
		// The member at RankedDistance is the planning node, whose own radius no longer covers a record that it hands off.
		distance := member.Position ^ position
		isOutside := member.Status.Radius > 0 && distance > member.Status.Radius && distance != goal.RankedDistance
		if isOutside && !member.Status.Flags.Has(wire.FlagFull|wire.FlagLeaving|wire.FlagSyncing) && getHolding(index) != HoldingDeclined && subnets.Admit(member.Address.Addr()) {
			plan.addOffer(index)
			plan.LastResortCount++
		}
	}
}

// IsRestoringOffer returns the wire.OfferItem.IsRestoring of plan.Offers[offerIndex], for a record that has copyCount copies
// and has had peakHolderCount. It marks one offer for each missing copy, and prefers members that are not nearly full.
func (v *View) IsRestoringOffer(plan *Plan, offerIndex, copyCount, peakHolderCount int) bool {
	getOrder := func(index int) int {
		if v.Members[plan.Offers[index]].Status.Flags.Has(wire.FlagNearlyFull) {
			return len(plan.Offers) + index
		}
		return index
	}
	for index := range plan.Offers {
		if getOrder(index) < getOrder(offerIndex) {
			copyCount++
		}
	}
	if peakHolderCount >= network.SavedCopies {
		return copyCount < network.SavedCopies
	}
	return copyCount < min(peakHolderCount, LastCopyGoal)
}

// NeedsLastResort reports whether too few members with room cover position, so that a last resort is plausible.
func (v *View) NeedsLastResort(position uint64) bool {
	var plan Plan
	v.PlanRecord(&plan, position, Goal{Copies: network.SavedCopies}, func(index int) Holding {
		if v.Members[index].Status.Flags.Has(wire.FlagNearlyFull) {
			return HoldingDeclined
		}
		return HoldingMissing
	})
	return len(plan.Offers) < network.SavedCopies
}

// addMember reports whether a member whose radius covers the record is an owner.
func (v *View) addMember(p *Plan, index int, holding Holding, isCore bool, goal Goal) bool {
	member := &v.Members[index]
	isRequired := isCore || p.countProjectedCopies()+p.SuspectedCount < goal.ClosestCopies
	switch {
	case member.Liveness == Suspected || member.Status.Flags.Has(wire.FlagSyncing):
		if holding != HoldingHeld && holding != HoldingUnknown {
			return false
		}
		p.SuspectedCount++
	case holding == HoldingHeld:
		p.Holders = append(p.Holders, index)
	// A holder beyond that many nodes that lack the record is too unlikely to ask for.
	case holding == HoldingUnknown && (isRequired || len(p.candidates) < 2*v.TargetCopies):
		p.Inquiries = append(p.Inquiries, index)
	case holding == HoldingDeclined || member.Status.Flags.Has(wire.FlagFull):
		return false
	case isRequired:
		p.addOffer(index)
	default:
		p.candidates = append(p.candidates, index)
		return false
	}
	return true
}

// spaceCost is what a node must do to accept a copy, in ascending order of cost.
type spaceCost uint8

const (
	costNone spaceCost = iota
	// costTrim is the deletion of a copy of a record with more copies.
	costTrim
	// costHandOff is a further transfer, because the node has few copies that it may delete.
	costHandOff
	costDeclined
)

func classifySpaceCost(status *wire.Status, rank int) spaceCost {
	switch {
	case !status.Flags.Has(wire.FlagNearlyFull):
		return costNone
	case prioritizeRank(status.RankLimit, rank) == PriorityOptional:
		return costDeclined
	case status.RankLimit >= network.SavedCopies:
		return costTrim
	default:
		return costHandOff
	}
}

// addCandidates offers the record to the closest candidates of the lowest cost.
func (v *View) addCandidates(plan *Plan, goal Goal, subnets *SubnetCounter) {
	for cost := range costDeclined {
		for _, index := range plan.candidates {
			if plan.meetsGoal(goal) {
				return
			}
			member := &v.Members[index]
			if classifySpaceCost(&member.Status, plan.countProjectedCopies()) == cost && subnets.Admit(member.Address.Addr()) {
				plan.addOffer(index)
			}
		}
	}
}
