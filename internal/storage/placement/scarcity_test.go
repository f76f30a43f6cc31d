package placement

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func markNearlyFull(members []Member) {
	for index := range members {
		members[index].Status.Flags = wire.FlagNearlyFull
	}
}

func TestPublishingUsesOnlyTheClosestReserves(t *testing.T) {
	view := newView(23)
	markNearlyFull(view.Members[:20])
	var plan Plan
	view.PlanRecord(&plan, 0, view.GetPublishGoal(), func(int) Holding { return HoldingMissing })
	if expected := []int{0, 1, 2, 3, 4, 5, 6, 7, 20, 21, 22}; !slices.Equal(plan.Offers, expected) {
		t.Errorf("offers are %v, expected %v", plan.Offers, expected)
	}
}

func TestNewcomerDisplacesNoHolderUnlessClosest(t *testing.T) {
	for name, test := range map[string]struct {
		holderEnd                 int
		newcomers, expectedOffers []int
	}{
		"at the target":    {18, []int{8, 11}, nil},
		"one copy short":   {17, []int{8, 11}, []int{8}},
		"closest newcomer": {18, []int{7, 11}, []int{7}},
	} {
		view := newView(60)
		var plan Plan
		view.PlanRecord(&plan, 0, view.GetRepairGoal(), func(index int) Holding {
			if index >= test.holderEnd || slices.Contains(test.newcomers, index) {
				return HoldingMissing
			}
			return HoldingHeld
		})
		if !slices.Equal(plan.Offers, test.expectedOffers) {
			t.Errorf("%s: offers are %v, expected %v", name, plan.Offers, test.expectedOffers)
		}
	}
}

func TestSearchPastNearlyFullMembersTakesFewPasses(t *testing.T) {
	view, holdings := newView(100), make([]Holding, 100)
	markNearlyFull(view.Members[:80])
	copy(holdings, slices.Repeat([]Holding{HoldingHeld}, 15))
	var plan Plan
	for range 6 {
		view.PlanRecord(&plan, 0, view.GetRepairGoal(), func(index int) Holding { return holdings[index] })
		for _, index := range slices.Concat(plan.Inquiries, plan.Lookahead) {
			holdings[index] = HoldingMissing
		}
	}
	if !slices.Equal(plan.Offers, []int{80}) {
		t.Errorf("offers are %v after 6 passes, expected member 80", plan.Offers)
	}
}

func TestPlanPrefersNodeThatTrimsToNodeThatHandsOff(t *testing.T) {
	view := newView(16)
	for index := range view.Members {
		view.Members[index].Status.Flags, view.Members[index].Status.RankLimit = wire.FlagNearlyFull, 7
	}
	view.Members[12].Status.RankLimit = 8
	var plan Plan
	view.PlanRecord(&plan, 0, Goal{Copies: 8, LiveCopies: 8}, func(index int) Holding {
		if index < 7 {
			return HoldingHeld
		}
		return HoldingMissing
	})
	if len(plan.Offers) != 1 || plan.Offers[0] != 12 {
		t.Errorf("the offers are %v, expected member 12", plan.Offers)
	}
}

func TestPlanCountsHoldersBeyondOwnersThatLackRecord(t *testing.T) {
	view := newView(30)
	view.TargetCopies = 8
	goal := view.GetRepairGoal()
	goal.CountedCopies = 8
	var plan Plan
	view.PlanRecord(&plan, 0, goal, func(index int) Holding {
		if index == 3 {
			return HoldingMissing
		}
		return HoldingHeld
	})
	if plan.CountCopies() != 8 || !slices.Equal(plan.Offers, []int{3}) {
		t.Errorf("the plan has %d copies and the offers %v, expected 8 copies and member 3", plan.CountCopies(), plan.Offers)
	}
}
