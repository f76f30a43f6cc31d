package placement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

func TestNoCrowdKeepsRecordFromCoreMember(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		view := newView(rapid.IntRange(1, 600).Draw(t, "memberCount"))
		view.CoreRadius = 600
		honestIndex := rapid.IntRange(0, len(view.Members)-1).Draw(t, "honestIndex")
		for index := range view.Members {
			view.Members[index].Status.CoreRadius = rapid.SampledFrom([]uint64{0, MaxRadius}).Draw(t, "claimedCore")
		}
		view.Members[honestIndex].Status.CoreRadius = view.CoreRadius
		var plan Plan
		for _, goal := range []Goal{view.GetPublishGoal(), view.GetRepairGoal(), view.GetCutOffGoal()} {
			view.PlanRecord(&plan, 0, goal, func(index int) Holding {
				if index == honestIndex {
					return HoldingMissing
				}
				return HoldingHeld
			})
			if !slices.Equal(plan.Offers, []int{honestIndex}) || plan.ComputeReadiness(func(int) bool { return true }) != HandOffPending {
				t.Fatalf("goal %+v: offers are %v, expected member %d", goal, plan.Offers, honestIndex)
			}
		}
	})
}

func TestClaimedCoreIsBounded(t *testing.T) {
	view := newView(100)
	view.CoreRadius = 16
	for index := range view.Members {
		view.Members[index].Status.CoreRadius = MaxRadius
	}
	var plan Plan
	if view.PlanRecord(&plan, 0, view.GetPublishGoal(), func(int) Holding { return HoldingMissing }); len(plan.Offers) != 24 {
		t.Errorf("%d members get an offer, expected 24", len(plan.Offers))
	}
}

func TestTrimsTakeHighestRanksAndSpareCoreAndClosest(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var copies []Copy
		for index, rank := range rapid.SliceOfN(rapid.IntRange(0, 19), 95, 100).Draw(t, "ranks") {
			copies = append(copies, Copy{Distance: uint64(index + 1), Size: 10, Rank: rank})
		}
		trimmer := Trimmer{View: newView(0), Fill: Fill{int64(10 * len(copies)), 1000}, CoreRadius: rapid.Uint64Max(100).Draw(t, "core"), Copies: slices.Values(copies)}
		for isScarce, minRank := range map[bool]int{true: 8, false: 16} {
			eligible := slices.DeleteFunc(slices.Clone(copies), func(held Copy) bool { return held.Distance <= trimmer.CoreRadius || held.Rank < minRank })
			byRank := func(a, b Copy) int { return b.Rank - a.Rank }
			slices.SortStableFunc(eligible, byRank)
			expected := eligible[:min(len(eligible), len(copies)-releasePercent)]
			if actual := slices.SortedStableFunc(trimmer.SelectForSpace(isScarce), byRank); !slices.Equal(actual, expected) {
				t.Fatalf("trims are %v, expected %v", actual, expected)
			}
		}
	})
}

func TestOnlyOldSurplusStaysAsSpare(t *testing.T) {
	view := newView(0)
	copies := []Copy{{1, 1, view.getMaxRank(), 0}, {2, 1, 15, 0}, {3, 1, 16, minSpareAge}, {4, 1, 16, time.Minute}, {5, 1, view.getMaxRank(), minSpareAge}}
	if actual := slices.Collect(Trimmer{View: view, CoreRadius: 1, Copies: slices.Values(copies)}.SelectSurplus()); !slices.Equal(actual, copies[3:]) {
		t.Errorf("surplus is %v, expected %v", actual, copies[3:])
	}
}

func TestProbationEndsWhenMembersNeedSpace(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, nearlyFullCount int
		uptime, expected             time.Duration
	}{
		"new mesh":          {120, 0, time.Minute, 0},
		"small mesh":        {40, 0, 2 * time.Hour, 0},
		"room":              {120, 0, 2 * time.Hour, 2 * time.Hour},
		"overstated uptime": {120, 0, 1000 * time.Hour, maxProbation},
		"filling":           {120, 20, 2 * time.Hour, time.Hour},
		"scarce":            {120, 40, 2 * time.Hour, 0},
	} {
		view := newView(test.memberCount)
		for index := range view.Members {
			view.Members[index].Status = wire.Status{Radius: MaxRadius, Uptime: uint32(test.uptime.Seconds())}
		}
		markNearlyFull(view.Members[:test.nearlyFullCount])
		if actual := view.ComputeProbation(); actual != test.expected {
			t.Errorf("%s: probation is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestQuorumReturnsAfterLastingLoss(t *testing.T) {
	peak, start := PeakCount{Window: 15 * time.Minute}, time.Unix(0, 0)
	for minute := range 40 {
		count := max(50, 100-10*max(0, minute-10)) // The loss is noticed gradually.
		expected := minute < 15 || minute > 26
		if actual := HasQuorum(count, peak.ObserveCount(count, start.Add(time.Duration(minute)*time.Minute))); actual != expected {
			t.Errorf("minute %d: quorum is %t with %d nodes", minute, actual, count)
		}
	}
}

func TestDecliningCrowdDoesNotHideNodesWithinCoreRadius(t *testing.T) {
	view := View{TargetCopies: 16, CoreRadius: 1000}
	for position := range uint64(300) {
		view.Members = append(view.Members, Member{Contact: wire.Contact{Position: position + 1}, Status: wire.Status{Radius: MaxRadius}})
	}
	var plan Plan
	view.PlanRecord(&plan, 0, view.GetPublishGoal(), func(index int) Holding {
		if index < 200 {
			return HoldingDeclined
		}
		return HoldingMissing
	})
	if len(plan.Offers) != 16 {
		t.Errorf("the offers are %v, expected 16 beyond the crowd", plan.Offers)
	}
}
