package placement

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestBoundedSearchEndsAtSparesUnlessSpaceIsShortOrCopiesAreFew(t *testing.T) {
	const farHolder = 40
	for name, test := range map[string]struct {
		// The first 16 members had the record. Those after liveCount have lostLiveness.
		liveCount    int
		lostLiveness Liveness
		flags        wire.Flags
		// expectedLast is the farthest member that the plan asks about.
		expectedLast int
	}{
		"grace period":        {10, Suspected, 0, 17},
		"dead owners":         {14, Dead, 0, 25},
		"nearly full members": {15, Dead, wire.FlagNearlyFull, farHolder},
		"unsaved record":      {7, Suspected, 0, farHolder},
	} {
		view := newView(100)
		for index := test.liveCount; index < view.TargetCopies; index++ {
			view.Members[index].Liveness = test.lostLiveness
		}
		view.Members[0].Status.Flags = test.flags
		goal := view.GetRepairGoal()
		goal.CountedCopies = goal.ClosestCopies
		goal.HasBoundedSearch = true
		var plan Plan
		last := 0
		view.PlanRecord(&plan, 0, goal, func(index int) Holding {
			if last = index; index < view.TargetCopies || index == farHolder {
				return HoldingHeld
			}
			return HoldingMissing
		})
		if last != test.expectedLast || !plan.meetsGoal(goal) {
			t.Errorf("%s: the last member is %d, expected %d, with plan %+v", name, last, test.expectedLast, plan)
		}
	}
}
