package placement

import (
	"math"
	"testing"
	"time"
)

func TestRepairRateMeetsEachDeadline(t *testing.T) {
	const size = 1_000_000
	view := newView(16)
	for _, test := range []struct {
		holderCount int
		elapsed     time.Duration
		isPaced     bool
		// copiesPerSecond is what all holders send together.
		copiesPerSecond float64
	}{
		{7, 0, false, 5/earlyRepairPeriod.Seconds() + 4/fullRepairPeriod.Seconds()},
		{8, 0, true, 4/earlyRepairPeriod.Seconds() + 4/fullRepairPeriod.Seconds()},
		{12, fullRepairPeriod / 2, true, 8 / fullRepairPeriod.Seconds()},
		{15, time.Hour, true, 1 / overdueRepairPeriod.Seconds()},
		{11, time.Hour, true, 1/overdueEarlyPeriod.Seconds() + 4/overdueRepairPeriod.Seconds()},
	} {
		var plan Plan
		view.PlanRecord(&plan, 0, view.GetRepairGoal(), func(index int) Holding {
			if index < test.holderCount {
				return HoldingHeld
			}
			return HoldingMissing
		})
		actual := view.ComputeRepairRate(&plan, size, test.elapsed) * float64(test.holderCount) / size
		if plan.IsPaced() != test.isPaced || math.Abs(actual-test.copiesPerSecond) > 1e-9 {
			t.Errorf("%+v: got %g copies per second, paced: %t", test, actual, plan.IsPaced())
		}
	}
}
