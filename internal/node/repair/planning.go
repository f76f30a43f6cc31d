package repair

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// newRecordDelay leaves the bridge time to reach a new record's other owners.
	newRecordDelay = 10 * time.Second
	// While records keep arriving, their first plans are newRecordBatchInterval apart. Each costs an inventory with
	// every partner, however few records it has.
	newRecordBatchInterval = 20 * time.Second
	// inheritedRecordDelay lets a restarted node probe its stored table, whose peers count as silent until then.
	inheritedRecordDelay = 5 * time.Second
	// inquiryDelay is how long offers wait for feeds: one pass reads them, and the next has the answers.
	inquiryDelay = 2 * passInterval
)

// pass is one round of planning and dispatching. Its methods run under the Repairer's mutex.
type pass struct {
	Summary
	now   time.Time
	state *commitment.State
	// unexplored is the position of a record outside every region that is due for planning, or nil.
	unexplored *uint64
	// repairRate is the sum of the pages' rates.
	repairRate float64
	// cost is the work so far, in the unit of maxPassCost.
	cost int
	// nextTime is when the next pass is needed.
	nextTime time.Time
}

// advanceDeadline moves deadline forward to instant, if that is earlier.
func advanceDeadline(deadline *time.Time, instant time.Time) {
	if instant.Before(*deadline) {
		*deadline = instant
	}
}

// planPages plans the due pages in rotation, and sums the results of all pages.
func (r *Repairer) planPages(current *pass) {
	list := &r.pages
	list.isUrgent = current.IsCutOff
	for visitedCount := 0; visitedCount < len(list.pages) && current.cost < maxPassCost; visitedCount++ {
		if !current.now.Before(list.pages[list.cursor].dueTime) {
			r.planPage(current, list.cursor)
			current.cost += pageCost
		}
		list.cursor = (list.cursor + 1) % len(list.pages)
	}
	for _, planned := range list.pages {
		current.BelowTargetCount += planned.belowTargetCount
		current.BelowSavedCount += planned.belowSavedCount
		current.unconfirmedCount += planned.unconfirmedCount
		current.endangeredCount += planned.endangeredCount
		current.repairRate += planned.repairRate
		advanceDeadline(&current.nextTime, planned.dueTime)
	}
}

func (r *Repairer) planPage(current *pass, index int) {
	entries := r.pages.refreshPage(index, current.now)
	planned, now := r.pages.pages[index], r.pages.encodeTime(current.now)
	planned.dueTime = current.now.Add(idlePassInterval)
	planned.belowTargetCount, planned.belowSavedCount, planned.unpaced, planned.repairRate = 0, 0, 0, 0
	planned.unconfirmedCount, planned.endangeredCount = 0, 0
	var departing slotSet
	for slot := range planned.used.listSlots() {
		if planned.records[slot].distance > r.plannedRadius {
			departing |= 1 << slot
		}
	}
	for index := range planned.holdings {
		known := &planned.holdings[index]
		known.served = (known.served | known.held | known.declined) & departing
		known.markStaleSlots()
		known.inquiries, known.offers, known.consulted = 0, 0, 0
	}
	dueSlots := make([]slotSet, len(r.regions))
	for slot := range planned.used.listSlots() {
		tracked, position := &planned.records[slot], entries[slot].ID.Position()
		tracked.readiness = placement.HandOffPending
		isDeparting := tracked.distance > r.plannedRadius
		firstPlanTime := tracked.arrivalTime + timestamp(tracked.firstPlanDelay)
		isRemotePlanDue := tracked.remotePlanTime == 0 || now >= tracked.remotePlanTime.addDuration(remotePlanInterval)
		switch neighborhood := r.findRegion(position); {
		case IsReplaced(entries[slot], current.state):
			tracked.readiness = placement.HandOffReady // No peer accepts it. The radius may pass it, but no holder confirms its deletion.
		case !r.Archive.IsProvable(entries[slot], current.state):
		case !isDeparting && now < firstPlanTime:
			advanceDeadline(&planned.dueTime, r.pages.decodeTime(firstPlanTime))
		case neighborhood != nil:
			dueSlots[slices.Index(r.regions, neighborhood)] |= 1 << slot
		case (isDeparting || isRemotePlanDue) && !current.IsCutOff:
			current.unexplored, planned.dueTime = new(position), current.now
		}
	}
	for regionIndex, slots := range dueSlots {
		for slots != 0 {
			slots &^= r.planRecords(current, r.regions[regionIndex], planned, slots)
			current.cost++
		}
	}
	planned.holdings = slices.DeleteFunc(planned.holdings, func(known holdings) bool { return known.consulted == 0 })
	if len(planned.holdings) < cap(planned.holdings)/2 {
		planned.holdings = slices.Clone(planned.holdings)
	}
}

// IsReplaced reports whether the state has another block at the number of entry.
func IsReplaced(entry store.Entry, state *commitment.State) bool {
	number, isUnproven := replication.GetUnprovenNumber(entry)
	hash, isRecent := state.GetSignedHash(number)
	return isUnproven && isRecent && content.BlockID(hash) != entry.ID
}

// findOwners plans the record at distance from the node, into the region's plan.
func (r *Repairer) findOwners(neighborhood *region, distance uint64, isCutOff bool, getHolding func(*partner) placement.Holding) *placement.Plan {
	plan := &neighborhood.plan
	// planRecord takes the members that lack the record and have one of skippedFlags for declining it.
	planRecord := func(goal placement.Goal, skippedFlags wire.Flags) (hasSkipped bool) {
		goal.RankedDistance, goal.CountedCopies = distance, goal.ClosestCopies
		goal.HasBoundedSearch = !isCutOff
		goal.HasLastResort = distance <= r.plannedRadius || r.IsDraining
		neighborhood.PlanRecord(plan, r.Self.Position^distance, goal, func(index int) placement.Holding {
			known := neighborhood.partners[index]
			if known == nil {
				return placement.HoldingHeld
			}
			holding := getHolding(known)
			if holding == placement.HoldingMissing && known.Status.Flags.Has(skippedFlags) {
				hasSkipped = true
				return placement.HoldingDeclined
			}
			return holding
		})
		return hasSkipped
	}
	if !isCutOff {
		if goal := neighborhood.GetRepairGoal(); planRecord(goal, wire.FlagReserved) && !r.isSaved(plan, distance) {
			planRecord(goal, 0)
		}
		return plan
	}
	// A member that is not cut off itself would accept these copies until its reserve is used up.
	if planRecord(neighborhood.GetCutOffGoal(), wire.FlagNearlyFull); plan.IsLastCopy() {
		planRecord(placement.Goal{Copies: placement.LastCopyGoal, LiveCopies: placement.LastCopyGoal}, 0)
		plan.Offers = plan.Offers[:min(len(plan.Offers), 1)] // The rest of its core can wait for paced repair.
	}
	return plan
}

// isSaved reports whether the record at distance stays saved if every offer of its plan is declined.
func (r *Repairer) isSaved(plan *placement.Plan, distance uint64) bool {
	return r.countCopies(plan, distance) >= network.SavedCopies
}

// countCopies returns the copies of the record at distance if every offer of its plan is declined.
func (r *Repairer) countCopies(plan *placement.Plan, distance uint64) int {
	copyCount := plan.CountCopies()
	if distance > r.plannedRadius && !r.IsDraining {
		copyCount++ // The plan omits the node's own copy, which stays if the hand-off fails.
	}
	return copyCount
}

// replanRecord plans one record between passes, with no effect on its page. The result is nil if no region or page has it.
func (r *Repairer) replanRecord(distance uint64) *region {
	found, slot := r.pages.findRecord(distance)
	neighborhood := r.findRegion(r.Self.Position ^ distance)
	if slot < 0 || neighborhood == nil {
		return nil
	}
	r.findOwners(neighborhood, distance, r.GetSummary().IsCutOff, func(known *partner) placement.Holding { return found.findHoldings(known).getHolding(slot) })
	return neighborhood
}

// planRecords plans the first of slots. It applies that plan to all for which it is valid, and returns them.
func (r *Repairer) planRecords(current *pass, neighborhood *region, planned *page, slots slotSet) slotSet {
	firstSlot, consulted := slots.getFirstSlot(), make([]*partner, 0, placement.MaxOwnerRank)
	distance := planned.records[firstSlot].distance
	plan := r.findOwners(neighborhood, distance, current.IsCutOff, func(known *partner) placement.Holding {
		answers := planned.ensureHoldings(known)
		if answers.consulted == 0 {
			r.applyOccupancy(planned, answers)
		}
		slots, consulted = slots&answers.selectEqualSlots(firstSlot), append(consulted, known)
		return answers.getHolding(firstSlot)
	})
	for slot := range slots.listSlots() {
		if planned.records[slot].distance^distance > plan.GetFreeBits() {
			slots &^= 1 << slot
		}
	}
	for _, known := range consulted {
		planned.ensureHoldings(known).markConsulted(slots)
	}
	for _, members := range [][]int{plan.Inquiries, plan.Lookahead} {
		for _, index := range members {
			planned.ensureHoldings(neighborhood.partners[index]).inquiries |= slots
		}
	}
	rank := uint8(neighborhood.ComputeRank(plan, r.Self.Position^distance, distance))
	for slot := range slots.listSlots() {
		planned.records[slot].rank = rank
		r.applyPlan(current, neighborhood, planned, slot)
	}
	return slots
}

// applyPlan updates the state of one record from the region's latest plan.
func (r *Repairer) applyPlan(current *pass, neighborhood *region, planned *page, slot int) {
	plan, tracked := &neighborhood.plan, &planned.records[slot]
	copyCount := plan.CountCopies()
	if tracked.distance > r.plannedRadius {
		// A hand-off waits for each owner once, so one that keeps asking for the record cannot stall it.
		tracked.readiness = plan.ComputeReadiness(func(index int) bool {
			return !planned.ensureHoldings(neighborhood.partners[index]).served.hasSlot(slot)
		})
		copyCount++
	}
	holderCount := uint8(min(len(plan.Holders), neighborhood.TargetCopies))
	if holderCount < tracked.holderCount && plan.SuspectedCount == 0 {
		// A holder that deleted its copy may have handed it to a peer that lacked the record when it was last asked.
		planned.expectAdditions(slot)
		if tracked.deficitTime == 0 { // A peer whose claims keep changing must not postpone offers again.
			tracked.deficitTime = r.pages.encodeTime(current.now.Add(inquiryDelay))
		}
	}
	tracked.holderCount = holderCount
	tracked.peakHolderCount = max(tracked.peakHolderCount, uint8(min(len(plan.Holders), network.SavedCopies)))
	// A partner that declined an ordinary offer may still have room in its repair reserve.
	isShort := !r.isSaved(plan, tracked.distance) && plan.CountCopies()+len(plan.Offers)-plan.LastResortCount < network.SavedCopies
	if current.IsCutOff {
		isShort = plan.CountCopies()+len(plan.Offers) < placement.LastCopyGoal
	}
	if isShort && r.getPeakHolderCount(tracked) == network.SavedCopies && planned.clearOrdinaryRefusals(slot) {
		planned.dueTime = current.now
	}
	r.planOffers(current, neighborhood, planned, slot)
	if tracked.remotePlanTime = 0; neighborhood != r.regions[0] && plan.IsSettled() && len(plan.Holders) >= neighborhood.TargetCopies {
		tracked.remotePlanTime = r.pages.encodeTime(current.now)
	}
	// A crowd of holders must not lower a record's precedence.
	tracked.copyCount = uint8(min(copyCount, neighborhood.TargetCopies))
	if copyCount < neighborhood.TargetCopies {
		planned.belowTargetCount++
	}
	if copyCount < network.SavedCopies {
		planned.belowSavedCount++
	}
	if ownCount := copyCount - plan.CountCopies(); len(plan.Holders)+ownCount < network.SavedCopies {
		planned.unconfirmedCount++
	}
	if plan.IsEndangered() {
		planned.endangeredCount++
	}
}

// planOffers schedules the offers of the region's latest plan, once they are due.
func (r *Repairer) planOffers(current *pass, neighborhood *region, planned *page, slot int) {
	plan, tracked := &neighborhood.plan, &planned.records[slot]
	if len(plan.Offers) == 0 {
		if plan.IsSettled() {
			tracked.deficitTime = 0
		}
		return
	}
	if tracked.deficitTime == 0 {
		tracked.deficitTime = r.pages.encodeTime(current.now)
	}
	deficitTime, isDeparting := r.pages.decodeTime(tracked.deficitTime), tracked.distance > r.plannedRadius
	offerTime := deficitTime.Add(neighborhood.ComputeOfferDelay(plan, r.Self.Position))
	switch {
	case current.IsCutOff && !plan.IsLastCopy():
		planned.repairRate += plan.ComputeCutOffRepairRate(int64(tracked.size), current.now.Sub(deficitTime))
	case !current.IsCutOff && plan.IsPaced() && !isDeparting:
		planned.repairRate += neighborhood.ComputeRepairRate(plan, int64(tracked.size), current.now.Sub(deficitTime))
		if plan.CountCopies() < neighborhood.TargetCopies && len(plan.Offers)+plan.SuspectedCount > 1 {
			offerTime = offerTime.Add(r.pacer.phase)
		}
	default:
		planned.unpaced |= 1 << slot
	}
	for _, index := range plan.Offers {
		dueTime := offerTime.Add(neighborhood.ComputeExchangeDelay(plan, r.Self.Position^tracked.distance, index))
		if !isDeparting && current.now.Before(dueTime) {
			advanceDeadline(&planned.dueTime, dueTime)
		} else if known := planned.ensureHoldings(neighborhood.partners[index]); !known.served.hasSlot(slot) || len(plan.Holders) < network.SavedCopies {
			known.offers |= 1 << slot
		}
	}
}
