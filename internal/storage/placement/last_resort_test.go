package placement_test

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestPlanningNodeIsNotItsOwnLastResort(t *testing.T) {
	const ownIndex = 2
	view := placement.View{TargetCopies: network.SavedCopies}
	for index := range uint64(12) {
		view.Members = append(view.Members, placement.Member{Contact: wire.Contact{Position: 100 + index}, Status: wire.Status{Radius: 1}, Liveness: placement.Live})
	}
	var plan placement.Plan
	goal := placement.Goal{Copies: network.SavedCopies, ClosestCopies: network.SavedCopies, RankedDistance: view.Members[ownIndex].Position, HasLastResort: true}
	view.PlanRecord(&plan, 0, goal, func(index int) placement.Holding {
		if index == ownIndex {
			return placement.HoldingHeld
		}
		return placement.HoldingMissing
	})
	if len(plan.Offers) != network.SavedCopies || slices.Contains(plan.Offers, ownIndex) {
		t.Errorf("the offers go to %v, expected %d members other than %d", plan.Offers, network.SavedCopies, ownIndex)
	}
}
