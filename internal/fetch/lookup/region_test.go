package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// observeSeed reports the answer of a seed to a wifi wallet.
func observeSeed(memory *Memory, answer Answered) {
	memory.observeResolveDelay(nearRoundTrip)
	answer.resolveDelay = nearRoundTrip
	memory.observeAnswer(time.Now(), answer, true)
}

// startHeaderFetch returns the cells of the first wave, and whether it asks for the nodes of all regions.
func startHeaderFetch(memory *Memory) (cells []uint8, seeksRegion bool) {
	tested := newRecentLookup(memory, content.KindHeader, testBlockCount-1000, false)
	cells, _ = listAskedCells(tested, time.Now(), Timeout{})
	return cells, tested.queries[0].SeeksRegion
}

func TestFarSeedNamesNearNodesIfTheNearSeedNamedNone(t *testing.T) {
	memory := new(Memory)
	observeSeed(memory, newReferral(10, 42))
	observeSeed(memory, newReferral(20, 110, 32, 32, 100, 100, 200))
	cells, _ := startHeaderFetch(memory)
	requireCells(t, "second fetch", cells[:2], 23, 24)
}

func TestWalletSeeksItsRegionUntilItFindsItOrHasSpentItsRequests(t *testing.T) {
	for _, isFound := range []bool{true, false} {
		memory, seekingCount := new(Memory), 0
		for fetchIndex := range 20 {
			observeSeed(memory, newReferral(10*fetchIndex+10, 230, 32, 32, 100, 220))
			cells, seeksRegion := startHeaderFetch(memory)
			if seeksRegion && slices.Contains(cells, uint8(10*fetchIndex+14)) {
				seekingCount++
			}
			if isFound && fetchIndex == 5 {
				memory.observeAnswer(time.Now(), newReferral(64, 42, 32), false)
			}
		}
		if expected := map[bool]int{true: 6, false: maxCandidateCount - 1}[isFound]; seekingCount != expected {
			t.Errorf("isFound is %t: %d fetches sought the region, expected %d", isFound, seekingCount, expected)
		}
	}
}

func TestFarReferrerDoesNotDelayTheSearchForFurtherHolders(t *testing.T) {
	tested, queries, askTime := startSeedLookup(content.KindBody, nearRoundTrip)
	referral := newReferral(20, 210, 32, 32, 200, 200, 32, 32, 32, 32)
	referral.Evidence = new(content.Evidence)
	now := askTime.Add(referral.RoundTrip)
	for _, referral.Query = range queries[:2] {
		tested.Step(now, referral)
		tested.Step(now, Timeout{})
	}
	now = now.Add(nearRoundTrip)
	tested.Step(now, Answered{
		Query: tested.queries[len(tested.queries)-1], RoundTrip: nearRoundTrip, Availability: wire.AvailabilityHeld,
		IsComplete: true, Evidence: &content.Evidence{IsProven: true},
	})
	tested.Step(now, DemandChanged{Demand: transfer.DemandMore})
	if _, dueTime := tested.Step(now, Timeout{}); dueTime.Sub(now) != hedgeMargin {
		t.Errorf("further holders are sought after %v, expected %v", dueTime.Sub(now), hedgeMargin)
	}
}
